package e2e

import (
	"encoding/base64"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

type toolArguments = map[string]any

// toolReply holds the JSON fields of a result's first block, and the text of all.
type toolReply struct {
	Sequence             uint64
	Message, State, Ref  string
	Encoding, Remedy     string
	Labels               map[string]string
	NextOffset           uint64 `json:"next_offset"`
	NextPageToken        string `json:"next_page_token"`
	Checkpoints, Entries []toolReply
	Changes              []struct {
		Path string
		Stat struct {
			AddedLineCount int `json:"added_line_count"`
		}
	}
	Error struct{ Code, Message string }

	blocks  []string
	isError bool
}

// mcpSession is the official SDK's client of a `tine mcp` process.
type mcpSession struct {
	*mcp.ClientSession
	t *testing.T
}

func (h host) startMCP(t *testing.T, directory string, arguments ...string) mcpSession {
	command := h.newCommand(directory, append([]string{"env", "tine", "mcp"}, arguments...)...)
	command.Stderr = os.Stderr
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test", Version: "1"}, nil).
		Connect(t.Context(), &mcp.CommandTransport{Command: command}, nil)
	require.NoError(t, err)
	t.Cleanup(func() { _ = session.Close() })
	return mcpSession{session, t}
}

func (s mcpSession) tryTool(name string, arguments toolArguments) (reply toolReply) {
	s.t.Helper()
	result, err := s.CallTool(s.t.Context(), &mcp.CallToolParams{Name: name, Arguments: arguments})
	require.NoError(s.t, err)
	for _, content := range result.Content {
		reply.blocks = append(reply.blocks, content.(*mcp.TextContent).Text)
	}
	if strings.HasPrefix(reply.blocks[0], "{") {
		require.NoError(s.t, json.Unmarshal([]byte(reply.blocks[0]), &reply))
	}
	reply.isError = result.IsError
	return reply
}

func (s mcpSession) callTool(name string, arguments toolArguments) toolReply {
	s.t.Helper()
	reply := s.tryTool(name, arguments)
	require.False(s.t, reply.isError, "%s: %q", name, reply.blocks)
	return reply
}

func (s mcpSession) requireToolError(code, text, name string, arguments toolArguments) toolReply {
	s.t.Helper()
	reply := s.tryTool(name, arguments)
	require.True(s.t, reply.isError, "%s: %q", name, reply.blocks)
	require.Equal(s.t, code, reply.Error.Code, reply.Error.Message)
	require.Contains(s.t, reply.Error.Message, text)
	require.NotEmpty(s.t, reply.Remedy)
	return reply
}

func TestAgentSavesAndRestoresThroughMCP(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	path, job := first.forkWithControlSocket()
	session := job.startMCP(t, path)
	var names []string
	for tool, err := range session.Tools(t.Context(), nil) {
		require.NoError(t, err)
		require.Equal(t, tool.Name != "checkpoint" && tool.Name != "restore", tool.Annotations.ReadOnlyHint)
		names = append(names, tool.Name)
	}
	require.ElementsMatch(t,
		[]string{"checkpoint", "status", "log", "diff", "restore", "read_file", "list_directory", "search"}, names)

	job.runScript(path, "echo one > file; echo other > other")
	require.Equal(t, "file", session.callTool("status", nil).Changes[0].Path)
	const message = "\"}\n{\"jsonrpc\":\"2.0\"} $(false) <b>\x1b[2J"
	saving := toolArguments{"message": message, "labels": toolArguments{"turn": "1"}, "request_id": "first"}
	require.EqualValues(t, 1, session.callTool("checkpoint", saving).Sequence)
	job.runScript(path, "echo two >> file; echo changed > other")
	require.EqualValues(t, 1, session.callTool("checkpoint", saving).Sequence)
	require.EqualValues(t, 2, session.callTool("checkpoint", nil).Sequence)
	labeled := session.callTool("log", toolArguments{"selector": "turn=1"}).Checkpoints
	require.Equal(t, []toolReply{{Sequence: 1, Message: message, Labels: map[string]string{"turn": "1"}}}, labeled)

	changes := session.callTool("diff", toolArguments{"old_ref": "@start", "paths": []string{"file"}, "stat": true})
	require.Len(t, changes.Changes, 1)
	require.Equal(t, 2, changes.Changes[0].Stat.AddedLineCount)
	require.Contains(t, session.callTool("diff", toolArguments{"patch": true}).blocks[0], "\n one\n+two\n")
	require.Equal(t, "one\n", session.callTool("read_file", toolArguments{"ref": "@1", "path": "file"}).blocks[1])
	require.Len(t, session.callTool("list_directory", toolArguments{"ref": "@1"}).Entries, 2)

	job.runScript(path, "echo unsaved > file")
	require.EqualValues(t, 4, session.callTool("restore", toolArguments{"ref": "@1"}).Sequence)
	require.Equal(t, "one\n", job.runScript(path, "cat file"))
	require.Equal(t, "unsaved\n", session.callTool("read_file", toolArguments{"ref": "@3", "path": "file"}).blocks[1])

	job.runScript(path, "echo edit | tee file other")
	session.callTool("restore", toolArguments{"ref": "@1", "paths": []string{"other"}})
	require.Equal(t, "edit\nother\n", job.runScript(path, "cat file other"))

	session.requireToolError("invalid_argument", "paths", "restore", toolArguments{"ref": "@1", "paths": []string{}})
	session.requireToolError("permission_denied", "main", "read_file", toolArguments{"ref": "main", "path": "file"})
	session.requireToolError("not_found", "99", "restore", toolArguments{"ref": "@99"})
	session.requireToolError("invalid_argument", "ref", "restore", nil)
	session.requireToolError("invalid_argument", "ref", "restore", toolArguments{"ref": ""})
	session.requireToolError("invalid_argument", "mesage", "checkpoint", toolArguments{"mesage": "text"})
	session.requireToolError("invalid_argument", "limit", "log", toolArguments{"limit": -1})
	second.runTine("mount", "job", "--force")
	session.requireToolError("fenced", "", "checkpoint", nil)
	require.NoError(t, session.Close(), "the server exits with status 0 at the end of stdin")
}

func TestMCPResultsFitTheirLimit(t *testing.T) {
	t.Parallel()
	const maxBytes = 2048
	h := startHost(t, devcluster.Options{ServerCount: 1, MinGatewayCount: 1})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, `mkdir many; touch many/{100..299}; echo small > small; head -c 5000 /dev/urandom > binary
		for index in {1..900}; do printf 'é€😀'; done > text; printf 'caf\xe9\n' > latin1`)
	remote := h.throughGateway(0, h.createToken("--write", "job").Token)
	remote.requireError("invalid_argument", "MOUNT", "mcp")
	session := remote.startMCP(t, "/", "job", "--max-bytes", "2KiB")
	countRows := func(name string, arguments toolArguments) (rowCount int) {
		for {
			page := session.callTool(name, arguments)
			require.LessOrEqual(t, len(page.blocks[0]), maxBytes)
			rowCount += len(page.Changes) + len(page.Entries)
			if arguments["page_token"] = page.NextPageToken; page.NextPageToken == "" {
				return rowCount
			}
		}
	}
	require.Equal(t, len(h.runTine("status", "job").Changes), countRows("status", toolArguments{}))
	session.callTool("checkpoint", nil)
	require.Equal(t, len(h.runTine("diff", "job").Changes), countRows("diff", toolArguments{"stat": true}))
	require.Equal(t, 200, countRows("list_directory", toolArguments{"path": "many"}))

	for name, encoding := range map[string]string{"text": "utf-8", "binary": "base64"} {
		var content []byte
		for arguments := (toolArguments{"path": name}); arguments["offset"] != uint64(0); {
			part := session.callTool("read_file", arguments)
			require.LessOrEqual(t, len(strings.Join(part.blocks, "")), maxBytes)
			require.Equal(t, encoding, part.Encoding)
			data := []byte(part.blocks[1])
			if encoding == "base64" {
				data, _ = base64.StdEncoding.DecodeString(part.blocks[1])
			}
			content = append(content, data...)
			arguments["ref"], arguments["offset"] = part.Ref, part.NextOffset
		}
		require.Equal(t, h.runScript(path, "cat "+name), string(content))
	}
	partial := session.requireToolError("limit_exceeded", "text", "diff",
		toolArguments{"patch": true, "paths": []string{"small", "text"}})
	require.Contains(t, partial.blocks[1], "+small\n")
	replaced := session.callTool("diff", toolArguments{"patch": true, "paths": []string{"latin1"}})
	require.Contains(t, replaced.blocks[1], "+caf?\n")

	// A server that has started inside a mount does not keep it busy, and outlasts it.
	local := h.startMCP(t, path+"/many")
	require.Equal(t, "writable", local.callTool("status", nil).State)
	h.runTine("unmount", "job")
	local.requireToolError("not_found", "", "status", nil)
}
