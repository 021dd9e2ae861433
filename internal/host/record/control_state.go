package record

import (
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/protocol/control"
)

func (s Store) getControlStatePath() string { return filepath.Join(s.directory, "control.json") }

// clusterState ties a state to its cluster. Another cluster's leader would take it for evidence that its disk is old.
type clusterState struct {
	control.State
	ClusterID string `json:"cluster_id"`
}

// SaveControlState writes state with no flush: it changes with every command, and an older one is safe.
func (s Store) SaveControlState(clusterID string, state control.State) error {
	return writeHint(s.getControlStatePath(), clusterState{State: state, ClusterID: clusterID})
}

// LoadControlState returns the saved state of clusterID, or the zero value if none can be read.
func (s Store) LoadControlState(clusterID string) control.State {
	var saved clusterState
	if readFile(s.getControlStatePath(), &saved) != nil || saved.ClusterID != clusterID {
		return control.State{}
	}
	return saved.State
}
