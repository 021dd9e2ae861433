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
	linkPattern = regexp.MustCompile(`\((?:\.\./)?journal/bugs/([^)#]+)\.md`)
	rowPattern  = regexp.MustCompile(`(?m)^\|.*`)
)

func findBugIDs(pattern *regexp.Regexp, text string) (ids []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		ids = append(ids, match[1])
	}
	return ids
}

// readListedIDs returns the bugs to which the table of known issues in the file pageName links.
func readListedIDs(t *testing.T, project fs.FS, pageName string) []string {
	t.Helper()
	page, err := fs.ReadFile(project, pageName)
	require.NoError(t, err)
	_, section, hasSection := strings.Cut(string(page), "\n## Known issues\n")
	require.True(t, hasSection, "%s has no section of known issues", pageName)
	section, _, _ = strings.Cut(section, "\n## ")
	return findBugIDs(linkPattern, strings.Join(rowPattern.FindAllString(section, -1), "\n"))
}

func TestKnownIssuesMatchTheMarkedTests(t *testing.T) {
	project := os.DirFS("../../..")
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
	listedIDs := slices.Concat(readListedIDs(t, project, "README.md"), readListedIDs(t, project, "docs/guarantees.md"))

	slices.Sort(markedIDs)
	require.ElementsMatch(t, slices.Compact(slices.Clone(markedIDs)), listedIDs)
	for _, id := range markedIDs {
		require.FileExists(t, "../../../journal/bugs/"+id+".md")
	}
}
