package packlog

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

const segmentCount = MinSizeBytes / minSegmentBytes

// memoryDevice loses some of its unsynced pages in losePower, and fails its operation of number failingCount.
type memoryDevice struct {
	// growthBytes is the result of MeasureGrowthBytes.
	growthBytes int64

	mutex                        sync.Mutex
	content                      []byte
	overwrittenPages             map[int64][]byte
	operationCount, failingCount int
}

func newMemoryDevice() *memoryDevice {
	return &memoryDevice{content: make([]byte, pageBytes+MinSizeBytes), overwrittenPages: map[int64][]byte{}}
}

func (d *memoryDevice) countOperation() error {
	d.operationCount++
	if d.operationCount == d.failingCount {
		return errors.New("injected I/O error")
	}
	return nil
}

func (d *memoryDevice) ReadAt(buffer []byte, offset int64) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return copy(buffer, d.content[offset:]), nil
}

func (d *memoryDevice) WriteAt(data []byte, offset int64) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for page := offset; page < offset+int64(len(data)); page += pageBytes {
		if d.overwrittenPages[page] == nil {
			d.overwrittenPages[page] = slices.Clone(d.content[page : page+pageBytes])
		}
	}
	return copy(d.content[offset:], data), d.countOperation()
}

func (d *memoryDevice) SyncData() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	err := d.countOperation()
	if err == nil {
		clear(d.overwrittenPages)
	}
	return err
}

func (d *memoryDevice) Grow(int64, int64) error { return errcode.NoSpace }

func (d *memoryDevice) MeasureGrowthBytes() int64 { return d.growthBytes }

func (d *memoryDevice) Close() error { return nil }

func (d *memoryDevice) losePower(seed uint64) {
	for offset, page := range d.overwrittenPages {
		if rand.NewPCG(seed, uint64(offset)).Uint64()%2 == 0 {
			copy(d.content[offset:], page)
		}
	}
	clear(d.overwrittenPages)
}

var testSuperblock = newSuperblock("c", minSegmentBytes)

func openDevice(t testing.TB, d device, reportFailure func(error)) *Log {
	l := newLog(d, testSuperblock, reportFailure)
	require.NoError(t, l.scanSegments(segmentCount))
	go l.runWriter()
	return l
}

var randomBytes = storetest.GenerateData(1, PartBytes+MaxPackBytes)

// getContent derives a pack from its id, whose Attempt is its size.
func getContent(id pack.ID) []byte { return randomBytes[id.Nonce%PartBytes:][:id.Attempt] }

func newID(number, size int) pack.ID { return pack.ID{Attempt: uint64(size), Nonce: uint64(number)} }

func requireContent(t testing.TB, l *Log, ids []pack.ID) {
	for _, id := range ids {
		data, err := l.Read(id)
		require.NoError(t, err)
		require.True(t, slices.Equal(getContent(id), data), "content of %s", id)
	}
}

func TestAcknowledgedPacksSurviveCompactionAndPowerLoss(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	d := newMemoryDevice()
	var live []pack.ID
	for round := range 6 {
		l := openDevice(t, d, nil)
		requireContent(t, l, l.List())
		requireContent(t, l, live)
		for _, id := range l.List() {
			if !slices.Contains(live, id) {
				l.Drop(id)
			}
		}
		for step := range 40 {
			var appends sync.WaitGroup
			for index := range 4 {
				id := newID(round*1000+step*4+index, 1+random.IntN(PartBytes/2))
				live = append(live, id)
				appends.Go(func() { assert.NoError(t, l.Append(t.Context(), id, getContent(id))) })
			}
			for l.GetUsage().UsedBytes > MinSizeBytes/2 {
				index := random.IntN(len(live) - 4)
				l.Drop(live[index])
				live = slices.Delete(live, index, index+1)
			}
			appends.Wait()
		}
		require.ElementsMatch(t, live, l.List())
		require.NoError(t, l.Close())
		d.losePower(uint64(round))
	}
}

func TestEachFailedWriteOrSyncEndsTheAppendsAndLosesNothing(t *testing.T) {
	for failingCount := 1; failingCount <= 10; failingCount++ {
		d := newMemoryDevice()
		d.failingCount = failingCount
		var failureCount int
		l := openDevice(t, d, func(error) { failureCount++ })
		var acknowledged []pack.ID
		for number := range 6 {
			id := newID(number, PartBytes)
			if l.Append(t.Context(), id, getContent(id)) == nil {
				acknowledged = append(acknowledged, id)
			}
		}
		require.Len(t, acknowledged, (failingCount-1)/2)
		require.ElementsMatch(t, acknowledged, l.List())
		require.NoError(t, l.Close())
		require.Equal(t, 1, failureCount)
		d.losePower(1)
		l = openDevice(t, d, nil)
		requireContent(t, l, append(l.List(), acknowledged...))
		require.NoError(t, l.Close())
	}
}

