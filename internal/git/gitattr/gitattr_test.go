package gitattr

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func newTestMatcher(t *testing.T, files snapshottest.Files) *Matcher {
	packs := &snapshottest.Packs{}
	reader := snapshot.NewReader(packs, snapshot.ReaderConfig{})
	result, err := snapshot.Build(t.Context(), reader, files.GetChange(),
		snapshot.BuildConfig{Packs: packs.GetWriterConfig()})
	require.NoError(t, err)
	return NewMatcher(reader, result.Root)
}

func TestAttributeFilesAreBoundedByTheirExpandedSize(t *testing.T) {
	t.Parallel()
	for line, isAccepted := range map[string]bool{
		"a\n": true,
		"assets/characters/hero/textures/body/diffuse_2048.png filter=lfs diff=lfs merge=lfs -text\n": true,
		"a b\n":                                 false,
		strings.Repeat("a/", 1000) + "a b\n":    false,
		strings.Repeat("[ab]", 500) + " b\n":    false,
		"a" + strings.Repeat(" b", 1000) + "\n": false,
		"[attr]a b\n":                           false,
	} {
		text := strings.Repeat(line, maxStackBytes/len(line))
		matcher := newTestMatcher(t, snapshottest.Files{FileName: snapshottest.NewFile(text)})
		_, err := matcher.FindConversion(t.Context(), "file")
		if isAccepted {
			require.NoError(t, err, line)
			require.LessOrEqual(t, len(matcher.stack[0].rules), maxParsedBytes/ruleOverhead)
		} else {
			require.ErrorIs(t, err, errcode.LimitExceeded, line)
		}
	}
}

func TestMatcherFreesTheFilesOfEarlierPaths(t *testing.T) {
	t.Parallel()
	matcher := newTestMatcher(t, snapshottest.Files{"a/b/" + FileName: snapshottest.NewFile("* ident\n")})
	conversion, err := matcher.FindConversion(t.Context(), "a/b/file")
	require.NoError(t, err)
	require.Equal(t, Set, conversion.Ident)
	_, err = matcher.FindConversion(t.Context(), "c/file")
	require.NoError(t, err)
	for _, file := range matcher.stack[:cap(matcher.stack)] {
		require.Empty(t, file.rules)
	}
}
