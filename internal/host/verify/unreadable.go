package verify

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const maxNamedUnreadableCount = 10

// unreadablePacks has the packs whose reads have failed while the store returned its marker. A verification skips
// their other objects, each of which would wait for the same retries.
type unreadablePacks struct {
	// checkStore is Config.CheckStore, or nil if every such failure ends the verification.
	checkStore func(context.Context) error

	mutex sync.RWMutex
	ids   map[pack.ID]bool
	// descriptions has the errors of the first maxNamedUnreadableCount packs.
	descriptions []string
}

// tolerateFailure returns err, which may be nil, unless it concerns only the pack of object.
func (u *unreadablePacks) tolerateFailure(
	ctx context.Context, retained *controlv1.Checkpoint, object snapshot.Object, err error,
) error {
	if u.checkStore == nil || errcode.Classify(err) != errcode.Unavailable || u.checkStore(ctx) != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.ids == nil {
		u.ids = map[pack.ID]bool{}
	}
	if !u.ids[object.Ref.Locator.Pack] && len(u.descriptions) < maxNamedUnreadableCount {
		u.descriptions = append(u.descriptions, describeFailure(retained, object.Path, err))
	}
	u.ids[object.Ref.Locator.Pack] = true
	return nil
}

func (u *unreadablePacks) hasPackOf(object snapshot.Object) bool {
	u.mutex.RLock()
	defer u.mutex.RUnlock()
	return u.ids[object.Ref.Locator.Pack]
}

// reportUnreadable follows all traces. Unreadable packs are one more error beside corrupt objects, and otherwise give
// errcode.Unavailable.
func (v *verifier) reportUnreadable() error {
	if len(v.unreadable.ids) == 0 {
		return nil
	}
	text := fmt.Sprintf("%d packs are unreadable, so what needs them was not verified: %s",
		len(v.unreadable.ids), strings.Join(v.unreadable.descriptions, "; "))
	if v.response.GetErrorCount() == 0 {
		return errcode.Unavailable.Errorf("no corruption was found, but %s", text)
	}
	v.response.ErrorCount++
	v.response.Errors = append(v.response.GetErrors(), text)
	return nil
}

func describeFailure(retained *controlv1.Checkpoint, path string, err error) string {
	return strings.ToValidUTF8(fmt.Sprintf("%s, path %q: %v", checkpoint.FormatRef(retained), path, err), "\uFFFD")
}
