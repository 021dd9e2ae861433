package main

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// The test binary acts as tine when it runs under that name.
func TestMain(m *testing.M) {
	if filepath.Base(os.Args[0]) == "tine" {
		main()
	}
	os.Exit(m.Run())
}

type (
	dynamicRequest  = connect.Request[dynamicpb.Message]
	dynamicResponse = connect.Response[dynamicpb.Message]
)

// fakeHost records the calls of the command line, and replies to them from a script.
type fakeHost struct {
	t         *testing.T
	directory string

	mutex sync.Mutex
	// replies holds, by method, the next responses: an error or the response's JSON. The default is "{}".
	replies map[string][]any
	// calls are "METHOD JSON", without request ids.
	calls []string
	// lastRequestID is that of the latest call.
	lastRequestID string
}

func startFakeHost(t *testing.T, replies map[string][]any) *fakeHost {
	host := &fakeHost{t: t, directory: createDirectory(t), replies: replies}
	mux := http.NewServeMux()
	methods := tinev1.File_tine_v1_host_proto.Services().ByName("HostService").Methods()
	for index := range methods.Len() {
		method := methods.Get(index)
		if method.Name() == "GetProgress" {
			continue
		}
		procedure := path.Join("/", string(method.Parent().FullName()), string(method.Name()))
		mux.Handle(procedure, connect.NewUnaryHandler(procedure,
			func(_ context.Context, request *dynamicRequest) (*dynamicResponse, error) {
				return host.respond(method, request.Msg)
			},
			connect.WithRequestInitializer(func(_ connect.Spec, message any) error {
				*message.(*dynamicpb.Message) = *dynamicpb.NewMessage(method.Input())
				return nil
			})))
	}
	listener, err := net.Listen("unix", filepath.Join(host.directory, "socket"))
	require.NoError(t, err)
	server := &http.Server{Handler: mux}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return host
}

// createDirectory returns a directory that other users can enter, with a path short enough for a socket.
func createDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "tine")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	require.NoError(t, os.Chmod(directory, 0o755))
	return directory
}

func (h *fakeHost) respond(method protoreflect.MethodDescriptor, request proto.Message) (*dynamicResponse, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	name := string(method.Name())
	var fields map[string]any
	err := json.Unmarshal([]byte(protojson.MarshalOptions{UseProtoNames: true}.Format(request)), &fields)
	if err != nil {
		return nil, err
	}
	h.lastRequestID, _ = fields["request_id"].(string)
	delete(fields, "request_id")
	encoded, err := json.Marshal(fields)
	if err != nil {
		return nil, err
	}
	h.calls = append(h.calls, name+" "+strings.ReplaceAll(string(encoded), h.directory, "$DIR"))
	var reply any = "{}"
	if len(h.replies[name]) > 0 {
		reply = h.replies[name][0]
		h.replies[name] = h.replies[name][1:]
	}
	if code, isCode := reply.(errcode.Code); isCode {
		return nil, errcode.ToConnect(code.Errorf("scripted \x1b[31mfailure"))
	}
	if failure, isError := reply.(error); isError {
		return nil, errcode.ToConnect(failure)
	}
	response := dynamicpb.NewMessage(method.Output())
	responseJSON := strings.ReplaceAll(reply.(string), "$DIR", h.directory)
	return connect.NewResponse(response), protojson.Unmarshal([]byte(responseJSON), response)
}

func (h *fakeHost) getCalls() []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.calls
}

// newCommand returns tine, in the host's directory and with a socket path relative to it.
func (h *fakeHost) newCommand(arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(h.t, err)
	command := exec.Command(executable, arguments...)
	command.Args[0] = "tine"
	command.Dir = h.directory
	command.Env = append(os.Environ(), "TINE_SOCKET=socket")
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // The tests may have a terminal.
	return command
}

type outcome struct {
	status         int
	stdout, stderr string
}

func (h *fakeHost) runTine(arguments ...string) outcome {
	var stdout, stderr strings.Builder
	command := h.newCommand(arguments...)
	command.Stdout = &stdout
	command.Stderr = &stderr
	require.NoError(h.t, command.Start())
	_ = command.Wait() // The status is the result.
	return outcome{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

type errorResult struct {
	Code      string
	Message   string
	RequestID string `json:"request_id"`
}

type result struct {
	Sequence   int
	ExitCode   int `json:"exit_code"`
	ErrorCount int `json:"error_count"`
	Error      errorResult
}

// decodeResult fails unless text is exactly one JSON object.
func decodeResult(t *testing.T, text string) (decoded result) {
	require.NoError(t, json.Unmarshal([]byte(text), &decoded), text)
	return decoded
}
