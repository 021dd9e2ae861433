package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/output"
	"github.com/nuvola-labs/tine/internal/cli/ripgrep"
	"github.com/nuvola-labs/tine/internal/linux/mounttable"
)

const (
	// searchDescriptionBytes of a result are kept for its first block.
	searchDescriptionBytes = 256
	maxSearchErrorBytes    = 512
	searchWarning          = "a file could not be read, an ignore file is malformed, or the globs leave no file"
	maxSearchLineBytes     = 400
)

type searchArguments struct {
	Pattern      string   `json:"pattern,omitempty" jsonschema:"A regular expression in ripgrep's syntax"`
	Paths        []string `json:"paths,omitempty" jsonschema:"Only these files and directories, relative to the root"`
	Globs        []string `json:"globs,omitempty" jsonschema:"Only files that match one, such as *.go; !GLOB excludes"`
	FixedStrings bool     `json:"fixed_strings,omitempty" jsonschema:"The pattern is literal text"`
	IgnoreCase   bool     `json:"ignore_case,omitempty" jsonschema:"Match any case"`
	FilesOnly    bool     `json:"files_only,omitempty" jsonschema:"List the files that match, and not their lines"`
	Context      uint32   `json:"context,omitempty" jsonschema:"The lines to show before and after each match"`
	Unrestricted bool     `json:"unrestricted,omitempty" jsonschema:"Also search hidden and ignored files"`
}

// listRipgrepArguments rejects a path that leads out of root.
func (s *searchArguments) listRipgrepArguments(root string) ([]string, error) {
	// A message can quote an ignore file, which may be a symlink to a file outside root.
	listed := []string{
		"--no-config", "--no-messages", "--line-number", "--with-filename", "--max-columns-preview",
		fmt.Sprint("--max-columns=", maxSearchLineBytes), fmt.Sprint("--context=", s.Context),
	}
	for flag, isSet := range map[string]bool{
		"--files": s.Pattern == "", "--files-with-matches": s.FilesOnly && s.Pattern != "",
		"--fixed-strings": s.FixedStrings, "--ignore-case": s.IgnoreCase, "-uu": s.Unrestricted,
	} {
		if isSet {
			listed = append(listed, flag)
		}
	}
	for _, glob := range s.Globs {
		listed = append(listed, "--glob="+glob)
	}
	listed = append(listed, "--")
	if s.Pattern != "" {
		listed = append(listed, s.Pattern)
	}
	for _, path := range s.Paths {
		if !filepath.IsLocal(path) {
			return nil, errcode.InvalidArgument.Errorf("path %q is absolute, or leads out of the workspace", path)
		}
		resolved, err := filepath.EvalSymlinks(filepath.Join(root, path))
		if err != nil {
			return nil, errcode.NotFound.Errorf("the workspace has no path %q", path)
		}
		if !mounttable.IsWithin(resolved, root) {
			return nil, errcode.InvalidArgument.Errorf("path %q leads out of the workspace by a symlink", path)
		}
		if info, err := os.Stat(resolved); err != nil || (!info.IsDir() && !info.Mode().IsRegular()) {
			return nil, errcode.InvalidArgument.Errorf("path %q is neither a regular file nor a directory", path)
		}
		if path = filepath.Clean(path); path == "-" {
			path = "./-"
		}
		listed = append(listed, path)
	}
	if strings.Contains(strings.Join(listed, ""), "\x00") {
		return nil, errcode.InvalidArgument.Errorf(`pattern or globs has a NUL; in pattern, write \x00`)
	}
	return listed, nil
}

// findMountRoot returns where this process sees the mount.
func (t *toolSet) findMountRoot(ctx context.Context) (string, error) {
	status, err := t.application.getClient().GetStatus(ctx, &tinev1.GetStatusRequest{Mount: t.mount, PageSize: 1})
	if err != nil {
		return "", err
	}
	id := status.GetMount().GetMountId()
	root, err := ripgrep.FindMountRoot(id[strings.LastIndexByte(id, ':')+1:]) // A gateway puts the host first.
	if err == nil && root == "" {
		err = errcode.Unsupported.Errorf("search needs the workspace's mount, which `tine mcp` does not see")
	}
	return root, err
}

func (t *toolSet) searchFiles(ctx context.Context, arguments searchArguments) ([]string, error) {
	program, err := ripgrep.FindProgram()
	if err != nil {
		return nil, errcode.Unsupported.Errorf("%s", err.Error())
	}
	root, err := t.findMountRoot(ctx)
	if err != nil {
		return nil, err
	}
	listed, err := arguments.listRipgrepArguments(root)
	if err != nil {
		return nil, err
	}
	var inherited []*os.File
	plan, planErr := newPlanner(program, root, t.application.socket).PlanSearch(ctx, listed)
	if planErr == nil {
		defer func() { _ = plan.IgnoreFile.Close() }()
		inherited = append(inherited, plan.IgnoreFile)
		listed = ripgrep.AddIgnoreFile(3, listed)
	}
	runCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	matches := &prefixWriter{maxBytes: int(t.maxBytes) - searchDescriptionBytes, onOverflow: cancel}
	messages := &prefixWriter{maxBytes: maxSearchErrorBytes, onOverflow: func() {}}
	command := exec.CommandContext(runCtx, program, listed...)
	command.Dir = root
	command.ExtraFiles = inherited
	command.Stdout = matches
	command.Stderr = messages
	err = command.Run()
	exit, hasExited := errors.AsType[*exec.ExitError](err)
	switch {
	case err == nil || matches.hasOverflowed:
	case !hasExited || !exit.Exited():
		return nil, errors.Join(fmt.Errorf("run %s: %w", program, err), ctx.Err())
	case exit.ExitCode() == ripgrepFailureStatus && len(messages.kept) > 0:
		return nil, errcode.InvalidArgument.Errorf("%s", messages.getText())
	}
	description := output.Object{
		{Name: "indexed", Value: planErr == nil}, {Name: "truncated", Value: matches.hasOverflowed},
	}
	if hasExited && exit.ExitCode() == ripgrepFailureStatus {
		description = append(description, output.Field{Name: "warning", Value: searchWarning})
	}
	blocks, err := encodeBlock(description, nil)
	if text := matches.getText(); text != "" { // Some models' APIs reject an empty block.
		blocks = append(blocks, text)
	}
	return blocks, err
}

// prefixWriter keeps the first maxBytes that are written to it.
type prefixWriter struct {
	maxBytes      int
	onOverflow    func()
	kept          []byte
	hasOverflowed bool
}

func (w *prefixWriter) Write(data []byte) (int, error) {
	count := min(len(data), w.maxBytes-len(w.kept))
	w.kept = append(w.kept, data[:count]...)
	if count < len(data) {
		w.hasOverflowed = true
		w.onOverflow()
	}
	return len(data), nil
}

// getText drops a line that was cut, unless it is the only one. A "?" replaces bytes that are not UTF-8.
func (w *prefixWriter) getText() string {
	kept := w.kept
	if end := bytes.LastIndexByte(kept, '\n'); w.hasOverflowed && end >= 0 {
		kept = kept[:end+1]
	}
	return strings.ToValidUTF8(string(kept), "?")
}
