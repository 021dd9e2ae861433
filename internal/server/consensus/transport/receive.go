package transport

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

const (
	readBufferBytes = 64 << 10
	// maxPeerCount bounds how many servers that are not members can register as peers.
	maxPeerCount = 256
)

// ServeHTTP accepts a peer's connection. The caller has verified that the peer is a server.
func (t *Transport) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if path := request.URL.Path; path != messagesPath && path != snapshotPath {
		http.NotFound(writer, request)
		return
	}
	greeting, err := t.admit(request.Header)
	if err != nil {
		status := http.StatusPreconditionFailed
		if errors.Is(err, errOtherGeneration) {
			status = http.StatusConflict
		}
		http.Error(writer, err.Error(), status)
		return
	}
	defer t.goroutines.Done()
	raw, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		http.Error(writer, "the connection cannot be upgraded: "+err.Error(), http.StatusHTTPVersionNotSupported)
		return
	}
	opened := bindConnection(t.lifetime, raw)
	defer opened.close()
	_, err = io.WriteString(
		opened, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n\r\n",
	)
	err = errors.Join(err, opened.SetDeadline(time.Time{}))
	if err == nil {
		envelope := replica.Message{
			From:        replica.DeriveID(greeting.From),
			To:          replica.DeriveID(greeting.To),
			Incarnation: greeting.Incarnation,
		}
		if request.URL.Path == messagesPath {
			err = t.readMessages(opened, envelope)
		} else {
			err = t.readSnapshot(opened, envelope, greeting.Term)
		}
	}
	if err != nil && !errors.Is(err, io.EOF) && t.lifetime.Err() == nil {
		t.config.Logger.Warn("a connection from a server failed", "peer", greeting.From, "error", err)
	}
}

// admit checks a peer's hello. On success the caller counts as one of the transport's goroutines.
func (t *Transport) admit(header http.Header) (greeting hello, err error) {
	if upgrade := header.Get("Upgrade"); upgrade != protocol {
		return greeting, fmt.Errorf("the request has protocol %q, expected %q", upgrade, protocol)
	}
	if err := json.Unmarshal([]byte(header.Get(helloHeader)), &greeting); err != nil {
		return greeting, fmt.Errorf("decode header %s: %w", helloHeader, err)
	}
	if greeting.ClusterID != t.config.ClusterID || greeting.To != t.config.Name {
		return greeting, fmt.Errorf("this is server %q of cluster %q, not server %q of cluster %q; check the address",
			t.config.Name, t.config.ClusterID, greeting.To, greeting.ClusterID)
	}
	if greeting.From == t.config.Name || greeting.Incarnation == 0 {
		return greeting, fmt.Errorf(
			"server %q with incarnation %d is not a valid peer of %q",
			greeting.From, greeting.Incarnation, t.config.Name,
		)
	}
	t.generation.CompareAndSwap(0, greeting.Generation)
	if own := t.generation.Load(); greeting.Generation != 0 && greeting.Generation != own {
		return greeting, fmt.Errorf(
			"server %q has generation %d and server %q has generation %d, because %w; "+
				"keep the generation that has a leader, or else the highest, "+
				"and restart every other server on an empty data directory",
			t.config.Name, own, greeting.From, greeting.Generation, errOtherGeneration,
		)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.lifetime.Err() != nil {
		return greeting, fmt.Errorf("server %q has stopped", t.config.Name)
	}
	if t.peers[replica.DeriveID(greeting.From)] == nil && len(t.peers) >= maxPeerCount {
		return greeting, fmt.Errorf("server %q already knows %d servers", t.config.Name, maxPeerCount)
	}
	t.ensurePeer(greeting.From).announcedAddress = greeting.FromAddress
	t.goroutines.Add(1)
	return greeting, nil
}

func (t *Transport) readMessages(opened net.Conn, envelope replica.Message) error {
	defer t.config.Receiver.HandleDisconnect(envelope.From)
	reader := bufio.NewReaderSize(opened, readBufferBytes)
	for {
		m, err := readFrame(reader, envelope)
		if err != nil {
			return err
		}
		if m.Report != nil {
			t.addUnknownMembers(m.Report.Membership.Servers)
		}
		t.config.Receiver.HandleMessage(m)
	}
}

// addUnknownMembers lets a replica with an old membership reach the servers that joined since.
func (t *Transport) addUnknownMembers(servers []replica.Server) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, server := range servers {
		if known := t.ensurePeer(server.Name); known.memberAddress == "" {
			known.memberAddress = server.Address
		}
	}
}

func (t *Transport) readSnapshot(opened net.Conn, envelope replica.Message, term uint64) error {
	reader := bufio.NewReaderSize(stallTimeoutConn{opened}, readBufferBytes)
	err := t.config.Receiver.HandleSnapshot(envelope, term, reader)
	reply := snapshotAccepted
	if err != nil {
		reply = err.Error()
	}
	_, writeErr := io.WriteString(stallTimeoutConn{opened}, reply)
	return errors.Join(err, writeErr)
}
