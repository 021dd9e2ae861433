package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/node/config"
)

type settings struct {
	DataDirectory config.Path
	CacheSize     config.ByteSize
	Grace         config.Duration
	Bucket        string
	Endpoints     []string
}

func newFlagSet(s *settings) *pflag.FlagSet {
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	flags.Var(&s.DataDirectory, "data-dir", "")
	flags.Var(&s.CacheSize, "cache-size", "")
	flags.Var(&s.Grace, "grace", "")
	flags.StringVar(&s.Bucket, "store-bucket", "default", "")
	flags.StringSliceVar(&s.Endpoints, "store-endpoints", nil, "")
	return flags
}

func loadSettings(t *testing.T, content string, arguments ...string) (settings, *pflag.FlagSet, error) {
	var loaded settings
	flags := newFlagSet(&loaded)
	require.NoError(t, flags.Parse(arguments))
	path := filepath.Join(t.TempDir(), "tine.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	err := config.Apply(flags, path)
	return loaded, flags, err
}

const sampleFile = `data_dir = "/data"
cache_size = "2GiB"
grace = "1d2h"
[store]
bucket = "from-file"
endpoints = ["http://a", "http://b,c"]
`

var sampleSettings = settings{
	"/data", 2 << 30, config.Duration(26 * time.Hour), "from-file", []string{"http://a", "http://b,c"},
}

func TestFileEncodingsGiveEqualSettings(t *testing.T) {
	utf16File, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sampleFile)
	require.NoError(t, err)
	contents := []string{sampleFile, "\uFEFF" + sampleFile, strings.ReplaceAll(sampleFile, "\n", "\r\n"), utf16File}
	for _, content := range contents {
		loaded, _, err := loadSettings(t, content)
		require.NoError(t, err)
		require.Equal(t, sampleSettings, loaded)
	}
}

func TestFlagOverridesVariableOverridesFile(t *testing.T) {
	t.Setenv("TINE_STORE_BUCKET", "from-variable")
	t.Setenv("TINE_CACHE_SIZE", "1")
	loaded, _, err := loadSettings(t, sampleFile, "--cache-size=7kB")
	require.NoError(t, err)
	expected := sampleSettings
	expected.Bucket = "from-variable"
	expected.CacheSize = 7000
	require.Equal(t, expected, loaded)
}

func TestRelativePathIsRelativeToFile(t *testing.T) {
	loaded, _, err := loadSettings(t, `data_dir = "."`)
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(string(loaded.DataDirectory), "tine.toml"))
}

func TestInvalidFileNamesCause(t *testing.T) {
	for content, expected := range map[string]string{
		"[store]\nbukcet = 'x'":                     `unknown key "store_bukcet"; the keys are cache_size,`,
		"store_bucket = 'x'\n[store]\nbucket = 'y'": `"store_bucket" is set twice`,
		"grace = 120":                               "grace = 120: duration",
		"grace = '-1s'":                             "expected a number with a unit",
		"cache_size = '1,5GB'":                      "expected a byte count",
		"grace = ['1s']":                            "not an array",
		"\ngrace = 2m":                              "line 2",
	} {
		_, _, err := loadSettings(t, content)
		require.ErrorIs(t, err, errcode.InvalidArgument)
		require.ErrorContains(t, err, expected)
	}
}

func TestEncodedValuesLoad(t *testing.T) {
	content, err := config.Values{"store-bucket": `a"b`, "store-endpoints": []string{"x"}, "cache-size": 5}.Encode()
	require.NoError(t, err)
	loaded, _, err := loadSettings(t, string(content))
	require.NoError(t, err)
	require.Equal(t, settings{Bucket: `a"b`, Endpoints: []string{"x"}, CacheSize: 5}, loaded)
}

// FuzzFormatArguments checks that any accepted file reaches a child process unchanged.
func FuzzFormatArguments(f *testing.F) {
	f.Add(sampleFile)
	f.Add("cache_size = 1025\ngrace = '36h'")
	f.Fuzz(func(t *testing.T, content string) {
		loaded, flags, err := loadSettings(t, content)
		if err != nil {
			require.ErrorIs(t, err, errcode.InvalidArgument)
			return
		}
		var received settings
		require.NoError(t, newFlagSet(&received).Parse(config.FormatArguments(flags)))
		loaded.Endpoints = []string{strings.Join(loaded.Endpoints, "|")}
		received.Endpoints = []string{strings.Join(received.Endpoints, "|")}
		require.Equal(t, loaded, received)
	})
}
