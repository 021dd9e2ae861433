package record

import (
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/control"
)

func (s Store) getControlStatePath() string { return filepath.Join(s.directory, "control.json") }

// SaveControlState writes state with no flush: it changes with every command, and an older one is safe.
func (s Store) SaveControlState(state control.State) error {
	return writeHint(s.getControlStatePath(), state)
}

// LoadControlState returns the saved state, or the zero value if none can be read.
func (s Store) LoadControlState() control.State {
	var state control.State
	if readFile(s.getControlStatePath(), &state) != nil {
		return control.State{}
	}
	return state
}
