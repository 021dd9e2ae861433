package store

import "context"

// Event is a step of one request to the store.
type Event int

// The values of Event.
const (
	// EventQueued begins a wait for the limit on requests.
	EventQueued Event = iota
	// EventQueueServed precedes the end of that wait if the store has served a request of the same operation during it.
	EventQueueServed
	// EventActive ends the wait, or reports that bytes of the request have moved.
	EventActive
	// EventFailed ends an attempt that failed. Another may follow.
	EventFailed
	// EventServed ends a request that the store has served.
	EventServed
)

type traceKey struct{}

// WithTrace returns a context whose requests pass their events to handleEvent, from any goroutine, and then to
// the traces of ctx.
func WithTrace(ctx context.Context, handleEvent func(Event)) context.Context {
	return context.WithValue(ctx, traceKey{}, func(event Event) {
		handleEvent(event)
		ReportEvent(ctx, event)
	})
}

// ReportEvent passes event to the function that WithTrace gave to ctx, if there is one.
func ReportEvent(ctx context.Context, event Event) {
	if handleEvent, isSet := ctx.Value(traceKey{}).(func(Event)); isSet {
		handleEvent(event)
	}
}
