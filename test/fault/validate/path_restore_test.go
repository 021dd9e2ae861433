package validate

import (
	"testing"

	"github.com/nuvola-labs/tine/test/fault/history"
)

// restorePaths replaces the checkpoint by a restore of paths from a ref in which file a has the content "source".
func (s script) restorePaths(content string, paths ...string) {
	s.restoreFirstCheckpoint(content)
	s["save"].Paths = paths
	s["save"].Ref = "other@1"
	s["leftovers"].Kind = history.ReadBack
	s["leftovers"].Ref = "other@1"
	s["leftovers"].Result.Files = history.Files{"a": "source"}
}

func TestCheckOfPathRestores(t *testing.T) {
	runScripts(t, map[string]scriptTest{
		"chosen path is restored":     {func(s script) { s.restorePaths("source", "a") }, nil},
		"chosen path is not restored": {func(s script) { s.restorePaths("old", "a") }, []Rule{Content}},
		"other path stays":            {func(s script) { s.restorePaths("old", "b") }, nil},
		"other path is restored":      {func(s script) { s.restorePaths("source", "b") }, []Rule{Content}},
	})
}
