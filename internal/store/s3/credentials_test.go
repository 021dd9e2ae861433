package s3

import (
	"cmp"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// isolateEnvironment leaves the standard chain only the shared file, with contents.
func isolateEnvironment(t *testing.T, contents string) {
	for _, name := range []string{
		"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY", "AWS_PROFILE",
		"AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI",
	} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONFIG_FILE", writeCredentials(t, ""))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", writeCredentials(t, contents))
	require.True(t, isRoleDisabled())
}

func TestCredentialChain(t *testing.T) {
	isolateEnvironment(t, validCredentials)
	checkAccessKey := func(expected string) {
		synctest.Test(t, func(t *testing.T) {
			s, fake := openFakeStore(t, 1, "")
			require.NoError(t, getObject(t.Context(), s))
			require.Contains(t, fake.takeRequests()[0].Header.Get("Authorization"), "Credential="+expected+"/")
		})
	}
	checkAccessKey("FILEKEY")
	t.Setenv("AWS_ACCESS_KEY_ID", "ENVIRONMENTKEY")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "SECRET")
	checkAccessKey("ENVIRONMENTKEY")
}

func TestMissingCredentialsSendNoAnonymousRequest(t *testing.T) {
	isolateEnvironment(t, "malformed-secret\n")
	synctest.Test(t, func(t *testing.T) {
		s, fake := openFakeStore(t, 1, "")
		err := getObject(t.Context(), s)
		require.ErrorContains(t, err, "no S3 credentials")
		require.NotContains(t, err.Error(), "malformed-secret")
		require.Empty(t, fake.takeRequests())
	})
}

func TestCredentialsOutlastAFailedRefreshAndFollowARotation(t *testing.T) {
	isolateEnvironment(t, validCredentials)
	for _, configuredFile := range []string{"", writeCredentials(t, validCredentials)} {
		synctest.Test(t, func(t *testing.T) {
			s, fake := openFakeStore(t, 1, configuredFile)
			for _, step := range []struct{ contents, expectedKey string }{
				{validCredentials, "FILEKEY"}, {"", "FILEKEY"}, {strings.Replace(validCredentials, "FILEKEY", "NEWKEY", 1), "NEWKEY"},
			} {
				require.NoError(t, os.WriteFile(cmp.Or(configuredFile, os.Getenv("AWS_SHARED_CREDENTIALS_FILE")), []byte(step.contents), 0o600))
				time.Sleep(time.Minute)
				require.NoError(t, getObject(t.Context(), s))
				require.Contains(t, fake.takeRequests()[0].Header.Get("Authorization"), "Credential="+step.expectedKey+"/")
			}
		})
	}
}
