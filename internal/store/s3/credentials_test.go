package s3

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/user"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// isolateEnvironment leaves the standard chain only the shared file, with contents.
func isolateEnvironment(t *testing.T, contents string) {
	for _, name := range []string{
		"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY", "AWS_PROFILE",
		"AWS_DEFAULT_PROFILE", "AWS_CA_BUNDLE", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_STS",
		"AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI",
	} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONFIG_FILE", writeCredentials(t, ""))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", writeCredentials(t, contents))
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
				{validCredentials, "FILEKEY"},
				{"", "FILEKEY"},
				{strings.Replace(validCredentials, "FILEKEY", "NEWKEY", 1), "NEWKEY"},
			} {
				require.NoError(
					t,
					os.WriteFile(
						cmp.Or(configuredFile, os.Getenv("AWS_SHARED_CREDENTIALS_FILE")), []byte(step.contents), 0o600,
					),
				)
				time.Sleep(time.Minute)
				require.NoError(t, getObject(t.Context(), s))
				require.Contains(
					t, fake.takeRequests()[0].Header.Get("Authorization"), "Credential="+step.expectedKey+"/",
				)
			}
		})
	}
}

func TestRequestsAreSignedWithARotatedSecret(t *testing.T) {
	isolateEnvironment(t, "")
	file := writeCredentials(t, validCredentials)
	synctest.Test(t, func(t *testing.T) {
		rotated, rotatedFake := openFakeStore(t, 1, file)
		require.NoError(t, getObject(t.Context(), rotated))
		rotatedFake.takeRequests()
		require.NoError(t, os.WriteFile(file, []byte(strings.Replace(validCredentials, "SECRET", "NEW", 1)), 0o600))
		time.Sleep(time.Minute)

		fresh, freshFake := openFakeStore(t, 1, file)
		require.NoError(t, getObject(t.Context(), rotated))
		require.NoError(t, getObject(t.Context(), fresh)) // Both requests are in one second of virtual time.
		require.Equal(t,
			freshFake.takeRequests()[0].Header.Get("Authorization"),
			rotatedFake.takeRequests()[0].Header.Get("Authorization"))
	})
}

const temporaryCredentials = `{"Code": "Success", "AccessKeyId": "%s", "SecretAccessKey": "SECRET", "Token": "TOKEN",
	"Expiration": "%s"}`

// serveMachineRole makes a local server the container's role. beforeResponse runs for each request.
func serveMachineRole(t *testing.T, beforeResponse func()) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		beforeResponse()
		fmt.Fprintf(writer, temporaryCredentials, "MACHINEKEY", time.Now().Add(time.Hour).UTC().Format(time.RFC3339))
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", server.URL)
}

func openStandardChain(t *testing.T) *credentialSource {
	source, err := openCredentials("", "", defaultRegion, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return source
}

func getAccessKey(t *testing.T, source *credentialSource) string {
	value, err := source.get(t.Context())
	require.NoError(t, err)
	return value.AccessKeyID
}

// expireCache makes the next request start a refresh that asks the provider.
func expireCache(source *credentialSource) {
	source.mutex.Lock()
	defer source.mutex.Unlock()
	source.nextRefreshAt = time.Time{}
	source.reloadAt = time.Time{}
}

func TestStalledRefreshBlocksNoRequest(t *testing.T) {
	isolateEnvironment(t, "")
	requests := make(chan struct{})
	responses := make(chan struct{})
	var requestCount atomic.Int64
	serveMachineRole(t, func() {
		if requestCount.Add(1) == 2 {
			close(requests)
			<-responses
		}
	})
	defer close(responses)
	source := openStandardChain(t)
	require.Equal(t, "MACHINEKEY", getAccessKey(t, source))
	expireCache(source)
	require.Equal(t, "MACHINEKEY", getAccessKey(t, source))
	<-requests
	require.Equal(t, "MACHINEKEY", getAccessKey(t, source))
	source.mutex.Lock()
	defer source.mutex.Unlock()
	require.NotNil(t, source.refreshed, "the refresh is still running")
}

func TestProfileWithARoleAssumesIt(t *testing.T) {
	isolateEnvironment(t, validCredentials)
	serveMachineRole(t, func() { t.Error("the machine's role was used") })
	tokenService := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.Equal(t, "arn:aws:iam::123456789012:role/tine", request.FormValue("RoleArn"))
		assert.Contains(t, request.Header.Get("Authorization"), "Credential=FILEKEY/")
		fmt.Fprint(writer, `<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>ROLEKEY</AccessKeyId>
			<SecretAccessKey>SECRET</SecretAccessKey><SessionToken>TOKEN</SessionToken>
			<Expiration>2999-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>`)
	}))
	defer tokenService.Close()
	t.Setenv("AWS_ENDPOINT_URL_STS", tokenService.URL)
	t.Setenv("AWS_PROFILE", "tine")
	t.Setenv("AWS_CONFIG_FILE", writeCredentials(t,
		"[profile tine]\nrole_arn = arn:aws:iam::123456789012:role/tine\nsource_profile = default\n"))
	require.Equal(t, "ROLEKEY", getAccessKey(t, openStandardChain(t)))
}

func TestMisspelledProfileOrFileIsRejected(t *testing.T) {
	for _, variable := range []string{"AWS_PROFILE", "AWS_DEFAULT_PROFILE", "AWS_SHARED_CREDENTIALS_FILE"} {
		isolateEnvironment(t, validCredentials)
		t.Setenv(variable, "misspelled")
		_, err := Open(Config{Bucket: "bucket"})
		require.ErrorIs(t, err, errcode.InvalidArgument, variable)
		require.ErrorContains(t, err, "misspelled")
	}
}

func TestEmptiedFileDoesNotSelectTheMachinesRole(t *testing.T) {
	isolateEnvironment(t, validCredentials)
	serveMachineRole(t, func() { t.Error("the machine's role was used") })
	source := openStandardChain(t)
	require.NoError(t, source.reloadIfDue())
	require.NoError(t, os.Truncate(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), 0))
	require.ErrorContains(t, source.reloadIfDue(), "no credentials any more")
	require.Equal(t, "FILEKEY", source.value.AccessKeyID)
}

// A systemd unit without User= has no HOME.
func TestSharedFileIsFoundWithoutHome(t *testing.T) {
	t.Setenv("HOME", "")
	account, err := user.Current()
	require.NoError(t, err)
	require.Equal(t, filepath.Join(account.HomeDir, ".aws", "credentials"), config.DefaultSharedCredentialsFilename())
}

func TestFailedCredentialProcessDoesNotLeakItsOutput(t *testing.T) {
	isolateEnvironment(t, "[default]\ncredential_process = echo SECRET\n")
	_, err := openStandardChain(t).get(t.Context())
	require.ErrorContains(t, err, "credential_process failed")
	require.NotContains(t, err.Error(), "SECRET")
}

func TestCredentialsFileMayHaveCarriageReturns(t *testing.T) {
	isolateEnvironment(t, "\r\n"+strings.ReplaceAll(validCredentials, "\n", "\r\n"))
	require.Equal(t, "FILEKEY", getAccessKey(t, openStandardChain(t)))
}
