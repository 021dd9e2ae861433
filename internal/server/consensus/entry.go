package consensus

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
	"github.com/nuvola-labs/tine/internal/server/consensus/storage"
)

// entryVersion starts the data of a normal entry. Each command follows with its length as a uvarint.
// An entry without data is a leader's first entry or a rejoin barrier.
const entryVersion = 1

func appendCommand(data, command []byte) []byte {
	if len(data) == 0 {
		data = append(data, entryVersion)
	}
	return append(binary.AppendUvarint(data, uint64(len(command))), command...)
}

func decodeCommands(data []byte) (commands [][]byte, err error) {
	if len(data) == 0 {
		return nil, nil
	}
	if data[0] != entryVersion {
		return nil, errcode.Unsupported.Errorf(
			"the entry has version %d, and this release reads version %d; upgrade this server", data[0], entryVersion,
		)
	}
	for rest := data[1:]; len(rest) > 0; {
		length, width := binary.Uvarint(rest)
		if width <= 0 || length > uint64(len(rest)-width) {
			return nil, errcode.Corrupt.Errorf("command %d exceeds its entry of %d bytes", len(commands), len(data))
		}
		rest = rest[width:]
		commands = append(commands, rest[:length:length])
		rest = rest[length:]
	}
	return commands, nil
}

// appliedEntry is the outcome of one entry.
type appliedEntry struct {
	position replica.Position
	// results has one element for each command.
	results []any
	// change is set for a membership change, and membership is its result.
	change     *raftpb.ConfChange
	membership replica.Membership
}

// applyEntries applies consecutive entries to state in one atomic write.
func applyEntries(
	machine StateMachine, state *storage.State, entries []*raftpb.Entry,
) (outcomes []appliedEntry, err error) {
	applied := state.GetApplied()
	batch := state.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	for _, entry := range entries {
		if expected := applied.Position.Index + 1; entry.GetIndex() != expected {
			return nil, fmt.Errorf("apply log entry %d: expected entry %d", entry.GetIndex(), expected)
		}
		outcome, err := applyEntry(machine, batch, &applied, entry)
		if err != nil {
			return nil, fmt.Errorf("apply log entry %d: %w", entry.GetIndex(), err)
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes, state.Commit(batch, applied)
}

func applyEntry(
	machine StateMachine, batch *pebble.Batch, applied *storage.Applied, entry *raftpb.Entry,
) (appliedEntry, error) {
	applied.Position = replica.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
	outcome := appliedEntry{position: applied.Position}
	if entry.GetType() == raftpb.EntryConfChange {
		// The change's context is the whole new list of servers.
		outcome.change = &raftpb.ConfChange{}
		if err := proto.Unmarshal(entry.GetData(), outcome.change); err != nil {
			return outcome, err
		}
		var servers []replica.Server
		err := json.Unmarshal(outcome.change.GetContext(), &servers)
		outcome.membership = applied.Cluster.Membership.Replace(entry.GetIndex(), servers)
		applied.Cluster.Membership = outcome.membership
		return outcome, err
	}
	commands, err := decodeCommands(entry.GetData())
	if err != nil {
		return outcome, err
	}
	outcome.results = make([]any, len(commands))
	for i, command := range commands {
		applied.CommandIndex++
		outcome.results[i], err = machine.Apply(batch, applied.CommandIndex, command)
		if err != nil {
			return outcome, err
		}
	}
	return outcome, nil
}
