package consensus

import (
	"errors"
	"io"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
	"github.com/nuvola-labs/tine/internal/server/consensus/storage"
)

const (
	firstGeneration = 1
	// commandIndexGap exceeds the number of commands that a lost part of the log can have held: a year at 30,000 a
	// second.
	commandIndexGap = 1 << 40
	replayBytes     = 8 << 20
)

// Bootstrap makes config.Directory one of the first servers of a new cluster. Call it once for each of members,
// with the same list. It fails with errcode.AlreadyExists if the directory has a state.
//
// The result carries no mark of being new, and passes the rejoin check like any other disk. So a copy of it,
// or a second Bootstrap of an emptied server, is merely an old disk, and the first start needs a majority plus one.
func Bootstrap(config Config, members []Member) error {
	servers, err := buildServers(config.Name, members)
	if err != nil {
		return err
	}
	return replaceState(&config, func(directory *storage.Directory) (*storage.State, error) {
		if err := requireEmpty(config, directory); err != nil {
			return nil, err
		}
		return directory.CreateState()
	}, func(state *storage.State) error {
		batch := state.NewBatch()
		cluster := storage.Cluster{
			ID:         config.ClusterID,
			Generation: firstGeneration,
			Membership: replica.Membership{Index: 1, Servers: servers},
		}
		return errors.Join(
			state.Commit(batch, storage.Applied{Position: replica.Position{Term: 1, Index: 1}, Cluster: cluster}),
			batch.Close(),
		)
	})
}

// Recover forces a new cluster out of one stopped server, when too few are left to rejoin. Commands that only the
// others held are lost. It applies this server's log and then commands, so nothing is served before those.
//
// This server becomes the only voter, and leads once another member responds. Those start on empty directories, and
// each becomes a voter once it has caught up. Servers with data from before the recovery are rejected. A failure or a
// crash leaves the directory unchanged.
func Recover(config Config, members []Member, commands ...[]byte) error {
	servers, err := buildServers(config.Name, members)
	if err != nil {
		return err
	}
	var opened *storage.Directory
	return replaceState(&config, func(directory *storage.Directory) (*storage.State, error) {
		opened = directory
		if _, last := directory.Log.GetDurableState(); last.Index == 0 {
			return nil, errcode.FailedPrecondition.Errorf(
				"data directory %q is empty; recover on a server that has data, or restore a backup", config.Directory,
			)
		}
		current, err := directory.AcquireState()
		if err != nil {
			return nil, err
		}
		clone, err := current.Clone()
		return clone, errors.Join(err, current.Release())
	}, func(state *storage.State) error {
		uncertain, err := applyOwnLog(config, opened, state)
		if err != nil {
			return err
		}
		return startGeneration(config, state, servers, uncertain, commands)
	})
}

// Restore is Recover from the output of Node.Backup and config.LaterEntries, into an empty directory of one server.
func Restore(config Config, backup io.Reader, members []Member, commands ...[]byte) error {
	servers, err := buildServers(config.Name, members)
	if err != nil {
		return err
	}
	return replaceState(&config, func(directory *storage.Directory) (*storage.State, error) {
		if err := requireEmpty(config, directory); err != nil {
			return nil, err
		}
		return directory.ReadArchive(backup)
	}, func(state *storage.State) error {
		if id := state.GetApplied().Cluster.ID; id != config.ClusterID {
			return errcode.FailedPrecondition.Errorf(
				"the backup is of cluster %q, not of cluster %q", id, config.ClusterID,
			)
		}
		if err := replayEntries(config.StateMachine, state, config.LaterEntries); err != nil {
			return err
		}
		return startGeneration(config, state, servers, nil, commands)
	})
}

// DirectoryStatus describes the data of a stopped server. It is zero for an empty directory.
type DirectoryStatus struct {
	// LastIndex is that of the log's last entry, in Generation.
	Generation, LastIndex uint64
	// IsSoleVoter is set if the applied membership has no voter but this server.
	IsSoleVoter bool
}

