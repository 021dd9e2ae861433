package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/nuvola-labs/tine/test/fault/validate"
)

// saveArtifacts copies a run's histories and logs out of its tmpfs, and returns their directory.
func saveArtifacts(config *Config, directory string, report *validate.Report) (string, error) {
	savedPath, err := os.MkdirTemp(config.OutputDirectory, fmt.Sprintf("tine-fault-seed%d-", config.Seed))
	if err != nil {
		return "", err
	}
	for _, pattern := range []string{"*.jsonl", "*.log", "cluster/nodes/*/log"} {
		paths, _ := filepath.Glob(filepath.Join(directory, pattern)) // The patterns are valid.
		for _, path := range paths {
			name := strings.ReplaceAll(strings.TrimPrefix(strings.TrimPrefix(path, directory+"/"), "cluster/nodes/"), "/", ".")
			content, readErr := os.ReadFile(path)
			err = errors.Join(err, readErr, os.WriteFile(filepath.Join(savedPath, name), content, 0o644))
		}
	}
	if report != nil {
		var text bytes.Buffer
		report.Print(&text)
		err = errors.Join(err, os.WriteFile(filepath.Join(savedPath, "report.txt"), text.Bytes(), 0o644))
	}
	return savedPath, err
}
