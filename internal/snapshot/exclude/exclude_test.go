package exclude_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

// createTree returns a repository's directory, and for each path in it whether that is a directory.
func createTree(t *testing.T) (string, map[string]bool) {
	root := t.TempDir()
	paths := map[string]bool{}
	require.NoError(t, exec.Command("git", "init", "-q", root).Run())
	var addDirectory func(prefix string, depth int)
	addDirectory = func(prefix string, depth int) {
		for _, name := range []string{
			"b", "ba", "a.o", "A1", "é", "\xff", "a ", "#a", "!a", "*", "[", "]", "-", `\`, "a\nb",
		} {
			paths[prefix+name] = false
			require.NoError(t, os.WriteFile(filepath.Join(root, prefix, name), nil, 0o644))
		}
		for _, name := range []string{"a", "ab"}[:min(depth, 2)] {
			paths[prefix+name] = true
			require.NoError(t, os.Mkdir(filepath.Join(root, prefix, name), 0o755))
			addDirectory(prefix+name+"/", depth-1)
		}
	}
	addDirectory("", 3)
	return root, paths
}

func compareWithGit(t *testing.T, root string, paths map[string]bool, patterns []string) {
	matcher, err := exclude.Compile(patterns)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(
		filepath.Join(root, ".gitignore"), []byte(strings.Join(patterns, "\n")+"\n"), 0o644,
	))
	var input strings.Builder
	for path := range paths {
		input.WriteString("./" + path + "\x00")
	}
	command := exec.Command("git", "-C", root, "-c", "core.excludesFile=", "check-ignore", "--stdin", "-z")
	command.Stdin = strings.NewReader(input.String())
	output, err := command.Output()
	var exit *exec.ExitError
	require.True(t, err == nil || errors.As(err, &exit) && exit.ExitCode() == 1, "git check-ignore: %v", err)
	ignored := strings.Split(string(output), "\x00")
	for path, isDirectory := range paths {
		require.Equal(
			t, slices.Contains(ignored, "./"+path), matcher.IsOmitted(path, isDirectory), "patterns %q, path %q",
			patterns, path,
		)
	}
}

func TestLinesOfAWindowsFileAgreeWithGit(t *testing.T) {
	root, paths := createTree(t)
	compareWithGit(t, root, paths, []string{"\uFEFF*.o\r", "\r", "# comment\r", "ab/ \r", "!/a.o\r"})
}

func TestMatchAgreesWithGit(t *testing.T) {
	root, paths := createTree(t)
	for _, patterns := range []string{
		"a", "a/", "/a", "b/", "a/b", "*.o", "**/b", "a/**", "a/**/", "a/**/b", "**", "/**", "*/", "/*\n!/a", "a\n!a/b",
		"a/*\n!a/b", "?", "??", `a\ `, "b  ", `\#a`, "#a", `\!a`, `\*`, `\\`, "[]]", "[!a]", "[^a-b]", "[a-]", "[b-a]",
		"[[:upper:]][[:digit:]]", "[[:punct:]]", "a[[:space:]]b", "[[:a]", "[a/]", "*\n!*/\n!*.o", "",
	} {
		compareWithGit(t, root, paths, strings.Split(patterns, "\n"))
	}
}

func TestRandomPatternsAgreeWithGit(t *testing.T) {
	root, paths := createTree(t)
	pieces := []string{
		"a", "a", "b", "/", "/", "*", "*", "**", "?", "[", "]", "!", "-", `\`, " ", ".o", "[:alpha:]", "é",
	}
	// Some git releases let "a**/b" cross directories, against their documentation.
	releaseDependent := regexp.MustCompile(`[^/*]\*\*`)
	random := rand.New(rand.NewPCG(1, 2))
	for range 400 {
		var patterns []string
		for count := 1 + random.IntN(3); len(patterns) < count; {
			pattern := ""
			for range 1 + random.IntN(5) {
				pattern += pieces[random.IntN(len(pieces))]
			}
			if _, err := exclude.Compile([]string{pattern}); err == nil && !releaseDependent.MatchString(pattern) {
				patterns = append(patterns, pattern)
			}
		}
		compareWithGit(t, root, paths, patterns)
	}
}

func TestCompileRejectsInvalidPatterns(t *testing.T) {
	for pattern, expected := range map[string]string{
		"[a": `no "]"`, `a\`: "backslash", "[[:word:]]": "[:word:]", "a\nb": "line break", "./build": `"/name"`,
		"a//b": "empty", "!": "empty", "/": "empty", strings.Repeat("a", exclude.MaxPatternLength+1): "the limit is",
	} {
		_, err := exclude.Compile([]string{pattern})
		require.ErrorIs(t, err, errcode.InvalidArgument, pattern)
		require.ErrorContains(t, err, expected)
	}
	_, err := exclude.Compile(make([]string, exclude.MaxPatternCount+1))
	require.ErrorContains(t, err, "the limit is")
}

func TestManyStarsDoNotBacktrackExponentially(t *testing.T) {
	matcher, err := exclude.Compile([]string{strings.Repeat("*a", 100) + "b", strings.Repeat("**/a/", 100) + "b"})
	require.NoError(t, err)
	require.False(t, matcher.IsOmitted(strings.Repeat("a/", 300)+strings.Repeat("a", 255), false))
}

func FuzzMatch(f *testing.F) {
	f.Add("a/**/[!b-d[:digit:]]?*", "a/b/xy")
	f.Fuzz(func(t *testing.T, pattern, path string) {
		if matcher, err := exclude.Compile([]string{pattern}); err == nil && matcher.IsOmitted(path, false) {
			require.True(t, matcher.IsOmitted(path+"/child", false))
		}
	})
}
