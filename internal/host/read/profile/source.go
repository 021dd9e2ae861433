package profile

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/host/read/residency"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

// forkHalfLife is the time after which a fork counts half for the rank of its trunk.
const forkHalfLife = 24 * time.Hour

// GetSourceName returns the Job.SourceName of a mount that starts at checkpoint.
func GetSourceName(checkpoint *controlv1.Checkpoint) string {
	name, _, _ := strings.Cut(checkpoint.GetForkedFrom(), "@")
	return cmp.Or(name, checkpoint.GetWorkspace())
}

// getTrunkName returns j.SourceName, or for a detached import the name of its trunk.
func (j *Job) getTrunkName() string {
	trunk, _ := naming.ParseDerivedName(j.SourceName)
	return cmp.Or(trunk, j.SourceName)
}

// getSource returns the workspace for which the job's accesses count, which is the one that wrote its snapshot.
//
// Each pull request is a detached import with a workspace of its own, and would learn nothing from the others. It
// counts for the workspace that wrote most of its directories, which is the trunk.
func (j *Job) getSource() uint64 {
	source := residency.GetWorkspace(j.Root)
	if j.Root.Layout == nil || j.getTrunkName() == j.SourceName {
		return source
	}
	byteCounts := map[uint64]int64{}
	trunk := source
	for _, extent := range slices.Concat(j.Root.Layout.Trees, j.Root.Layout.Data) {
		if writer := extent.Pack.Workspace; writer != source {
			byteCounts[writer] += int64(extent.Length)
			if byteCounts[writer] > byteCounts[trunk] {
				trunk = writer
			}
		}
	}
	return trunk
}

// forkCount counts forks, each of which decays with forkHalfLife. The zero value has none.
type forkCount struct {
	count     float64
	countedAt time.Time
}

func (c forkCount) get() float64 {
	return c.count * math.Exp2(-max(time.Since(c.countedAt).Seconds(), 0)/forkHalfLife.Seconds())
}

func (c *forkCount) add(count float64) { *c = forkCount{c.get() + count, time.Now()} }
