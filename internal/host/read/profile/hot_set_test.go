package profile

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

func TestAccessOfOneWorkspaceIsNotHot(t *testing.T) {
	set := newHotSet()
	read := sizedAccess{access: access{lowerfs.AccessRead, "file"}}
	missing := sizedAccess{access: access{lowerfs.AccessMissing, "secret-plan.txt"}}
	for range 10 {
		require.False(t, set.addMiss(read, 1, set.getThreshold(2), time.Now()))
		require.False(t, set.addMiss(missing, 1, set.getThreshold(1), time.Now()), "even on a single host")
	}
	require.True(t, set.addMiss(read, 2, set.getThreshold(2), time.Now()))
	require.True(t, set.addMiss(missing, 2, set.getThreshold(1), time.Now()))
}

func TestRareAccessNeverBecomesHot(t *testing.T) {
	set := newHotSet()
	for job := 1; job <= 10000; job++ {
		set.jobCount++
		for _, interval := range []int{hotShareDivisor / 2, 2 * hotShareDivisor} {
			if job%interval == 0 {
				miss := sizedAccess{access: access{lowerfs.AccessRead, fmt.Sprint(interval)}}
				set.addMiss(miss, uint64(job), set.getThreshold(600), time.Now())
			}
		}
	}
	require.Equal(t, []sizedAccess{{access: access{lowerfs.AccessRead, "8"}}}, set.listAccesses())
}

func TestFullHotSetDropsWhatWasMissedLongestAgo(t *testing.T) {
	const fittingCount = 6
	set := newHotSet()
	start := time.Now()
	var accesses []sizedAccess
	for _, read := range listReads("a", fittingCount+1) {
		accesses = append(accesses, sizedAccess{access: read, kibibytes: maxHotBytes >> 10 / fittingCount})
		set.addMiss(accesses[len(accesses)-1], 1, 1, start)
	}
	require.Equal(t, accesses[:fittingCount], set.listAccesses(), "a recent access stays")

	later := start.Add(minEvictionAge)
	set.addMiss(accesses[0], 2, 1, later)
	require.True(t, set.addMiss(accesses[fittingCount], 2, 1, later))
	require.Equal(t, append(accesses[:1:1], accesses[2:]...), set.listAccesses())
}

func TestHotSetIsBounded(t *testing.T) {
	set := newHotSet()
	for index := range 2 * maxCountedCount {
		miss := sizedAccess{access: access{lowerfs.AccessRead, fmt.Sprint(index, strings.Repeat("x", 20))}}
		set.addMiss(miss, 1, 1, time.Time{})
	}
	require.LessOrEqual(t, len(set.counts), maxCountedCount)
	require.Equal(t, set.listAccesses(), decodeHotSet(encodeHotSet(set.listAccesses())), "it fits into a hint")
}

func TestOnlyAReturningOwnerIsFrequent(t *testing.T) {
	var history ownerHistory
	shared := inode.Owner{UID: 1000, GID: 1000}
	for index := range uint32(10 * ownerHistoryLength) {
		history.add(inode.Owner{UID: index % 30})
		if index%3 == 0 {
			history.add(shared)
		}
	}
	require.Equal(t, []inode.Owner{shared}, history.listFrequent())
}

func FuzzDecodeHints(f *testing.F) {
	f.Add(encodeHotSet(addSizes(listReads("a", 3))))
	f.Add(activity{owners: make([]inode.Owner, maxOwnerCount+1)}.encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		_, _ = decodeHead(value)
		require.LessOrEqual(t, len(decodeActivity(hint.Entry{Value: value}).owners), maxOwnerCount)
		for _, next := range decodeHotSet(value) {
			require.True(t, next.isValid())
		}
	})
}
