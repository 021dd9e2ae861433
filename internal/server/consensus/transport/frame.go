package transport

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

// A frame is a kind byte, a 32-bit big-endian length and a body: protobuf for Raft, JSON for the rejoin check.
const (
	raftFrame byte = iota + 1
	pollFrame
	reportFrame

	frameHeaderBytes = 5
	// maxFrameBytes exceeds the largest entry.
	maxFrameBytes = 16 << 20
)

func appendFrame(buffer []byte, m replica.Message) ([]byte, error) {
	start := len(buffer)
	buffer = append(buffer, raftFrame, 0, 0, 0, 0)
	var body []byte
	var err error
	switch {
	case m.Poll != nil:
		buffer[start] = pollFrame
		body, err = json.Marshal(m.Poll)
	case m.Report != nil:
		buffer[start] = reportFrame
		body, err = json.Marshal(m.Report)
	default:
		buffer, err = proto.MarshalOptions{}.MarshalAppend(buffer, m.Raft)
	}
	if err != nil {
		return nil, err
	}
	buffer = append(buffer, body...)
	binary.BigEndian.PutUint32(buffer[start+1:], uint32(len(buffer)-start-frameHeaderBytes))
	return buffer, nil
}

// readFrame fills in the body of envelope, which names the two ends of the connection.
func readFrame(reader *bufio.Reader, envelope replica.Message) (replica.Message, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return envelope, err
	}
	length := binary.BigEndian.Uint32(header[1:])
	if length > maxFrameBytes {
		return envelope, fmt.Errorf("frame of %d bytes exceeds the limit of %d", length, maxFrameBytes)
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(reader, body); err != nil {
		return envelope, err
	}
	switch header[0] {
	case pollFrame:
		envelope.Poll = &replica.Poll{}
		return envelope, json.Unmarshal(body, envelope.Poll)
	case reportFrame:
		envelope.Report = &replica.Report{}
		return envelope, json.Unmarshal(body, envelope.Report)
	case raftFrame:
		envelope.Raft = &raftpb.Message{}
		if err := proto.Unmarshal(body, envelope.Raft); err != nil {
			return envelope, err
		}
		return envelope, checkRaftMessage(envelope)
	default:
		return envelope, fmt.Errorf("unknown frame kind %d", header[0])
	}
}

func checkRaftMessage(m replica.Message) error {
	if m.Raft.GetFrom() != m.From || m.Raft.GetTo() != m.To || m.Raft.GetTerm() == 0 {
		return fmt.Errorf("message from %x to %x in term %d on a connection from %x to %x",
			m.Raft.GetFrom(), m.Raft.GetTo(), m.Raft.GetTerm(), m.From, m.To)
	}
	switch m.Raft.GetType() {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
		raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		return nil
	default:
		return fmt.Errorf("unexpected message type %s", m.Raft.GetType())
	}
}
