package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

const (
	queueLength = 4096
	// maxWriteBytes is where a sender stops adding queued messages to one write.
	maxWriteBytes  = 256 << 10
	reconnectDelay = 20 * time.Millisecond
	// snapshotAccepted is the receiver's whole response to a snapshot. Anything else is an error text.
	snapshotAccepted = "ok"
)

// Send queues m without blocking, and reports whether there was room. Delivery is not guaranteed.
func (t *Transport) Send(m replica.Message) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known := t.peers[m.To]
	if known == nil || t.lifetime.Err() != nil {
		return false
	}
	if known.queue == nil {
		queue := make(chan replica.Message, queueLength)
		known.queue = queue
		t.goroutines.Go(func() { t.runSender(m.To, known.name, queue) })
	}
	select {
	case known.queue <- m:
		return true
	default:
		return false
	}
}

// runSender connects whenever there is a message to send, and drops the queue when that fails.
func (t *Transport) runSender(id replica.ID, name string, queue chan replica.Message) {
	isFailureLogged := false
	for {
		var first replica.Message
		select {
		case first = <-queue:
		case <-t.lifetime.Done():
			return
		}
		opened, err := t.connect(t.lifetime, id, messagesPath, 0)
		if err == nil {
			t.config.Logger.Info("connected to a server", "peer", name)
			isFailureLogged = false
			err = t.writeMessages(opened, first, queue)
		} else if errors.Is(err, errOtherGeneration) {
			t.config.Receiver.HandleOtherGeneration(id)
		}
		if !isFailureLogged && t.lifetime.Err() == nil {
			t.config.Logger.Warn("cannot send to a server", "peer", name, "error", err)
			// A lost connection is logged, and so is the first reason why it does not come back.
			isFailureLogged = opened.Conn == nil
		}
		for len(queue) > 0 {
			<-queue
		}
		t.config.Receiver.HandleUnreachable(id)
		select {
		case <-time.After(reconnectDelay):
		case <-t.lifetime.Done():
		}
	}
}

// writeMessages writes until the connection fails, and closes it.
func (t *Transport) writeMessages(opened connection, m replica.Message, queue chan replica.Message) (err error) {
	defer opened.close()
	// The peer never writes, so a finished read means that it is gone. Without it, the next message would be lost.
	closed := make(chan error, 1)
	t.goroutines.Go(func() {
		_, err := opened.Read(make([]byte, 1))
		closed <- err
	})
	var buffer []byte
	for {
		buffer, err = appendFrame(buffer, m)
		if err != nil {
			return err
		}
		if len(queue) == 0 || len(buffer) >= maxWriteBytes {
			if _, err := opened.Write(buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
		select {
		case m = <-queue:
		case err := <-closed:
			return errors.Join(errors.New("the connection ended"), err)
		}
	}
}

// SendSnapshot streams what writeArchive writes to the server id, and returns once that has passed it to Raft.
func (t *Transport) SendSnapshot(
	ctx context.Context, id replica.ID, term uint64, writeArchive func(io.Writer) error,
) error {
	opened, err := t.connect(ctx, id, snapshotPath, term)
	if err != nil {
		return err
	}
	defer opened.close()
	if err := writeArchive(stallTimeoutConn{opened}); err != nil {
		return err
	}
	reply, err := io.ReadAll(io.LimitReader(stallTimeoutConn{opened}, maxRejectionBytes))
	if string(reply) != snapshotAccepted {
		return errors.Join(fmt.Errorf("the receiver responded %q", reply), err)
	}
	return nil
}
