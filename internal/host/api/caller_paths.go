package api

import (
	"context"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/host/mount"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

// localPathFields hold paths that the daemon uses, as the caller sees them.
var localPathFields = map[protoreflect.Name]mount.PathUse{
	selectorField: mount.SelectMount, "path": mount.CreateMount, "control_socket": mount.CreateMount,
}

// translatePaths rewrites the localPathFields of a request to the daemon's view.
func (s *Service) translatePaths(ctx context.Context, message protoreflect.Message) (err error) {
	switch message.Interface().(type) {
	case *tinev1.ImportRequest, *tinev1.ExportRequest:
		// Their handlers translate, so a repetition gets its stored response whatever the path means by then.
		return nil
	}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch typed := value.Interface().(type) {
		case protoreflect.Message:
			err = s.translatePaths(ctx, typed)
		case string:
			if use, isPath := localPathFields[field.Name()]; isPath {
				var translation mount.Translation
				translation, err = s.translatePath(ctx, typed, use)
				// A request id is bound to the result, which must not change with the target of a symlink.
				if !translation.IsSameView || localdir.HasDotDot(typed) {
					message.Set(field, protoreflect.ValueOfString(translation.DaemonPath))
				}
			}
		}
		return err == nil
	})
	return err
}

// translatePath resolves path for the peer of the connection of ctx.
func (s *Service) translatePath(ctx context.Context, path string, use mount.PathUse) (mount.Translation, error) {
	peer, _ := ctx.Value(connectionKey{}).(caller.Peer)
	return s.Mounts.TranslatePath(peer, path, use)
}
