package server

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const (
	removalRecordTimeout  = 20 * time.Second
	removalRecordInterval = 10 * time.Second
)

func (s *server) RemoveHost(
	ctx context.Context, request *connect.Request[controlv1.RemoveHostRequest],
) (*connect.Response[controlv1.RemoveHostResponse], error) {
	// The command reports a removed caller, and a replica that fails stops the server.
	hosts, _ := readLocal(ctx, s, (*catalog.Reader).ListHosts)
	command := &catalogv1.Command{Operation: &catalogv1.Command_RemoveHost{RemoveHost: request.Msg}}
	response, commandErr := executeCall[controlv1.RemoveHostResponse](ctx, s, request.Header(), command)
	// LapsedFor rejects no id and no name.
	if request.Msg.GetLapsedFor() != nil || (commandErr != nil && errcode.Classify(commandErr) != errcode.NotFound) {
		return response, commandErr
	}
	// The caller may have removed itself.
	recordCtx, cancel := context.WithTimeout(context.WithValue(ctx, identityKey{}, nil), removalRecordTimeout)
	defer cancel()
	removal, err := readLocal(recordCtx, s, func(reader *catalog.Reader) (hostRemoval, error) {
		return findRemoval(reader, request.Msg.GetHost(), hosts)
	})
	switch {
	case err != nil:
		return nil, errcode.OutcomeUnknown.Errorf("read the removal of host %q; repeat the call: %s",
			request.Msg.GetHost(), err.Error())
	case commandErr != nil && !removal.isRemoved:
		return nil, commandErr
	case commandErr != nil: // The caller of the earlier removal may have got an error, and so no name.
		response = connect.NewResponse(&controlv1.RemoveHostResponse{})
	}
	response.Msg.RejectedNames = removal.rejectedNames
	if removal.acceptedName != "" {
		response.Msg.Warnings = []string{fmt.Sprintf("the certificate %[1]q is still accepted, because another "+
			"host id uses it; `tine cluster remove-host %[1]s` rejects it", removal.acceptedName)}
	}
	if err := s.syncRemovals(recordCtx); err != nil { // runRemovalRecording repeats it.
		return nil, errcode.OutcomeUnknown.Errorf("host %q is removed, but a restore of the catalog would undo that "+
			"until the store has its record; repeat the call with the same request id: %w: %s",
			request.Msg.GetHost(), errStoreFailure, err.Error())
	}
	return response, nil
}

// hostRemoval is what the removals so far have done to a host id or a certificate name.
type hostRemoval struct {
	isRemoved     bool
	rejectedNames []string
	// acceptedName is the certificate name of a removed machine, if another id keeps it in use.
	acceptedName string
}

// findRemoval takes host as a RemoveHostRequest does. formerHosts precede that request.
func findRemoval(reader *catalog.Reader, host string, formerHosts []catalog.HostState) (hostRemoval, error) {
	names, namesErr := reader.ListRemovedNames()
	removalTimes, idsErr := reader.ListRemovedIDs()
	_, isRemovedID := removalTimes[host]
	removal := hostRemoval{isRemoved: isRemovedID || slices.Contains(names, host)}
	index := slices.IndexFunc(formerHosts, func(former catalog.HostState) bool { return former.GetId() == host })
	name := host
	if index >= 0 {
		name = formerHosts[index].GetName()
	}
	switch {
	case index < 0 && isRemovedID: // An earlier call has deleted the row with its name.
		removal.rejectedNames = names
	case slices.Contains(names, name):
		removal.rejectedNames = []string{name}
	case index >= 0 && !formerHosts[index].GetIsPinOnly():
		removal.acceptedName = name
	}
	return removal, errors.Join(namesErr, idsErr)
}

func newNameRemoval(name string) *catalogv1.Command {
	request := &controlv1.RemoveHostRequest{RequestId: rand.Text(), Host: name, AllowUnregistered: true, AllIds: true}
	return &catalogv1.Command{
		Time: time.Now().UnixNano(), Operation: &catalogv1.Command_RemoveHost{RemoveHost: request},
	}
}

