package s3

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// quickAckConnection acknowledges each segment at once. A server that leaves Nagle's algorithm on, as Garage does,
// holds back the body of a response until its header is acknowledged, and Linux delays that ACK by 40 ms.
// See journal/s3-client.md.
type quickAckConnection struct {
	net.Conn
	raw syscall.RawConn
}

func enableQuickAck(connection net.Conn) net.Conn {
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &quickAckConnection{Conn: connection, raw: raw}
		}
	}
	return connection
}

// Read sets TCP_QUICKACK first, which sends any pending ACK. The kernel clears the option by itself.
func (c *quickAckConnection) Read(buffer []byte) (int, error) {
	_ = c.raw.Control(setQuickAck) // Read reports a closed connection.
	return c.Conn.Read(buffer)
}

func setQuickAck(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) // A failure only costs time.
}