// InspectDirectory reads config.Directory, which no Node may have open.
func InspectDirectory(config Config) (status DirectoryStatus, err error) {
	directory, err := config.openDirectory()
	if err != nil {
		return status, err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	state, err := directory.AcquireState()
	if err != nil {
		return status, err
	}
	cluster := state.GetApplied().Cluster
	_, last := directory.Log.GetDurableState()
	voters := cluster.Membership.BuildConfState().GetVoters()
	return DirectoryStatus{
		Generation: cluster.Generation, LastIndex: last.Index,
		IsSoleVoter: slices.Equal(voters, []replica.ID{replica.DeriveID(config.Name)}),
	}, state.Release()
}

// replaceState installs, atomically, the state that create returns and prepare completes.
func replaceState(
	config *Config, create func(*storage.Directory) (*storage.State, error), prepare func(*storage.State) error,
) (err error) {
	directory, err := config.openDirectory()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	state, err := create(directory)
	if err != nil {
		return err
	}
	if err := prepare(state); err != nil {
		return errors.Join(err, state.Release())
	}
	return directory.Install(state, &raftpb.HardState{Term: new(state.GetApplied().Position.Term)})
}

// startGeneration separates state from every history that continued without it, resolves uncertain, and applies
// commands.
func startGeneration(
	config Config, state *storage.State, servers []replica.Server, uncertain, commands [][]byte,
) (err error) {
	if err := checkFormerState(config, state); err != nil {
		return err
	}
	for i := range servers {
		servers[i].IsLearner = servers[i].Name != config.Name
	}
	now := uint64(max(time.Now().UnixMicro(), 0))
	applied := state.GetApplied()
	// The gap alone would repeat if one state were restored twice. So the index also grows with the age of the state's
	// generation, which is named by its start, in microseconds. That grows faster than any command rate.
	age := now - min(applied.Cluster.Generation, now)
	applied.CommandIndex = max(applied.CommandIndex+age, config.LastGenerationIndex) + commandIndexGap
	applied.Position = replica.Position{Term: applied.Position.Term + 1, Index: applied.Position.Index + 1}
	applied.Cluster.Generation = max(applied.Cluster.Generation+1, now)
	applied.Cluster.Membership = replica.Membership{Index: applied.Position.Index, Servers: servers}
	batch := state.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	firstIndex := applied.CommandIndex
	for offset, command := range uncertain {
		apply := func(resolved []byte) (any, error) {
			return config.StateMachine.Apply(batch, firstIndex-uint64(len(uncertain)-offset), resolved)
		}
		if err := config.ResolveUncertain(command, apply); err != nil {
			return err
		}
	}
	for offset, command := range commands {
		applied.CommandIndex = firstIndex + uint64(offset)
		if _, err := config.StateMachine.Apply(batch, applied.CommandIndex, command); err != nil {
			return err
		}
	}
	return state.Commit(batch, applied)
}

func checkFormerState(config Config, state *storage.State) error {
	if config.CheckFormerState == nil {
		return nil
	}
	var members []Member
	for _, server := range state.GetApplied().Cluster.Membership.Servers {
		members = append(members, Member{Name: server.Name, Address: server.Address})
	}
	rows := state.NewBatch()
	return errors.Join(config.CheckFormerState(members, getVersion(state), rows), rows.Close())
}

func requireEmpty(config Config, directory *storage.Directory) error {
	if _, last := directory.Log.GetDurableState(); last.Index != 0 {
		return errcode.AlreadyExists.Errorf(
			"data directory %q already holds a replica with %d log entries; use an empty directory",
			config.Directory, last.Index,
		)
	}
	return nil
}

func buildServers(self string, members []Member) ([]replica.Server, error) {
	if len(members) > MaxMemberCount ||
		!slices.ContainsFunc(members, func(member Member) bool { return member.Name == self }) {
		return nil, errcode.InvalidArgument.Errorf(
			"the members %v must include this server, %q, and be at most %d", members, self, MaxMemberCount,
		)
	}
	var servers []replica.Server
	for _, member := range members {
		if err := member.check(); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(servers, func(other replica.Server) bool {
			return other.Name == member.Name || other.Address == member.Address
		}) {
			return nil, errcode.InvalidArgument.Errorf(
				"the name %q or the address %s appears twice among the members", member.Name, member.Address,
			)
		}
		servers = append(servers, replica.Server{Name: member.Name, Address: member.Address})
	}
	return servers, nil
}
