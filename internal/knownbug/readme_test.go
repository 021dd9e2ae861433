package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	markPattern = regexp.MustCompile(`knownbug\.ExpectFailure\(\s*\w+,\s*"([^"]+)"`)
	linkPattern = regexp.MustCompile(`\(journal/([^)#]+)\.md`)
	rowPattern  = regexp.MustCompile(`(?m)^\|.*`)
)

func findBugIDs(pattern *regexp.Regexp, text string) (ids []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		ids = append(ids, match[1])
	}
	return ids
}

func TestKnownIssuesMatchTheMarkedTests(t *testing.T) {
	project := os.DirFS("../..")
	var markedIDs []string
	require.NoError(t, fs.WalkDir(project, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != "." && strings.HasPrefix(path, ".") {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(project, path)
		markedIDs = append(markedIDs, findBugIDs(markPattern, string(source))...)
		return err
	}))
	readme, err := fs.ReadFile(project, "README.md")
	require.NoError(t, err)
	_, section, hasSection := strings.Cut(string(readme), "\n## Known issues\n")
	require.True(t, hasSection)
	section, _, _ = strings.Cut(section, "\n## ")
	table := strings.Join(rowPattern.FindAllString(section, -1), "\n")

	slices.Sort(markedIDs)
	require.ElementsMatch(t, slices.Compact(slices.Clone(markedIDs)), findBugIDs(linkPattern, table))
	for _, id := range markedIDs {
		require.FileExists(t, "../../journal/"+id+".md")
	}
}
