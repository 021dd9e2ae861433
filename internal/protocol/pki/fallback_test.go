package pki_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/pki/pkitest"
)

func TestUnusableCertificateReplacesNoValidOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := pkitest.NewCluster(t)
		directory := t.TempDir()
		writeFile := func(name string, content []byte) {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		}
		load := func() *pki.Credentials {
			logger := slog.New(slog.DiscardHandler)
			loaded, err := pki.LoadWithFallback(directory+"/ca", directory+"/host", directory+"/fallback", logger)
			require.NoError(t, err)
			return loaded
		}
		valid, validErr := authority.Issue(pki.RoleHost, "host0", pki.DefaultValidity)
		expired, expiredErr := authority.Issue(pki.RoleHost, "host0", time.Second)
		require.NoError(t, errors.Join(validErr, expiredErr))
		writeFile("ca", authority.EncodeCertificate())
		writeFile("host", valid)
		running := load()
		expiry := running.GetExpiry()
		for _, unusable := range [][]byte{expired, valid[:len(valid)/2]} {
			writeFile("host", unusable)
			time.Sleep(time.Minute)
			require.Equal(t, expiry, running.GetExpiry())
			require.Equal(t, expiry, load().GetExpiry())
		}
	})
}
