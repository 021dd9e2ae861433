package gc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
)

// publishOldPack saves a pack with no checksum, as release 0.3.0 does, which only the dependent job@0 then needs.
func (f *fixture) publishOldPack(prepare func(key string)) (key string, report func()) {
	trunk := f.importContents("trunk", contents{"base/file": "base"})
	request := trunk.requireUpload(contents{"file": uncompressedText})
	request.Packs[0].Crc32C = nil
	key = f.getPackKey(request)
	prepare(key)
	require.NoError(f.t, trunk.publish(request, nil))
	trunk.fork("job")
	trunk.releaseAndDelete()
	f.waitForPass()
	return key, func() {
		report := &controlv1.ReportSuspectPacksRequest{Packs: []*controlv1.PackID{request.GetPacks()[0].GetId()}}
		_, err := f.host.ReportSuspectPacks(f.t.Context(), report)
		require.NoError(f.t, err)
	}
}

func TestReportedOldPackIsDamagedUntilItIsPutBack(t *testing.T) {
	f, objects := newScrubFixture(t)
	key, report := f.publishOldPack(func(key string) { objects.FlipByte(key, firstObjectOffset) })
	report()
	f.waitForCorruptRefs("job@0")
	require.EqualValues(t, 1, f.waitForPass().GetScrub().GetSuspectPackCount())

	objects.FlipByte(key, firstObjectOffset)
	f.waitForNoSuspects()
	f.waitForCorruptRefs()
	objects.FlipByte(key, firstObjectOffset)
	f.waitForCorruptRefs("job@0")
}

func TestOldPackThatIsPutBackWithoutAReportIsIntact(t *testing.T) {
	f, objects := newScrubFixture(t)
	key, _ := f.publishOldPack(func(key string) { objects.FlipByte(key, firstObjectOffset) })
	objects.FlipByte(key, firstObjectOffset)
	f.waitForPass()
	f.waitForNoSuspects()
	require.Zero(t, f.waitForPass().GetScrub().GetSuspectPackCount())
	objects.FlipByte(key, firstObjectOffset)
	f.waitForCorruptRefs("job@0")
}

func TestIntactOldPackSurvivesAFalseReport(t *testing.T) {
	f, objects := newScrubFixture(t)
	key, report := f.publishOldPack(func(string) {})
	report()
	f.waitForNoSuspects()
	require.Zero(t, f.waitForPass().GetCorruptCheckpointCount())
	objects.FlipByte(key, firstObjectOffset)
	f.waitForCorruptRefs("job@0")
}