// listIDRemovals returns the commands that reject those ids of removalTimes whose rejection has not expired.
func listIDRemovals(removalTimes map[string]int64) (commands []*catalogv1.Command) {
	for id, removedAt := range removalTimes {
		if time.Since(time.Unix(0, removedAt)) < removedHostRetention {
			removal := &catalogv1.RepeatRemoval{HostId: id, RemovedAt: removedAt}
			commands = append(commands, &catalogv1.Command{
				Time: time.Now().UnixNano(), Operation: &catalogv1.Command_RepeatRemoval{RepeatRemoval: removal},
			})
		}
	}
	return commands
}

// encodeRemovals returns the commands that reject the removed hosts and the revoked tokens in a restored or recovered
// catalog.
func (c *Config) encodeRemovals(ctx context.Context) (commands [][]byte, err error) {
	names, namesErr := c.getBackups().ListRemovedHosts(ctx)
	removalTimes, idsErr := c.getBackups().ListRemovedIDs(ctx)
	removals := listIDRemovals(removalTimes)
	for name := range names {
		removals = append(removals, newNameRemoval(name))
	}
	tokenIDs, tokensErr := c.getBackups().ListRevokedTokens(ctx)
	for id := range tokenIDs {
		removals = append(removals, newRevocation(id))
	}
	for _, removal := range removals {
		command, err := catalog.EncodeCommand(removal)
		if err != nil {
			return nil, err
		}
		commands = append(commands, command)
	}
	return commands, errors.Join(namesErr, idsErr, tokensErr)
}

func (s *server) runRemovalRecording(ctx context.Context) {
	s.repeatTask(ctx, "record removed hosts", removalRecordInterval, func() error { return s.syncRemovals(ctx) })
}

func (s *server) syncRemovals(ctx context.Context) error {
	return errors.Join(s.syncRemovedNames(ctx), s.syncRemovedIDs(ctx))
}

// syncRemovedIDs gives the store every id that the catalog rejects, and the catalog every recent one of the store.
func (s *server) syncRemovedIDs(ctx context.Context) error {
	removalTimes, err := readLocal(ctx, s, (*catalog.Reader).ListRemovedIDs)
	synced := s.exclusivity.syncedRemovalTimes.Load()
	if err != nil || (synced != nil && maps.Equal(*synced, removalTimes)) {
		return err
	}
	recorded, err := s.getBackups().ListRemovedIDs(ctx)
	for id, removedAt := range removalTimes {
		if err == nil && recorded[id] < removedAt {
			err = s.getBackups().RecordRemovedID(ctx, id, removedAt)
		}
		delete(recorded, id)
	}
	for _, removal := range listIDRemovals(recorded) {
		if err == nil {
			_, err = s.proposeCommand(ctx, 0, removal)
		}
	}
	if err == nil {
		s.exclusivity.syncedRemovalTimes.Store(&removalTimes)
	}
	return err
}

// syncRemovedNames gives the store and the catalog the same rejected names. Neither set ever shrinks.
func (s *server) syncRemovedNames(ctx context.Context) error {
	names, err := readLocal(ctx, s, (*catalog.Reader).ListRemovedNames)
	if syncedCount := s.syncedNameCount.Load(); err != nil || (syncedCount != nil && *syncedCount == len(names)) {
		return err
	}
	recorded, err := s.getBackups().ListRemovedHosts(ctx)
	for _, name := range names {
		if err == nil && !recorded[name] && pki.ValidateName(name) == nil {
			err = s.getBackups().RecordRemovedHost(ctx, name)
		}
		delete(recorded, name)
	}
	for name := range recorded {
		if err == nil {
			_, err = s.proposeCommand(ctx, 0, newNameRemoval(name))
		}
	}
	if err == nil {
		s.syncedNameCount.Store(new(len(names)))
	}
	return err
}
