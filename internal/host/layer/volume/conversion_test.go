package volume

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyKnownReleasesConvertExtentsSafely(t *testing.T) {
	for release, expected := range map[string]bool{
		"6.1.0-61-amd64": false, "6.8.0-200-generic": false, "6.12.0-160.el10": false, "6.12.123": false, "": false,
		"6.17.130": false, "6.12.124+deb12-amd64": true, "7.0": true, "7.3.0-rc1": true, "10.1.2": true,
	} {
		require.Equal(t, expected, isConversionSafe(release), release)
	}
}
