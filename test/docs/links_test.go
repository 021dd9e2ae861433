// Package docs_test checks the project's Markdown files.
package docs_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

// pagePatterns leaves out build outputs and installed tools, which other tests change meanwhile.
var pagePatterns = []string{"*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/*/*.md", "spec/*.md"}

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// readPages returns the text outside code blocks of each Markdown file, by path.
func readPages(t *testing.T, project fs.FS) map[string]string {
	t.Helper()
	pages := map[string]string{}
	for _, pattern := range pagePatterns {
		names, err := fs.Glob(project, pattern)
		require.NoError(t, err)
		for _, name := range names {
			text, err := fs.ReadFile(project, name)
			require.NoError(t, err)
			pages[name] = codeBlockPattern.ReplaceAllString(string(text), "")
		}
	}
	return pages
}

// hasAnchor reports whether page has a heading from which GitHub derives anchor.
func hasAnchor(page, anchor string) bool {
	for _, match := range headingPattern.FindAllStringSubmatch(page, -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		if strings.ReplaceAll(words, " ", "-") == anchor {
			return true
		}
	}
	return false
}

// findBrokenLinks returns "PAGE: LINK" for each relative link whose file or anchor does not exist.
func findBrokenLinks(t *testing.T, project fs.FS) (brokenLinks []string) {
	t.Helper()
	pages := readPages(t, project)
	for name, text := range pages {
		for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(text, ""), -1) {
			link := match[1]
			if strings.Contains(link, "://") {
				continue
			}
			file, anchor, _ := strings.Cut(link, "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			_, err := fs.Stat(project, target)
			if err != nil || anchor != "" && !hasAnchor(pages[target], anchor) {
				brokenLinks = append(brokenLinks, fmt.Sprintf("%s: %s", name, link))
			}
		}
	}
	return brokenLinks
}

func TestRelativeLinksResolve(t *testing.T) {
	t.Parallel()
	brokenLinks := findBrokenLinks(t, os.DirFS("../.."))
	if len(brokenLinks) > 0 {
		t.Fatalf("links to a missing file or heading:\n%s", strings.Join(brokenLinks, "\n"))
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	t.Parallel()
	project := fstest.MapFS{
		"README.md": {Data: []byte("[a](docs/a.md#the-run-command) [b](docs/b.md) [c](docs/a.md#comment) `[d](e)`")},
		"docs/a.md": {Data: []byte("## The `run` command\n```sh\n# comment\n```\n[a](../README.md) [b](#missing)")},
	}
	expected := []string{"README.md: docs/b.md", "README.md: docs/a.md#comment", "docs/a.md: #missing"}
	require.ElementsMatch(t, expected, findBrokenLinks(t, project))
}
