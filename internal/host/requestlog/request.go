package requestlog

import (
	"fmt"
	"hash/crc32"
	"path/filepath"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// Binding is what a repetition of a request must share with its first try.
type Binding struct {
	// Fingerprint is a hash of the call's kind and of its arguments other than those below.
	Fingerprint uint64
	// MessageHash is 0 if the call has no message. A repetition may leave the message out.
	MessageHash uint32
	// Selector names a mount, if the call has one. A repetition may name the same mount in another way.
	Selector string
	// UID is the caller's. Root may repeat any user's request.
	UID uint32
}

// Request is one try of a mutating call. Only one try of a request id may run at a time.
// A nil Request belongs to work that no client can repeat, and records nothing.
type Request struct {
	log *Log
	id  string
	// entry is stateForgotten until a try has recorded something.
	entry entry
	// isRepeated is true if an earlier try may have taken effect.
	isRepeated bool
	// wasRejected is true if an earlier try of the same call has recorded something, and then had no effect.
	wasRejected bool
	// isResolvable is true if a repetition can find the outcome without the result.
	isResolvable bool
	// flushIntent is set while the log has entry as it is, in statePending.
	flushIntent func() error
}

// NewReuseError returns the error for a request id that is bound to another call.
func NewReuseError(id string) error {
	return errcode.InvalidArgument.Errorf(
		"request id %q was used for another call, or with other arguments: choose a new one", id)
}

// Begin starts a try. It returns errcode.InvalidArgument if id is bound to another call.
func (l *Log) Begin(id string, binding Binding) (*Request, error) {
	r := &Request{log: l, id: id, entry: entry{key: hashID(id), binding: binding}}
	earlier, err := l.find(r.entry.key)
	switch {
	case err != nil:
		return nil, err
	case earlier == nil:
		r.isRepeated = l.config.Ring.contains(id)
	case earlier.state == stateForgotten:
		r.isRepeated = l.config.Ring.contains(id)
		if earlier.accepts(binding) && earlier.acceptsSelector(binding) {
			r.entry.target = earlier.target
			r.entry.result = earlier.result
			r.wasRejected = true
		}
	case !earlier.accepts(binding):
		return nil, NewReuseError(id)
	case !earlier.acceptsSelector(binding):
		return nil, fmt.Errorf("%w; %s %q", NewReuseError(id), errcode.FirstSelectorText, earlier.binding.Selector)
	default:
		r.entry = *earlier
		r.isRepeated = true
	}
	return r, nil
}

// FindTarget returns the mount that a try of the request id has chosen, or the zero Target.
func (l *Log) FindTarget(id string) (Target, error) {
	earlier, err := l.find(hashID(id))
	if earlier == nil {
		return Target{}, err
	}
	return earlier.target, nil
}

// HasSucceeded reports whether a call with the request id has recorded its response.
func (l *Log) HasSucceeded(id string) (bool, error) {
	earlier, err := l.find(hashID(id))
	return earlier != nil && earlier.state == stateDone, err
}

func (e *entry) accepts(repeated Binding) bool {
	if repeated.Fingerprint != e.binding.Fingerprint || (repeated.UID != e.binding.UID && repeated.UID != 0) {
		return false
	}
	return repeated.MessageHash == 0 || repeated.MessageHash == e.binding.MessageHash
}

func (e *entry) acceptsSelector(repeated Binding) bool {
	if repeated.Selector == e.binding.Selector {
		return true
	}
	isInside := strings.HasPrefix(filepath.Clean(repeated.Selector)+"/", e.target.Path+"/")
	isNamed := repeated.Selector == e.target.Workspace || repeated.Selector == e.target.MountID
	return e.target.Path != "" && (isInside || isNamed)
}

// IsRepeated reports whether an earlier try may have taken effect.
func (r *Request) IsRepeated() bool { return r.isRepeated }

// HasEarlierTry is IsRepeated, but also counts a try that was rejected. Such a try may have left a side effect, as a
// restore does that has saved the mount.
func (r *Request) HasEarlierTry() bool { return r != nil && (r.isRepeated || r.wasRejected) }

// GetFingerprint returns that of the Binding, or 0 for a nil Request.
func (r *Request) GetFingerprint() uint64 {
	if r == nil {
		return 0
	}
	return r.entry.binding.Fingerprint
}

// HashMessage returns Binding.MessageHash.
func HashMessage(message string) uint32 { return crc32.ChecksumIEEE([]byte(message)) }

// AcceptsMessage reports whether the request may repeat a call that published a checkpoint with message.
func (r *Request) AcceptsMessage(message string) bool {
	return r == nil || r.entry.binding.MessageHash == 0 || r.entry.binding.MessageHash == HashMessage(message)
}

// GetResponse returns the response of an earlier try that succeeded.
func (r *Request) GetResponse() (response []byte, isDone bool) {
	return r.entry.result, r.entry.state == stateDone
}

// SetTarget says which mount the request acts on, unless an earlier try has said so.
func (r *Request) SetTarget(target Target) {
	if r != nil && r.entry.target.MountID == "" {
		r.entry.target = target
	}
}

// RecordTarget makes the target outlast a failure of this try or of this process. It waits for no flush.
func (r *Request) RecordTarget() {
	if r != nil && r.entry.state == stateForgotten {
		_ = r.appendIntent() // RecordIntent tries again, and a call that changes nothing must work on a full disk.
	}
}

// GetMountID returns that of the target, or "" if no try has chosen one.
func (r *Request) GetMountID() string {
	if r == nil {
		return ""
	}
	return r.entry.target.MountID
}

// RecordResolution is RecordIntent, and also keeps what this try has resolved the request's ref to.
func (r *Request) RecordResolution(resolution []byte) error {
	if r == nil {
		return nil
	}
	r.entry.result = resolution
	r.flushIntent = nil
	return r.RecordIntent()
}

// GetResolution returns what any try has given to RecordResolution.
func (r *Request) GetResolution() []byte {
	if r == nil {
		return nil
	}
	return r.entry.result
}

// Removal is what an earlier try of an unmount or a discard recorded.
type Removal struct {
	// IsGone is true if the mount that the try chose no longer exists. The request must then touch no other.
	IsGone bool
	// HasResult is true if the try came as far as RecordRemoval, and Result is what it gave there.
	HasResult bool
	Result    []byte
}

// FindRemoval distinguishes a repeated removal from a new one. selected is the mount that the request selects now, if
// any. exists reports whether the mount with an id exists.
func (r *Request) FindRemoval(selected Target, exists func(mountID string) bool) (Removal, error) {
	switch chosenID := r.entry.target.MountID; {
	case chosenID == "":
		isGone, err := r.log.config.Ring.hasRemoved(r.id, selected)
		return Removal{IsGone: isGone, HasResult: isGone}, err
	case chosenID == selected.MountID:
		return Removal{}, nil
	case exists(chosenID):
		return Removal{}, errcode.InvalidArgument.Errorf(
			"request id %q belongs to the mount at %q: give that path", r.id, r.entry.target.Path)
	default:
		return Removal{IsGone: true, HasResult: r.entry.state == stateRemoving, Result: r.entry.result}, nil
	}
}

// RecordIntent returns once it is durable that the request may take effect.
func (r *Request) RecordIntent() error {
	if r == nil || r.entry.state == stateRemoving {
		return nil
	}
	if r.flushIntent == nil {
		if err := r.appendIntent(); err != nil {
			return err
		}
	}
	return r.flushIntent()
}

func (r *Request) appendIntent() (err error) {
	r.entry.state = statePending
	r.flushIntent, err = r.log.appendEntry(r.entry)
	return err
}

// RecordRemoval is RecordIntent for the removal of the target. It works on a full disk for longer than other calls do.
func (r *Request) RecordRemoval(result []byte) error {
	if r == nil {
		return nil
	}
	r.entry.state = stateRemoving
	r.entry.result = result
	r.isResolvable = true
	if err := r.log.put(r.entry, true); err != nil {
		_ = r.CancelRemoval() // The log has the record if only its flush has failed.
		return err
	}
	return nil
}

// MarkResolvable says that the catalog has the outcome under the request id, so Finish needs no flush.
func (r *Request) MarkResolvable() {
	if r != nil {
		r.isResolvable = true
	}
}

// Finish records the response of a call that succeeded.
func (r *Request) Finish(response []byte) error {
	r.entry.state = stateDone
	r.entry.result = response
	return r.log.put(r.entry, !r.isResolvable)
}

// Forget frees the id of a request that certainly had no effect. A power loss may undo that, which is harmless.
// The same call keeps its target and resolution, since its names may have another meaning by its next try.
func (r *Request) Forget() {
	if r.entry.state == stateForgotten {
		return
	}
	if r.entry.state != statePending {
		r.entry.result = nil
	}
	r.entry.state = stateForgotten
	_ = r.log.put(r.entry, false)
}
