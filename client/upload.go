package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/git/gitconfig"
	"github.com/nuvola-labs/tine/internal/protocol/archive"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

const uploadMessageBytes = 256 << 10

// repositoryVariables would make git read another repository than the named one. git exports some to its hooks.
var repositoryVariables = []string{
	"GIT_DIR", "GIT_WORK_TREE", "GIT_COMMON_DIR", "GIT_OBJECT_DIRECTORY", "GIT_SHALLOW_FILE", "GIT_GRAFT_FILE",
}

// Upload imports what write writes: a tar archive or, with request.Git, a pack. request has no data.
// After a broken connection it calls write again, which must start from the beginning.
func (c *Client) Upload(
	ctx context.Context, request *tinev1.UploadRequest, write func(io.Writer) error,
) (*tinev1.ImportResponse, error) {
	upload := func(
		ctx context.Context, first *connect.Request[tinev1.UploadRequest],
	) (*connect.Response[tinev1.ImportResponse], error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel() // After an error of write, the host must see a broken stream, and not its end.
		output := &uploadWriter{stream: c.getBulkService().Upload(ctx)}
		output.err = output.stream.Send(first.Msg)
		buffered := bufio.NewWriterSize(output, uploadMessageBytes)
		err := write(buffered)
		if err == nil {
			err = buffered.Flush()
		}
		switch {
		case output.err != nil && !errors.Is(output.err, io.EOF):
			return nil, output.err
		case err != nil && output.err == nil:
			return nil, errcode.ToConnect(err) // That makes it final.
		default:
			return output.stream.CloseAndReceive() // After io.EOF this has the host's reason.
		}
	}
	return call(ctx, c, upload, request, mutates|reportsProgress)
}

// uploadWriter sends messages until the first error, which it keeps.
type uploadWriter struct {
	stream *connect.ClientStreamForClient[tinev1.UploadRequest, tinev1.ImportResponse]
	err    error
}

func (w *uploadWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, uploadMessageBytes) {
		if w.err == nil {
			w.err = w.stream.Send(&tinev1.UploadRequest{Data: chunk})
		}
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(data), nil
}

// importThroughGateway uploads request.Path, which is a path of this machine.
func (c *Client) importThroughGateway(
	ctx context.Context, request *tinev1.ImportRequest,
) (*tinev1.ImportResponse, error) {
	upload := &tinev1.UploadRequest{
		RequestId: request.GetRequestId(), Name: request.GetName(), Git: request.GetGit(),
		Revision: request.GetRevision(), Force: request.GetForce(), Base: request.GetBase(),
		Message: request.GetMessage(), WorkspaceOptions: request.GetWorkspaceOptions(), Detached: request.GetDetached(),
	}
	if request.GetPath() == "" {
		return nil, &Error{Code: InvalidArgument, Message: "the import has no path"}
	}
	if request.GetGit() {
		return c.uploadCommit(ctx, request.GetPath(), upload)
	}
	// archive.Write reports a path that cannot be resolved.
	if path, err := filepath.Abs(request.GetPath()); err == nil {
		resolved, _ := filepath.EvalSymlinks(path)
		if utf8.ValidString(path) && utf8.ValidString(resolved) {
			upload.SourcePath = path
			upload.ResolvedSourcePath = resolved
		}
	}
	excluded, err := exclude.Compile(request.GetWorkspaceOptions().GetExclude())
	if err != nil {
		return nil, &Error{Code: InvalidArgument, Message: err.Error()}
	}
	var skipped []string
	response, err := c.Upload(ctx, upload, func(output io.Writer) error {
		skipped = nil
		return archive.Write(output, request.GetPath(), excluded.IsOmitted,
			func(name string) { skipped = append(skipped, name) })
	})
	if err == nil && len(skipped) > 0 {
		response.Warnings = append(response.Warnings,
			fmt.Sprintf("%d sockets, FIFOs or devices are not saved, such as %q", len(skipped), skipped[0]))
	}
	return response, err
}

// uploadCommit sends a commit of the repository at path, with its whole history.
func (c *Client) uploadCommit(
	ctx context.Context, path string, upload *tinev1.UploadRequest,
) (*tinev1.ImportResponse, error) {
	query := func(arguments ...string) (string, error) {
		var output strings.Builder
		err := runGit(ctx, path, "", &output, arguments...)
		return strings.TrimSuffix(output.String(), "\n"), err
	}
	// git also finds a repository above path.
	layout, err := query("rev-parse", "--is-inside-work-tree", "--show-cdup", "--git-dir")
	if err == nil && !strings.HasPrefix(layout, "true\n\n") && !strings.HasSuffix(layout, "\n.") {
		err = errors.New("expected a bare repository or the top of a worktree")
	}
	revision := cmp.Or(upload.GetRevision(), "HEAD")
	var output string
	if err == nil {
		output, err = query("rev-parse", "--is-shallow-repository", "--verify", "--end-of-options",
			revision+"^{commit}")
	}
	if err != nil {
		return nil, &Error{Code: NotFound, Message: fmt.Sprintf("find the commit to import in %q: %v", path, err)}
	}
	isShallow, commit, _ := strings.Cut(output, "\n")
	if isShallow == "true" {
		return nil, &Error{Code: Unsupported, Message: fmt.Sprintf("%q is a shallow clone, and an import through a "+
			"gateway needs the whole history: run `git fetch --unshallow`, or import on a host", path)}
	}
	upload.Revision = commit
	var revisionErr, headErr, originErr, pathErr error
	upload.RevisionRef, revisionErr = query("rev-parse", "--symbolic-full-name", "--verify", "--end-of-options",
		revision)
	if revisionErr == nil {
		upload.RevisionRef, revisionErr = gitconfig.ResolveRemoteBranch(query, upload.GetRevisionRef())
	}
	upload.HeadBranch, headErr = query("branch", "--show-current")
	upload.OriginUrl, originErr = gitconfig.ReadOriginURL(query)
	upload.SourcePath, pathErr = filepath.Abs(path)
	if err := cmp.Or(revisionErr, headErr, originErr, pathErr); err != nil {
		return nil, &Error{Code: FailedPrecondition, Message: fmt.Sprintf("read the repository %q: %v", path, err)}
	}
	if origin, err := url.Parse(upload.GetOriginUrl()); err == nil && strings.HasPrefix(origin.Scheme, "http") {
		origin.User = nil
		upload.OriginUrl = origin.String()
	}
	return c.Upload(ctx, upload, func(output io.Writer) error {
		return runGit(ctx, path, commit+"\n", output, "pack-objects", "--revs", "--stdout", "--delta-base-offset", "-q")
	})
}

func runGit(ctx context.Context, directory, input string, output io.Writer, arguments ...string) error {
	command := exec.CommandContext(ctx, "git", append([]string{"-C", directory}, arguments...)...)
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return slices.Contains(repositoryVariables, name)
	})
	var errorOutput strings.Builder
	command.Stdin = strings.NewReader(input)
	command.Stdout = output
	command.Stderr = &errorOutput
	if err := command.Run(); err != nil {
		return errcode.FailedPrecondition.Errorf("git %s: %w: %.500s", arguments[0], err,
			strings.TrimSpace(errorOutput.String()))
	}
	return nil
}
