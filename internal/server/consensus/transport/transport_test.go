package transport

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

type recordingReceiver struct {
	messages    chan replica.Message
	disconnects chan replica.ID
}

func (r recordingReceiver) HandleMessage(m replica.Message)  { r.messages <- m }
func (r recordingReceiver) HandleDisconnect(peer replica.ID) { r.disconnects <- peer }
func (recordingReceiver) HandleOtherGeneration(replica.ID)   {}
func (recordingReceiver) HandleUnreachable(replica.ID)       {}

func (recordingReceiver) HandleSnapshot(_ replica.Message, _ uint64, archive io.Reader) error {
	contents := make([]byte, len("good"))
	if _, err := io.ReadFull(archive, contents); err != nil || string(contents) != "good" {
		return errors.Join(errors.New("bad archive"), err)
	}
	return nil
}

var senderID, receiverID = replica.DeriveID("sender"), replica.DeriveID("receiver")

// startPair returns a sender whose peer "receiver" listens behind TLS, on a server that also offers HTTP/2.
func startPair(t *testing.T, configureReceiver func(*Config)) (*Transport, recordingReceiver) {
	t.Helper()
	events := recordingReceiver{messages: make(chan replica.Message, 8), disconnects: make(chan replica.ID, 8)}
	config := Config{
		ClusterID:   "cluster",
		Name:        "receiver",
		Incarnation: 1,
		Generation:  5,
		Receiver:    events,
		Logger:      slog.New(slog.DiscardHandler),
	}
	receiverConfig := config
	configureReceiver(&receiverConfig)
	receiver := New(receiverConfig)
	server := httptest.NewUnstartedServer(receiver)
	server.EnableHTTP2 = true
	server.StartTLS()
	config.Name = "sender"
	config.Incarnation = 2
	config.Addresses = map[string]string{"receiver": server.Listener.Addr().String()}
	config.TLS = server.Client().Transport.(*http.Transport).TLSClientConfig
	sender := New(config)
	t.Cleanup(func() {
		sender.Close()
		receiver.Close()
		server.Close()
	})
	return sender, events
}

func buildMessages() []replica.Message {
	messages := []replica.Message{
		{
			Raft: &raftpb.Message{
				Type:    raftpb.MsgApp.Enum(),
				From:    &senderID,
				To:      &receiverID,
				Term:    new(uint64(3)),
				Entries: []*raftpb.Entry{{Data: []byte("data")}},
			},
		},
		{Poll: &replica.Poll{FenceTerm: 4}},
		{Report: &replica.Report{PollerIncarnation: 1<<63 + 1, Barrier: replica.Position{Term: 3, Index: 9}}},
	}
	for i := range messages {
		messages[i].From = senderID
		messages[i].To = receiverID
		messages[i].Incarnation = 2
	}
	return messages
}

func isEqual(a, b replica.Message) bool {
	hasEqualRaft := proto.Equal(a.Raft, b.Raft)
	a.Raft = nil
	b.Raft = nil
	return hasEqualRaft && reflect.DeepEqual(a, b)
}

func TestMessagesArriveInOrderOverTLS(t *testing.T) {
	sender, events := startPair(t, func(*Config) {})
	for _, m := range buildMessages() {
		if !sender.Send(m) {
			t.Fatal("the queue rejected a message")
		}
	}
	for _, expected := range buildMessages() {
		if actual := <-events.messages; !isEqual(actual, expected) {
			t.Fatalf("received %+v, expected %+v", actual, expected)
		}
	}
	sender.Close()
	if peer := <-events.disconnects; peer != senderID {
		t.Fatalf("the disconnect names %x, expected %x", peer, senderID)
	}
}

func TestHandshakeAndSnapshotResponses(t *testing.T) {
	for name, test := range map[string]struct {
		configure         func(*Config)
		archive, expected string
	}{
		"same cluster":     {func(*Config) {}, "good", ""},
		"empty receiver":   {func(config *Config) { config.Generation = 0 }, "good", ""},
		"rejected archive": {func(*Config) {}, "torn", "bad archive"},
		"other cluster":    {func(config *Config) { config.ClusterID = "other" }, "good", `of cluster "other"`},
		"other server":     {func(config *Config) { config.Name = "other" }, "good", `this is server "other"`},
		"other generation": {func(config *Config) { config.Generation = 6 }, "good", "recovered or restored"},
	} {
		t.Run(name, func(t *testing.T) {
			sender, _ := startPair(t, test.configure)
			err := sender.SendSnapshot(t.Context(), receiverID, 3, func(writer io.Writer) error {
				_, err := io.WriteString(writer, test.archive)
				return err
			})
			if (err == nil) != (test.expected == "") || (err != nil && !strings.Contains(err.Error(), test.expected)) {
				t.Fatalf("the transfer gave error %v, expected %q", err, test.expected)
			}
		})
	}
}

func FuzzReadFrame(f *testing.F) {
	for _, m := range buildMessages() {
		frame, err := appendFrame(nil, m)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(frame)
	}
	f.Add([]byte{raftFrame, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, frame []byte) {
		envelope := replica.Message{From: senderID, To: receiverID}
		first, err := readFrame(bufio.NewReader(bytes.NewReader(frame)), envelope)
		if err != nil {
			return
		}
		encoded, encodeErr := appendFrame(nil, first)
		second, err := readFrame(bufio.NewReader(bytes.NewReader(encoded)), envelope)
		err = errors.Join(encodeErr, err)
		if err != nil || !isEqual(first, second) {
			t.Fatalf("message %+v came back as %+v with error %v", first, second, err)
		}
	})
}

// A second process with a member's name, such as a replaced machine that returns, must not receive that member's
// messages.
func TestAnnouncedAddressDoesNotReplaceThatOfAMember(t *testing.T) {
	receiver := New(Config{ClusterID: "cluster", Name: "receiver"})
	defer receiver.Close()
	receiver.SetMembers([]replica.Server{{Name: "member", Address: "registered:1"}})
	for name, expected := range map[string]string{"member": "registered:1", "unknown": "announced:1"} {
		greeting := `{"cluster_id":"cluster","to":"receiver","incarnation":1,"from_address":"announced:1","from":"` +
			name + `"}`
		if _, err := receiver.admit(http.Header{"Upgrade": {protocol}, helloHeader: {greeting}}); err != nil {
			t.Fatal(err)
		}
		receiver.goroutines.Done()
		if _, address := receiver.Resolve(replica.DeriveID(name)); address != expected {
			t.Errorf("server %q has address %s, expected %s", name, address, expected)
		}
	}
}