func TestFullLogRejectsUntilPacksAreDropped(t *testing.T) {
	l := openDevice(t, newMemoryDevice(), nil)
	defer func() { _ = l.Close() }()
	var err error
	for number := 0; err == nil; number++ {
		id := newID(number, 47_000)
		err = l.Append(t.Context(), id, getContent(id))
	}
	require.ErrorIs(t, err, errcode.NoSpace)
	require.Greater(t, l.GetUsage().UsedBytes, int64(MinSizeBytes*85/100))
	for _, id := range l.List() {
		if id.Nonce%2 == 0 {
			l.Drop(id)
		}
	}
	for number := range 100 {
		id := newID(number, 48_000)
		require.NoError(t, l.Append(t.Context(), id, getContent(id)))
	}
	requireContent(t, l, l.List())
}

func TestCorruptRecordIsDroppedAndItsNeighborsStay(t *testing.T) {
	d := newMemoryDevice()
	l := openDevice(t, d, nil)
	ids := []pack.ID{newID(1, 100), newID(2, 100)}
	for _, id := range ids {
		require.NoError(t, l.Append(t.Context(), id, getContent(id)))
	}
	require.ErrorIs(t, l.Append(t.Context(), ids[0], []byte("other")), errcode.AlreadyExists)
	d.content[pageBytes+headerBytes] ^= 1
	_, err := l.Read(ids[0])
	require.ErrorIs(t, err, errcode.Corrupt)
	require.False(t, l.Has(ids[0]))
	require.NoError(t, l.Close())
	l = openDevice(t, d, nil)
	defer func() { _ = l.Close() }()
	require.Equal(t, ids[1:], l.List())
}

func TestFileKeepsItsPacksWhenItsSizeChanges(t *testing.T) {
	config := Config{Path: filepath.Join(t.TempDir(), "staging", "packs"), ClusterID: "c"}
	var ids []pack.ID
	for number, sizeBytes := range []int64{MinSizeBytes, 2 * MinSizeBytes, MinSizeBytes} {
		config.SizeBytes = sizeBytes
		l, err := Open(config)
		require.NoError(t, err)
		require.Equal(t, sizeBytes, l.GetUsage().CapacityBytes)
		ids = append(ids, newID(number, 5000))
		require.NoError(t, l.Append(t.Context(), ids[number], getContent(ids[number])))
		requireContent(t, l, ids)
		require.NoError(t, l.Close())
	}

	_, err := Open(Config{Path: config.Path, ClusterID: "other", SizeBytes: MinSizeBytes})
	require.ErrorIs(t, err, errcode.FailedPrecondition)
	require.NoError(t, os.WriteFile(config.Path, []byte(magic+"\x02"), 0o600))
	_, err = Open(config)
	require.ErrorIs(t, err, errcode.Unsupported)
	require.NoError(t, os.WriteFile(config.Path, []byte(magic+"\x01 corrupt"), 0o600))
	l, err := Open(config)
	require.NoError(t, err)
	require.Empty(t, l.List())
	require.NoError(t, l.Close())
}

func TestLargePackExistsOnlyWithAllOfItsParts(t *testing.T) {
	d := newMemoryDevice()
	l := openDevice(t, d, nil)
	id := newID(1, MaxPackBytes-5)
	data := getContent(id)
	require.NoError(t, l.AppendPart(t.Context(), id, len(data), PartBytes, data[PartBytes:2*PartBytes]))
	require.ErrorIs(t, l.AppendPart(t.Context(), id, len(data), PartBytes, data[:PartBytes]), errcode.AlreadyExists)
	require.ErrorIs(t, l.AppendPart(t.Context(), id, len(data), 0, data[:1]), errcode.InvalidArgument)
	require.False(t, l.Has(id))
	_, err := l.Read(id)
	require.ErrorIs(t, err, errcode.NotFound)
	require.Equal(t, []pack.ID{id}, l.List(), "an abandoned part must be dropped too")

	require.NoError(t, l.Append(t.Context(), id, data))
	require.NoError(t, l.Close())
	d.losePower(1)
	l = openDevice(t, d, nil)
	defer func() { _ = l.Close() }()
	requireContent(t, l, []pack.ID{id})
	for _, offset := range []int{0, PartBytes - 7, len(data) - 50, len(data) + 1} {
		part, size, err := l.ReadRange(pack.Extent{Pack: id, Offset: uint32(offset), Length: 100}, false)
		require.NoError(t, err)
		require.Len(t, data, size)
		require.Equal(t, data[min(offset, size):min(offset+100, size)], part)
	}
	require.Equal(t, l.GetUsage().UsedBytes, l.GetUsage().LargeBytes)
	l.Drop(id)
	require.Equal(t, Usage{CapacityBytes: MinSizeBytes}, l.GetUsage())
}

