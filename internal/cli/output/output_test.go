package output_test

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/cli/output"
)

func formatJSON(t *testing.T, value any) string {
	var line strings.Builder
	require.NoError(t, output.WriteJSON(&line, value))
	return strings.TrimSuffix(line.String(), "\n")
}

func TestJSONInlinesMountAndKeepsZeroValues(t *testing.T) {
	checkpoint := &tinev1.Checkpoint{
		Workspace:  "job",
		Epoch:      1<<63 + 1,
		CreatedAt:  timestamppb.New(time.Unix(1, 5)),
		ForkedFrom: new("main@1"),
	}
	require.Equal(t,
		`{"workspace":"job","sequence":0,"digest":"","epoch":9223372036854775809,`+
			`"created_at":"1970-01-01T00:00:01.000000005Z","message":"","forked_from":"main@1",`+
			`"labels":{},"path":"/job","state":"writable","job_path":"/workspace","warnings":[]}`,
		formatJSON(t, &tinev1.ForkResponse{Mount: &tinev1.Mount{Checkpoint: checkpoint, Path: "/job", State: "writable",
			JobPath: "/workspace"}}))
}

func TestJSONConvertsCollectionsAndDurations(t *testing.T) {
	require.JSONEq(t, `{"labels":{},"keep_last":0,"ttl_seconds":1.5,"exclude":[]}`,
		formatJSON(t, &tinev1.WorkspaceOptions{Ttl: durationpb.New(1500 * time.Millisecond)}))
	require.JSONEq(t,
		`{"changes":[{"path":"\ufffd","kind":"added","path_bytes":"/w=="}],`+
			`"changes_truncated":false,"next_page_token":""}`,
		formatJSON(t, &tinev1.DiffResponse{
			Changes: []*tinev1.Change{{Path: "\uFFFD", Kind: "added", PathBytes: []byte{0xff}}},
		}))
}

// FuzzTerminalSafety checks that every form of output is printable, and that a name can be recovered from it.
func FuzzTerminalSafety(f *testing.F) {
	for _, name := range []string{
		"plain name", "a\nb\tc", "\x1b[2J", "\u009b31m\x7f", "\u202egpj.exe", "\xff", `"quoted"`, "\U000e0041", "日本語",
	} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		var streamed strings.Builder
		writer := output.NewEscapingWriter(&streamed)
		_, err := writer.Write([]byte(name))
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		quoted := output.Quote(name)
		encoded := formatJSON(t, name)
		lines := strings.NewReplacer("\n", "", "\t", "").Replace(output.Escape(name) + streamed.String())
		for _, text := range []string{quoted, encoded, lines} {
			require.True(t, utf8.ValidString(text), "%q", text)
			require.False(
				t, strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }), "%q",
				text,
			)
		}
		if strings.HasPrefix(quoted, `"`) {
			quoted, err = strconv.Unquote(quoted)
			require.NoError(t, err)
		}
		require.Equal(t, name, quoted)
		var decoded string
		require.NoError(t, json.Unmarshal([]byte(encoded), &decoded))
		require.Equal(t, string([]rune(name)), decoded)
	})
}

func TestProgressDrawsAndClears(t *testing.T) {
	var terminal strings.Builder
	progress := &output.Progress{Writer: &terminal, Label: "Importing"}
	progress.Update(&tinev1.GetProgressResponse{ItemCount: 1200, ByteCount: 10})
	require.Contains(t, terminal.String(), "Importing: 1,200 items")
	progress.Update(&tinev1.GetProgressResponse{ItemCount: 1300, ByteCount: 50, TotalByteCount: 100})
	require.Contains(t, terminal.String(), "50%")
	progress.Clear()
	require.True(t, strings.HasSuffix(terminal.String(), " \r"), "%q", terminal.String())
}
