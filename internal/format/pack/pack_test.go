package pack

import (
	"bytes"
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestKeyRoundTripsWithinItsCluster(t *testing.T) {
	id := ID{Workspace: 258, Epoch: 3, Attempt: 4, Nonce: 0xabc}
	require.Equal(t, "c1/packs/02/258-3-4-0000000000000abc", id.Key("c1"))
	parsed, err := ParseKey("c1", id.Key("c1"))
	require.NoError(t, err)
	require.Equal(t, id, parsed)
	for _, key := range []string{
		id.Key("c2"), id.String(), id.Key("c1") + ".tmp", "c1/packs/03/258-3-4-0000000000000abc",
	} {
		_, err := ParseKey("c1", key)
		require.ErrorIs(t, err, errcode.InvalidArgument, key)
	}
}

func FuzzParseKey(f *testing.F) {
	f.Add(NewID(1, 2, 3).Key("c"))
	f.Fuzz(func(t *testing.T, key string) {
		if id, err := ParseKey("c", key); err == nil {
			require.Equal(t, key, id.Key("c"))
		}
	})
}

func FuzzFrames(f *testing.F) {
	f.Add([]byte("short"))
	f.Add(bytes.Repeat([]byte("compressible "), 100))
	f.Add(EncodeFrame(make([]byte, 1000)))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := DecodeFrame(EncodeFrame(data))
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, decoded))
		decoded, err = DecodeFrame(data)
		if err != nil {
			require.ErrorIs(t, err, errcode.Corrupt)
		}
		require.LessOrEqual(t, len(decoded), MaxFrameSize)
	})
}

func TestDecompressionIsBounded(t *testing.T) {
	_, err := DecodeFrame(EncodeFrame(make([]byte, MaxFrameSize+1)))
	require.ErrorIs(t, err, errcode.Corrupt)
}

func TestCoalesceMergesNearbyExtentsOfOnePack(t *testing.T) {
	first := ID{Nonce: 1}
	second := ID{Nonce: 2}
	actual := Coalesce([]Extent{{second, 0, 10}, {first, 100, 10}, {first, 15, 5}, {first, 0, 10}, {first, 2, 3}}, 5)
	require.Equal(t, []Extent{{first, 0, 20}, {first, 100, 10}, {second, 0, 10}}, actual)
}

func TestWriterSeparatesStreamsAfterTheSharedBytes(t *testing.T) {
	var uploaded sync.Map
	writer := NewWriter(t.Context(), WriterConfig{Upload: func(_ context.Context, id ID, data []byte) error {
		uploaded.Store(id, data)
		return nil
	}}, 2)
	frames := map[Extent][]byte{}
	appendFrame := func(stream Stream, size int) ID {
		frame := bytes.Repeat([]byte{byte(len(frames))}, size)
		extent, err := writer.Append(stream, frame)
		require.NoError(t, err)
		frames[extent] = frame
		return extent.Pack
	}
	shared := appendFrame(SmallFiles, 1)
	require.Equal(t, shared, appendFrame(LargeTrees, 1))
	require.NotEqual(t, shared, appendFrame(LargeTrees, 1))
	for range 9 {
		appendFrame(SmallFiles, 1<<20)
	}
	packs, err := writer.Finish()
	require.NoError(t, err)
	require.Len(t, packs, 3)
	for extent, frame := range frames {
		data, _ := uploaded.Load(extent.Pack)
		require.True(t, bytes.Equal(frame, data.([]byte)[extent.Offset:extent.End()]))
	}
}
