package userstate

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// testPrefix keeps the files of changeNamedFiles apart from those of the simulation.
const testPrefix = "file"

// changeNamedFiles writes content to each of names in directory, or removes it if it starts with "!".
// "OLD>NEW" renames a file.
func changeNamedFiles(t *testing.T, directory, names, content string) {
	require.NoError(t, os.MkdirAll(directory, 0o755))
	for name := range strings.FieldsSeq(names) {
		if removed, isRemoval := strings.CutPrefix(name, "!"); isRemoval {
			require.NoError(t, os.Remove(filepath.Join(directory, testPrefix+removed)))
		} else if oldName, newName, isRename := strings.Cut(name, ">"); isRename {
			prefix := filepath.Join(directory, testPrefix)
			require.NoError(t, os.Rename(prefix+oldName, prefix+newName))
		} else {
			require.NoError(t, os.WriteFile(filepath.Join(directory, testPrefix+name), []byte(content), 0o644))
		}
	}
}

func TestCompanionsOfAConflictingFileDoNotReachTheirPaths(t *testing.T) {
	t.Parallel()
	// In expected, "@" stands for testSuffix. Each name has the party whose content it ends with.
	// A case with isRootOnly makes a subdirectory conflict as a whole.
	for name, test := range map[string]struct {
		initial, job, host, expected, discarded string
		isRootOnly                              bool
	}{
		"new journal": {
			initial: "a.db", job: "a.db a.db-wal a.dbx.1 b.db", host: "a.db",
			expected: "a.db=host a.db@=job a.db@-wal=job a.dbx.1=job b.db=job",
		},
		"conflicting journal": {
			initial: "a", job: "a a-log", host: "a-log", expected: "a=initial a-log=host a@=job a@-log=job",
			isRootOnly: true,
		},
		"journal of the host only": {initial: "a", job: "a", host: "a-wal", expected: "a=initial a-wal=host a@=job"},
		"removed companion": {
			initial: "a a.idx", job: "a !a.idx", host: "a", expected: "a=host a.idx=initial a@=job", discarded: "a.idx",
			isRootOnly: true,
		},
		"removed file with a journal": {
			initial: "a", job: "!a", host: "a.wal", expected: "a=initial a.wal=host", discarded: "a",
		},
		"removed by the host": {initial: "a", job: "a a-wal", host: "!a", expected: "a@=job a@-wal=job"},
		"renamed by the host": {initial: "a", job: "a a-wal", host: "a>b", expected: "a@=job a@-wal=job b=initial"},
		"renamed by the job":  {initial: "b", job: "b>a a-wal", host: "c", expected: "a=initial a-wal=job c=host"},
		"rotated by the job":  {initial: "a.1", job: "a.1>a a.1", host: "c", expected: "a=initial a.1=job c=host"},
		"other extension": {
			initial: "a.dat a.dir", job: "a.dat a.dir a.1", host: "a.dir",
			expected: "a.1=job a.dat=initial a.dat@=job a.dir=host a.dir@=job", isRootOnly: true,
		},
		"no conflict": {initial: "a", job: "a a-wal", host: "a.log", expected: "a=job a-wal=job a.log=host"},
	} {
		for _, directory := range []string{"tmp", "tmp/data"} {
			if test.isRootOnly && directory != "tmp" {
				continue
			}
			t.Run(name+" in "+directory, func(t *testing.T) {
				t.Parallel()
				root := t.TempDir()
				s := &simulation{
					t: t, random: rand.New(rand.NewPCG(1, 0)),
					host: root + "/host", upper: root + "/upper", job: root + "/job",
				}
				host := filepath.Join(s.host, directory)
				changeNamedFiles(t, host, test.initial, "initial")
				writeBack := s.startJob()
				changeNamedFiles(t, filepath.Join(s.job, directory), test.job, "job")
				changeNamedFiles(t, host, test.host, "host")
				outcome, err := writeBack.Apply(s.plan.Private, s.views)
				require.NoError(t, err)
				var actual, conflicts, discarded []string
				for path, content := range s.readFiles(s.host) {
					if name, isOwn := strings.CutPrefix(path, directory+"/"+testPrefix); isOwn {
						actual = append(actual, strings.ReplaceAll(name, testSuffix, "@")+"="+content)
						if strings.Contains(name, testSuffix) {
							conflicts = append(conflicts, filepath.Join(s.host, path))
						}
					}
				}
				for name := range strings.FieldsSeq(test.discarded) {
					discarded = append(discarded, filepath.Join(host, testPrefix+name))
				}
				require.ElementsMatch(t, strings.Fields(test.expected), actual)
				require.ElementsMatch(t, conflicts, outcome.ConflictPaths)
				require.Equal(t, discarded, outcome.DiscardedPaths)
			})
		}
	}
}
