package lifecycle

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/host/lease"
)

var leasePhases = map[string]lease.Phase{
	"unconfirmed": lease.Unconfirmed, "held": lease.Held, "pinned": lease.Pinned, "lost": lease.Lost,
}

// script is a mount and its surroundings. It starts writable, with a lease that is held until second 60.
type script struct {
	state  State
	inputs Inputs
}

// run executes one command, and describes the result as "STATE, ACTION".
func (s *script) run(t *testing.T, command string) string {
	verb, argument, _ := strings.Cut(command, " ")
	duration, _ := time.ParseDuration(argument) // Only two verbs take one.
	switch verb {
	case "now":
		s.inputs.Now = lease.Instant(duration)
	case "deadline":
		s.inputs.Deadline = lease.Instant(duration)
	case "lease":
		require.Contains(t, leasePhases, argument)
		s.inputs.Lease = leasePhases[argument]
	case "layer-fails":
		s.inputs.IsLayerFailed = true
	case "copies":
		s.inputs.MayLackCopies = argument == "unknown"
	case "worker-restarts":
		s.state.IsUncertain = true
		s.inputs.Lease = lease.Unconfirmed
	default:
		require.Contains(t, allEvents, Event(verb))
		next, isValid := s.state.Apply(Event(verb))
		if !isValid {
			return "rejected"
		}
		s.state = next
	}
	description := "unlisted"
	if s.state.IsListed() {
		description = s.state.Describe(s.inputs.Lease)
	}
	return fmt.Sprintf("%s, %s", description, s.state.GetAction(s.inputs))
}

// A line of a script is "COMMAND => RESULT". An empty line starts again with a new mount.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		var s *script
		for index, line := range strings.Split("\n"+string(text), "\n") {
			if line == "" {
				s = &script{
					state:  State{IsAttached: true, IsWritable: true},
					inputs: Inputs{Deadline: lease.Instant(time.Minute), Lease: lease.Held},
				}
			} else if line[0] != '#' {
				command, expected, _ := strings.Cut(line, " => ")
				require.Equal(t, expected, s.run(t, strings.TrimSpace(command)), "%s:%d", path, index)
			}
		}
	}
}

var allEvents = []Event{
	BeginUnmount, AbortUnmount, CommitUnmount, FindChanges, Remove,
	Attached, Detached, MadeWritable, MadeReadOnly, SwitchFailed, ShutDown,
}

var eventsByAction = map[Action][]Event{
	AttachWritable: {Attached, MadeWritable}, AttachReadOnly: {Attached, MadeReadOnly},
	MakeWritable: {MadeWritable}, MakeReadOnly: {MadeReadOnly},
}

func TestActionsLeadEveryStateToTheAccessThatItsLeaseAllows(t *testing.T) {
	states := []State{{}}
	for index := 0; index < len(states); index++ {
		for _, event := range allEvents {
			if next, _ := states[index].Apply(event); !slices.Contains(states, next) {
				states = append(states, next)
			}
		}
	}
	require.Len(t, states, 5*16)
	for _, start := range states {
		for _, phase := range leasePhases {
			for _, inputs := range []Inputs{
				{Deadline: 1, Lease: phase}, {Now: 1, Deadline: 1, Lease: phase},
				{Deadline: 1, Lease: phase, IsLayerFailed: true},
			} {
				checkConvergence(t, start, inputs)
			}
		}
	}
}

func checkConvergence(t *testing.T, start State, inputs Inputs) {
	state := start
	for range 2 {
		for _, event := range eventsByAction[state.GetAction(inputs)] {
			state, _ = state.Apply(event)
		}
	}
	context := fmt.Sprintf("%+v with %+v", start, inputs)
	require.Equal(t, None, state.GetAction(inputs), context)
	if state.Phase == Removed {
		return
	}
	require.False(t, state.IsUncertain, context)
	require.Equal(t, start.IsAttached || start.IsServing(), state.IsAttached, context)
	isAllowed := inputs.Now < inputs.Deadline && !inputs.IsLayerFailed && !start.IsShutDown && start.Phase <= Unmounting
	switch {
	case !isAllowed || inputs.Lease == lease.Lost || inputs.Lease == lease.Pinned:
		require.False(t, state.IsWritable, context)
	case inputs.Lease == lease.Held && start.Phase == Active:
		require.True(t, state.IsWritable, context)
	default:
		require.Equal(t, start.IsWritable && start.IsAttached, state.IsWritable, context)
	}
}
