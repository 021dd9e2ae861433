package record

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// PeerList is the last list of hosts that the control service has sent.
type PeerList struct {
	Peers []Peer `json:"peers"`
	// RemovedNames are the certificate names of the removed hosts.
	RemovedNames []string `json:"removed_names"`
}

// Peer is a live host.
type Peer struct {
	ID        string `json:"id"`
	Address   string `json:"address"`
	JoinIndex uint64 `json:"join_index"`
}

func (s Store) getPeerListPath() string { return filepath.Join(s.directory, "peers.json") }

// SavePeerList replaces the saved list durably.
func (s Store) SavePeerList(list PeerList) error { return writeDurably(s.getPeerListPath(), list) }

// LoadPeerList returns the saved list, which is empty if none has been saved.
func (s Store) LoadPeerList() (list PeerList, err error) {
	if err := readFile(s.getPeerListPath(), &list); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return PeerList{}, err
	}
	return list, nil
}
