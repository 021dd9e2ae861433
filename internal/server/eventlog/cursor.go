package eventlog

import (
	"fmt"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/catalog"
)

const (
	cursorFormat = "%x-%x-%x"
	gapAdvice    = "start again with no cursor, and then list the workspaces"
)

// cursor is a position in one log.
type cursor struct {
	fenceIndex uint64
	// firstEventTime is 0 in a cursor from before the first event.
	firstEventTime uint64
	// number is that of the last event before the position. The first event has number 1.
	number uint64
}

func (c cursor) format() string {
	return fmt.Sprintf(cursorFormat, c.fenceIndex, c.firstEventTime, c.number)
}

func parseCursor(text string) (c cursor, _ error) {
	_, err := fmt.Sscanf(text, cursorFormat, &c.fenceIndex, &c.firstEventTime, &c.number)
	if err != nil || c.format() != text {
		return c, errcode.InvalidArgument.Errorf("cursor %.100q is not one that an event or a response had", text)
	}
	return c, nil
}

// readEnd returns the position after the last event in a view.
func readEnd(reader *catalog.Reader) (cursor, error) {
	cluster, err := reader.GetCluster()
	return cursor{
		fenceIndex: cluster.GetFenceIndex(), firstEventTime: uint64(cluster.GetFirstEventTime()),
		number: cluster.GetEventCount(),
	}, err
}

// checkContinues fails unless the log that ends at c has every event after position.
func (c cursor) checkContinues(position cursor) error {
	isOtherCluster := position.number > 0 && position.firstEventTime != c.firstEventTime
	switch {
	case position.fenceIndex != c.fenceIndex:
		return errcode.FailedPrecondition.Errorf("the catalog has been restored or recovered since cursor %s, which "+
			"may have undone events: %s", position.format(), gapAdvice)
	case isOtherCluster, position.number > c.number:
		return errcode.FailedPrecondition.Errorf("cursor %s is not of this cluster: %s", position.format(), gapAdvice)
	case c.number-position.number > catalog.RetainedEventCount:
		return errcode.FailedPrecondition.Errorf("cursor %s is too old, since only the last %d events are kept: %s",
			position.format(), catalog.RetainedEventCount, gapAdvice)
	default:
		return nil
	}
}
