package unconfirmed

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyOfFormatVersion1IsRead(t *testing.T) {
	const fixturePath = "testdata/version1"
	data, err := readCopy(fixturePath)
	require.NoError(t, err)
	require.Equal(t, "pack", string(data))
}