func TestReleasedPackIsReadableUntilItsSpaceIsNeeded(t *testing.T) {
	l := openDevice(t, newMemoryDevice(), nil)
	defer func() { _ = l.Close() }()
	isReadable := func(number int) bool {
		id := newID(number, PartBytes/2)
		data, _, err := l.ReadRange(pack.Extent{Pack: id, Length: PartBytes}, true)
		require.True(t, errors.Is(err, errcode.NotFound) || slices.Equal(getContent(id), data))
		return err == nil
	}
	const releasedCount, packsPerSegment = 100, minSegmentBytes/(PartBytes/2) - 1
	appendPack := func(number int) error {
		id := newID(number, PartBytes/2)
		return l.Append(t.Context(), id, getContent(id))
	}
	for number := range releasedCount {
		require.NoError(t, appendPack(number))
		l.Release(newID(number, PartBytes/2))
	}
	require.Empty(t, l.List())
	require.False(t, isReadable(0))
	_, err := l.Read(newID(releasedCount-1, PartBytes/2))
	require.ErrorIs(t, err, errcode.NotFound)

	number := releasedCount
	for ; l.GetUsage().UsedBytes < MinSizeBytes/2; number++ {
		require.NoError(t, appendPack(number))
	}
	for age := 1; age <= packsPerSegment; age++ {
		require.True(t, isReadable(releasedCount-age), "age %d", age)
	}
	for appendPack(number) == nil {
		number++
	}
	require.Greater(t, l.GetUsage().UsedBytes, int64(MinSizeBytes*70/100))
}

func TestFileGrowsOnlyWhileItsPacksNeedTheSpace(t *testing.T) {
	d := &growingDevice{newMemoryDevice()}
	l := newLog(d, testSuperblock, nil)
	require.NoError(t, l.scanSegments(segmentCount))
	l.maxSegmentCount = 2 * segmentCount
	go l.runWriter()
	for number := range 100 {
		id := newID(number, PartBytes)
		require.NoError(t, l.Append(t.Context(), id, getContent(id)))
		l.Drop(id)
	}
	require.Len(t, l.segments, segmentCount)
	var err error
	for number := 0; err == nil; number++ {
		id := newID(number, 500_000)
		err = l.Append(t.Context(), id, getContent(id))
	}
	require.ErrorIs(t, err, errcode.NoSpace)
	require.Greater(t, l.GetUsage().UsedBytes, int64(2*MinSizeBytes*85/100))
	requireContent(t, l, l.List())
	require.NoError(t, l.Close())
	require.Len(t, l.segments, 2*segmentCount)
}

func TestCapacityCountsOnlyTheGrowthThatTheDiskAllows(t *testing.T) {
	d := newMemoryDevice()
	l := newLog(d, testSuperblock, nil)
	require.NoError(t, l.scanSegments(segmentCount))
	l.maxSegmentCount = 2 * segmentCount
	for growthBytes, expected := range map[int64]int64{
		0: MinSizeBytes, l.segmentBytes + 1: MinSizeBytes + l.segmentBytes, 1 << 40: 2 * MinSizeBytes,
	} {
		d.growthBytes = growthBytes
		require.Equal(t, expected, l.MeasureCapacityBytes())
	}
}

type growingDevice struct{ *memoryDevice }

func (d growingDevice) Grow(offset, length int64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.content = append(d.content[:offset], make([]byte, length)...)
	return nil
}

func FuzzScan(f *testing.F) {
	f.Add(uint16(0), []byte{1})
	f.Add(uint16(pageBytes+32), []byte{0xff, 0xff})
	f.Add(uint16(0), testSuperblock.encode())
	d := newMemoryDevice()
	f.Fuzz(func(t *testing.T, offset uint16, garbage []byte) {
		_, _ = decodeSuperblock(garbage, "c")
		segment := d.content[pageBytes:][:32*pageBytes]
		clear(segment)
		for number := range 8 {
			data := getContent(newID(number, 100))
			h := newHeader(newID(number, 100), 0, 1, data)
			copy(segment[number*pageBytes:], testSuperblock.encodeRecord(h, data))
		}
		copy(segment[offset:], garbage)
		l := openDevice(t, d, nil)
		defer func() { _ = l.Close() }()
		requireContent(t, l, l.List())
	})
}
