package requestlog

import "errors"

// A note is a copy of data whose own file is not flushed yet. It shares the flush of its call's intent, which needs no
// commit of the filesystem's journal, and which concurrent calls share too.

func hashNoteName(name string) key { return hashID("\x01note " + name) } // No request id has a control character.

// PutNote stores data under name, until DeleteNote or for the Retention. flush makes that durable.
func (l *Log) PutNote(name string, data []byte) (flush func() error, err error) {
	return l.appendEntry(entry{key: hashNoteName(name), state: stateNote, target: Target{MountID: name}, result: data})
}

// DeleteNote is durable with the log's next flush.
func (l *Log) DeleteNote(name string) error {
	return l.put(entry{key: hashNoteName(name), state: stateForgotten, isCancellation: true}, false)
}

// ListNotes returns the data of each note by its name.
func (l *Log) ListNotes() (map[string][]byte, error) {
	notes := map[string][]byte{}
	candidates, err := l.listUnresolved()
	for _, candidate := range candidates {
		if candidate.state != stateNote {
			continue
		}
		latest, findErr := l.find(candidate.key)
		if latest != nil && latest.state == stateNote {
			notes[latest.target.MountID] = latest.result
		}
		err = errors.Join(err, findErr)
	}
	return notes, err
}
