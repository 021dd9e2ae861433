package workload

import (
	"math/rand/v2"
	"strings"

	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

// FileSet is a list of files, grouped by package. The groups are shared and must not be modified.
type FileSet [][]File

// Measure returns the number of files and their total size.
func (s FileSet) Measure() (fileCount int, byteCount int64) {
	for _, files := range s {
		for _, file := range files {
			fileCount++
			byteCount += max(file.Size, 0)
		}
	}
	return fileCount, byteCount
}

func compareFiles(a, b File) int { return strings.Compare(a.Path, b.Path) }

// Selector draws the working sets of jobs: whole packages by Zipf popularity, of which the last is cut to size.
type Selector struct {
	corpus     *Corpus
	seed       uint64
	fileCount  int
	popularity *measure.Zipf
}

// NewSelector returns a Selector of working sets of fileCount files, or of the whole corpus if that is smaller.
func (c *Corpus) NewSelector(seed uint64, fileCount int, exponent float64) *Selector {
	return &Selector{c, seed, fileCount, measure.NewZipf(seed, len(c.packages), exponent)}
}

// selection is the first fileCount files of a package.
type selection struct{ packageIndex, fileCount int }

func (s *Selector) selectPackages(jobIndex int) []selection {
	random := rand.New(rand.NewPCG(s.seed+1, uint64(jobIndex)))
	packageCount := len(s.corpus.packages)
	var selections []selection
	for remaining, isSelected := s.fileCount, map[int]bool{}; remaining > 0 && len(selections) < packageCount; {
		index := s.popularity.DrawIndex(random.Uint64())
		// The uniform draws bound the time to find the last packages when a set covers most of the corpus.
		for attempt := 0; isSelected[index]; attempt++ {
			index = s.popularity.DrawIndex(random.Uint64())
			if attempt > 100 {
				index = random.IntN(packageCount)
			}
		}
		count := min(remaining, s.corpus.packages[index].countFiles())
		isSelected[index] = true
		selections = append(selections, selection{index, count})
		remaining -= count
	}
	return selections
}

// DrawWorkingSet returns the files of one job, which are a function of the seed and jobIndex.
// It computes their expected hashes, so call it before the timed part of a run.
func (s *Selector) DrawWorkingSet(jobIndex int) FileSet {
	return s.listSelections(s.selectPackages(jobIndex))
}

// DrawUnion returns the files that any of the first jobCount jobs reads.
func (s *Selector) DrawUnion(jobCount int) FileSet {
	fileCounts := map[int]int{}
	for jobIndex := range jobCount {
		for _, selected := range s.selectPackages(jobIndex) {
			fileCounts[selected.packageIndex] = max(fileCounts[selected.packageIndex], selected.fileCount)
		}
	}
	var selections []selection
	for index, count := range fileCounts {
		selections = append(selections, selection{index, count})
	}
	return s.listSelections(selections)
}

func (s *Selector) listSelections(selections []selection) FileSet {
	files := make(FileSet, len(selections))
	runParallel(len(files), func(index int) {
		files[index] = s.corpus.packages[selections[index].packageIndex].listFiles()[:selections[index].fileCount]
	})
	return files
}
