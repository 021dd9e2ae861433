package ripgrep

import (
	"bytes"
	"context"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// programVariable names ripgrep's executable.
	programVariable = "TINE_RIPGREP"
	// The releases between these are those whose reading of flags, patterns and ignore files has been compared.
	minMajorVersion = 13
	maxMajorVersion = 15
	maxScriptBytes  = 64 << 10
)

// FindProgram returns the absolute path of ripgrep.
func FindProgram() (string, error) {
	if path := os.Getenv(programVariable); path != "" {
		if !filepath.IsAbs(path) || !isRipgrep(path) {
			return "", errcode.NotFound.Errorf("%s is %q: expected the absolute path of ripgrep", programVariable, path)
		}
		return path, nil
	}
	for _, directory := range filepath.SplitList(os.Getenv("PATH")) {
		if path := filepath.Join(directory, "rg"); filepath.IsAbs(path) && isRipgrep(path) {
			return path, nil
		}
	}
	return "", errcode.NotFound.Errorf("PATH has no rg but Tine's: install ripgrep, or set %s", programVariable)
}

// isRipgrep rejects any build of this program, and a script that names it, since either would run itself without end.
func isRipgrep(path string) bool {
	if _, err := exec.LookPath(path); err != nil {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	if executable, err := elf.NewFile(file); err == nil {
		return executable.Section(".go.buildinfo") == nil
	}
	script, err := io.ReadAll(io.LimitReader(file, maxScriptBytes))
	return err == nil && !bytes.Contains(script, []byte("tine rg"))
}

// checkVersion fails unless a search with v can be pruned in the release of program.
func checkVersion(ctx context.Context, program string, v *invocation) error {
	printed, err := exec.CommandContext(ctx, program, "--no-config", "-V").Output()
	if err != nil {
		return fmt.Errorf("read the version of %s: %w", program, err)
	}
	var major int
	if _, err := fmt.Sscanf(string(printed), "ripgrep %d.", &major); err != nil ||
		major < minMajorVersion || major > maxMajorVersion {
		return fmt.Errorf("%s is %.40q: expected ripgrep %d to %d", program, printed, minMajorVersion, maxMajorVersion)
	}
	if v.hasAny("json") && (major >= 15 || v.hasAny("quiet")) {
		return errors.New("the summary of --json may count the files without a match")
	}
	return nil
}
