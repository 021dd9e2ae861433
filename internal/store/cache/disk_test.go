package cache

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

func measureDirectory(t testing.TB, directory string) (size int64) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		size += info.Size()
	}
	return size
}

func fillDirectory(t testing.TB) DiskConfig {
	config := DiskConfig{Directory: t.TempDir(), MaxBytes: 16 << 20}
	disk, err := OpenDisk(config)
	require.NoError(t, err)
	disk.Insert(packID, packData)
	disk.Close()
	return config
}

func TestBlocksSurviveARestart(t *testing.T) {
	f := newFixture(t, fillDirectory(t))
	f.store.SetError(errcode.Unavailable)
	f.checkRead(t, newExtent(0, packSize))
}

func TestRestartWithALowerLimitEvicts(t *testing.T) {
	config := fillDirectory(t)
	config.MaxBytes = 2 << 20
	newFixture(t, config)
	require.LessOrEqual(t, measureDirectory(t, config.Directory), config.MaxBytes)
}

func TestCorruptFilesOnlyCauseMisses(t *testing.T) {
	for name, corrupt := range map[string]func([]byte) []byte{
		"truncated": func(data []byte) []byte { return data[:len(data)/2+1] },
		"zeroed":    func(data []byte) []byte { return make([]byte, len(data)) },
		"shifted":   func(data []byte) []byte { return data[1:] },
		// In an index, this changes a block's key.
		"flipped": func(data []byte) []byte { data[32] ^= 1; return data },
	} {
		for _, suffix := range []string{dataSuffix, indexSuffix} {
			t.Run(name+suffix, func(t *testing.T) {
				config := fillDirectory(t)
				path := getSegmentPath(config.Directory, 2) + suffix
				data, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, corrupt(data), 0o600))

				f := newFixture(t, config)
				f.checkRead(t, newExtent(0, packSize))
				require.Positive(t, f.store.GetStatistics().ReadBytes)
				require.Less(t, f.store.GetStatistics().ReadBytes, int64(packSize/4))
			})
		}
	}
}

func TestFreeKeepsTheSpaceAndFallsBackToMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := fillDirectory(t)
		f := newFixture(t, config)
		before := measureDirectory(t, config.Directory)
		require.GreaterOrEqual(t, f.disk.Free(3<<20), int64(3<<20))
		f.checkRead(t, newExtent(0, packSize))
		synctest.Wait()
		require.LessOrEqual(t, measureDirectory(t, config.Directory), before-3<<20)

		f.disk.Free(1 << 40)
		f.checkRead(t, newExtent(0, packSize))
		synctest.Wait()
		require.Zero(t, measureDirectory(t, config.Directory))
		f.store.SetError(errcode.Unavailable)
		f.checkRead(t, newExtent(0, packSize))

		time.Sleep(growthDelay + time.Second)
		f.disk.Insert(pack.ID{}, packData)
		require.Greater(t, measureDirectory(t, config.Directory), int64(packSize))
	})
}

func TestFullDiskEvictsAndServesFromMemory(t *testing.T) {
	config := fillDirectory(t)
	f := newFixture(t, config)
	f.disk.Insert(pack.ID{Nonce: 1}, []byte("opens a segment"))
	before := f.disk.GetSize()
	full, err := os.OpenFile("/dev/full", os.O_RDWR, 0)
	require.NoError(t, err)
	active := f.disk.onDisk.segments[len(f.disk.onDisk.segments)-1]
	require.NoError(t, active.data.Close())
	active.data = full

	f.disk.Insert(pack.ID{Nonce: 2}, []byte("hits ENOSPC"))
	require.Less(t, f.disk.GetSize(), before)
	data, isHit := f.disk.Read(pack.Extent{Pack: pack.ID{Nonce: 2}, Length: 100}, make([]byte, 100))
	require.True(t, isHit)
	require.Equal(t, "hits ENOSPC", string(data))
	f.checkRead(t, newExtent(0, packSize))
}

