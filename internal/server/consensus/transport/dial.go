package transport

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

const maxRejectionBytes = 4 << 10

// dialTCP limits how long sent data may stay unacknowledged. Otherwise TCP's retransmission backoff
// would keep a connection stalled long after a partition has healed.
func dialTCP(ctx context.Context, address string, userTimeout time.Duration) (net.Conn, error) {
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		var optionErr error
		err := raw.Control(func(descriptor uintptr) {
			optionErr = unix.SetsockoptInt(
				int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(userTimeout.Milliseconds()),
			)
		})
		return errors.Join(err, optionErr)
	}}
	return dialer.DialContext(ctx, "tcp", address)
}

// connection is an upgraded connection that closes with its context.
type connection struct {
	net.Conn
	close func()
}

func bindConnection(ctx context.Context, raw net.Conn) connection {
	// Every write is acknowledged by the protocol above, so a failed close loses nothing.
	stop := context.AfterFunc(ctx, func() { _ = raw.Close() })
	return connection{Conn: raw, close: func() {
		stop()
		_ = raw.Close()
	}}
}

// connect opens an upgraded connection to the server id.
func (t *Transport) connect(ctx context.Context, id replica.ID, path string, term uint64) (connection, error) {
	name, address := t.Resolve(id)
	if address == "" {
		return connection{}, fmt.Errorf("server %q has no known address", name)
	}
	dialContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	var raw net.Conn
	var err error
	switch {
	case t.config.Dial != nil:
		raw, err = t.config.Dial(dialContext, address)
	case path == snapshotPath:
		raw, err = dialTCP(dialContext, address, stallTimeout)
	default:
		raw, err = dialTCP(dialContext, address, connectTimeout)
	}
	if err != nil {
		return connection{}, err
	}
	secured := raw
	if t.config.TLS != nil {
		config := t.config.TLS.Clone()
		config.NextProtos = []string{"http/1.1"}
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(address) // The dialer has accepted the address.
		}
		client := pki.NewClientConnection(raw, config)
		secured = client
		raw = client.NetConn()
	}
	opened := bindConnection(ctx, raw)
	opened.Conn = secured
	_, ownAddress := t.Resolve(replica.DeriveID(t.config.Name))
	greeting := hello{
		ClusterID: t.config.ClusterID, Generation: t.generation.Load(), From: t.config.Name, FromAddress: ownAddress,
		Incarnation: t.config.Incarnation, To: name, Term: term,
	}
	if err := requestUpgrade(ctx, opened, "http://"+address+path, greeting); err != nil {
		opened.close()
		return connection{}, fmt.Errorf("connect to %s: %w", address, err)
	}
	return opened, nil
}

func requestUpgrade(ctx context.Context, opened net.Conn, url string, greeting hello) error {
	encoded, err := json.Marshal(greeting)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocol}, helloHeader: {string(encoded)}}
	if err := errors.Join(opened.SetDeadline(time.Now().Add(connectTimeout)), request.Write(opened)); err != nil {
		return err
	}
	// The receiver sends nothing more until it has been sent something, so the buffer holds no unread data.
	response, err := http.ReadResponse(bufio.NewReader(opened), request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, maxRejectionBytes)) // The status suffices.
		if response.StatusCode == http.StatusConflict {
			return fmt.Errorf("%w: %s", errOtherGeneration, strings.TrimSpace(string(reason)))
		}
		return fmt.Errorf("rejected with status %d: %s", response.StatusCode, strings.TrimSpace(string(reason)))
	}
	return opened.SetDeadline(time.Time{})
}

// stallTimeoutConn fails a read or write that takes longer than stallTimeout.
type stallTimeoutConn struct{ net.Conn }

func (c stallTimeoutConn) Read(buffer []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func (c stallTimeoutConn) Write(buffer []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(buffer)
}
