package pack

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzAnnotation(f *testing.F) {
	f.Add([]byte("data"), []byte("annotation"), uint(9))
	f.Add([]byte("data"), []byte{1}, uint(13))
	f.Fuzz(func(t *testing.T, data, annotation []byte, corruptIndex uint) {
		_, _ = GetAnnotation(data)
		if len(data) == 0 || len(annotation) == 0 {
			return
		}
		frame := EncodeAnnotatedFrame(data, annotation)
		decoded, err := DecodeFrame(frame)
		require.NoError(t, err)
		require.Equal(t, data, decoded)
		actual, err := GetAnnotation(frame)
		require.NoError(t, err)
		require.Equal(t, annotation, actual)

		const checksumOffset = annotationHeaderBytes - checksumBytes
		frame[checksumOffset+corruptIndex%uint(checksumBytes+len(annotation))]++
		_, err = GetAnnotation(frame)
		require.Error(t, err)
	})
}