func TestBlockInUseOutlivesAScan(t *testing.T) {
	f := newFixture(t, DiskConfig{Directory: t.TempDir(), MaxBytes: 4 << 20})
	buffer := make([]byte, BlockSize)
	for nonce := range uint64(200) {
		f.disk.Insert(pack.ID{Nonce: nonce}, packData[:100<<10])
		if nonce == 20 {
			f.disk.Insert(packID, packData[:BlockSize])
		} else if nonce > 20 {
			data, isHit := f.disk.Read(newExtent(0, BlockSize), buffer)
			require.True(t, isHit && bytes.Equal(packData[:BlockSize], data), "after %d packs", nonce)
		}
	}
	require.Less(t, len(f.disk.index), 45, "evicted packs leave the index")
}

func TestOpenRejectsBadConfigAndKeepsForeignFiles(t *testing.T) {
	_, err := OpenDisk(DiskConfig{MaxBytes: MinBytes - 1})
	require.ErrorIs(t, err, errcode.InvalidArgument)

	directory := t.TempDir()
	foreign := filepath.Join(directory, "7.txt")
	otherVersion := getSegmentPath(directory, 7) + ".v2.data"
	require.NoError(t, os.WriteFile(foreign, nil, 0o600))
	require.NoError(t, os.WriteFile(otherVersion, nil, 0o600))
	newFixture(t, DiskConfig{Directory: directory, MaxBytes: MinBytes})
	require.FileExists(t, foreign)
	require.NoFileExists(t, otherVersion)

	_, err = OpenDisk(DiskConfig{Directory: foreign, MaxBytes: MinBytes})
	require.ErrorContains(t, err, foreign)
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(appendRecord(nil, record{blockKey{packID, 7}, location{offset: 5, length: 10, checksum: 3}}), int64(15))
	f.Fuzz(func(t *testing.T, encoded []byte, dataSize int64) {
		for _, r := range decodeRecords(encoded, 1, dataSize) {
			require.LessOrEqual(t, r.length, uint32(BlockSize))
			require.LessOrEqual(t, int64(r.offset)+int64(r.length), dataSize)
			require.True(t, bytes.Contains(encoded, appendRecord(nil, r)))
		}
	})
}

func BenchmarkReadHit(b *testing.B) {
	f := newFixture(b, fillDirectory(b))
	for offset := 0; b.Loop(); offset = (offset + 1500) % (packSize - 1500) {
		if _, err := f.Read(b.Context(), newExtent(offset, 1500)); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkOpenDisk opens a cache of 64 GiB, whose data files are sparse.
func BenchmarkOpenDisk(b *testing.B) {
	config := DiskConfig{Directory: b.TempDir(), MaxBytes: 128 << 30}
	for number := uint32(1); number <= 1024; number++ {
		var encoded []byte
		for offset := uint32(0); offset < usualSegmentBytes; offset += BlockSize {
			key := blockKey{
				pack:  pack.ID{Epoch: uint64(number), Nonce: uint64(offset >> 23)},
				index: offset % (8 << 20) / BlockSize,
			}
			encoded = appendRecord(encoded, record{key, location{offset: offset, length: BlockSize}})
		}
		path := getSegmentPath(config.Directory, number)
		require.NoError(b, os.WriteFile(path+indexSuffix, encoded, 0o600))
		require.NoError(b, os.WriteFile(path+dataSuffix, nil, 0o600))
		require.NoError(b, os.Truncate(path+dataSuffix, usualSegmentBytes))
	}
	var openTime time.Duration
	for b.Loop() {
		start := time.Now()
		disk, err := OpenDisk(config)
		require.NoError(b, err)
		openTime += time.Since(start)
		<-disk.loaded
		disk.Close()
	}
	b.ReportMetric(openTime.Seconds()*1000/float64(b.N), "open-ms")
}

func TestHasUpToEndAcceptsAnExtentThatPassesTheEndOfItsPack(t *testing.T) {
	disk, err := OpenDisk(DiskConfig{MaxBytes: 16 << 20})
	require.NoError(t, err)
	defer disk.Close()
	stripe := newExtent(0, StripeSize)
	require.False(t, disk.HasUpToEnd(stripe))
	disk.Insert(packID, packData[:BlockSize+1])
	require.True(t, disk.HasUpToEnd(stripe))
	disk.Drop(newExtent(BlockSize, 1))
	require.False(t, disk.HasUpToEnd(stripe))
	require.True(t, disk.HasUpToEnd(newExtent(0, BlockSize)))
}
