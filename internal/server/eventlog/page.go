package eventlog

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/server/catalog"
)

const (
	maxPageLength = 1000
	maxPageBytes  = 1 << 20
	// These bound the work for one event. A longer list of names is better served by a label.
	maxPatternCount  = 64
	maxPatternLength = 2 * limits.MaxNameLength
)

// selection is the events that one caller asks for and may see.
type selection struct {
	grant       *controlv1.Grant
	patterns    []string
	matchLabels func(map[string]string) bool
}

func newSelection(request *controlv1.ListEventsRequest, grant *controlv1.Grant) (s selection, err error) {
	s = selection{grant: grant}
	patterns := request.GetNamePatterns()
	if err := limits.CheckCount("number of name patterns", len(patterns), maxPatternCount); err != nil {
		return s, err
	}
	for _, pattern := range patterns {
		pattern = strings.ReplaceAll(pattern, "[!", "[^") // path.Match lacks the negation of POSIX.
		if err := checkPattern(pattern); err != nil {
			return s, err
		}
		s.patterns = append(s.patterns, pattern)
	}
	s.matchLabels, err = catalog.ParseSelector(request.GetSelector())
	return s, err
}

// checkPattern also rejects a plain name that no workspace can have, such as a ref, which would select nothing.
func checkPattern(pattern string) error {
	if access.GetLiteralPrefix(pattern) == pattern {
		return limits.CheckName(pattern)
	}
	return access.CheckPattern(pattern, maxPatternLength)
}

func (s selection) contains(event *controlv1.Event) bool {
	if len(s.patterns) > 0 && !access.MatchAny(s.patterns, event.GetWorkspace()) {
		return false
	}
	// A reader also gets the update with which a workspace leaves its selection.
	wasSelected := event.GetKind() == catalog.UpdatedEvent && s.matchLabels(event.GetPreviousLabels())
	if !wasSelected && !s.matchLabels(event.GetLabels()) {
		return false
	}
	return access.IsAllowed(s.grant, access.Read, event.GetWorkspace())
}

// page collects the events of one response.
type page struct {
	selection
	// position follows the last event that was examined.
	position  cursor
	events    []*controlv1.Event
	byteCount int
}

// addEvents examines events, which follow p.position in the log that ends at end, until the page is full.
func (p *page) addEvents(end cursor, events []*controlv1.Event) {
	p.position.firstEventTime = end.firstEventTime
	for _, event := range events {
		if len(p.events) == maxPageLength || p.byteCount >= maxPageBytes {
			return
		}
		p.position.number++
		if p.contains(event) {
			// Other calls share event, and none changes what it points to.
			p.events = append(p.events, &controlv1.Event{
				Kind: event.GetKind(), Time: event.GetTime(), Workspace: event.GetWorkspace(),
				Labels: event.GetLabels(), Checkpoint: event.GetCheckpoint(), Holder: event.GetHolder(),
				Cursor: p.position.format(),
			})
			p.byteCount += proto.Size(event)
		}
	}
}
