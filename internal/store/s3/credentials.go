package s3

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/aws/smithy-go/logging"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	refreshTimeout = 10 * time.Second
	// refreshInterval spaces the reads of the files, and the calls to a source that is failing.
	refreshInterval   = time.Second
	maxReloadInterval = 15 * time.Minute
	// fileRefreshWait is how long a request waits for a file's new content before it uses the old.
	fileRefreshWait = 20 * time.Millisecond
)

// credentialSource supplies the credentials of the AWS SDK's standard chain, or of one file.
//
// A request waits for a refresh only if there are no valid credentials. At most one refresh runs, in a goroutine that
// a request starts and refreshTimeout ends. A failed refresh leaves the last credentials in use until they expire.
type credentialSource struct {
	// file is empty for the standard chain.
	file string
	// copyPath is Config.CredentialsCopyPath.
	copyPath string
	region   string
	logger   *slog.Logger
	// isMachineRoleAllowed is false if anything else was configured at the start, so a file that is emptied or
	// removed does not change the process's identity.
	isMachineRoleAllowed bool

	// fileDigest and reloadAt belong to the running refresh.
	fileDigest string
	reloadAt   time.Time

	mutex         sync.Mutex
	value         aws.Credentials
	err           error
	nextRefreshAt time.Time
	// refreshed is closed when the running refresh ends, and nil if none runs.
	refreshed chan struct{}
}

// openCredentials checks the configuration, and sends no request.
func openCredentials(file, copyPath, region string, logger *slog.Logger) (*credentialSource, error) {
	copied, hasCopy := readCredentialsCopy(copyPath)
	s := &credentialSource{
		file: file, copyPath: copyPath, region: region, logger: logger, isMachineRoleAllowed: file == "" && !hasCopy,
	}
	err := s.checkConfiguration()
	if err != nil && hasCopy {
		logger.Warn("using the last usable S3 credentials", "error", err)
		s.value = copied
	} else if err != nil {
		return nil, err
	}
	return s, nil
}

func (s *credentialSource) checkConfiguration() error {
	if _, err := s.readFiles(); err != nil {
		return errcode.InvalidArgument.Errorf("S3 credentials: %w", err)
	}
	provider, err := s.loadProvider(context.Background())
	if err != nil && s.file != "" {
		return errcode.InvalidArgument.Errorf(
			"S3 credentials file %s needs a [default] section with aws_access_key_id and aws_secret_access_key, "+
				"in UTF-8 with no byte order mark", s.file)
	} else if err != nil {
		return errcode.InvalidArgument.Errorf("S3 credentials: %w", err)
	}
	s.isMachineRoleAllowed = isMachineRole(provider)
	return nil
}

// readFiles returns a digest of the files that configure the credentials.
// It rejects those that the SDK would skip: one that is named but missing, and one that is unreadable.
func (s *credentialSource) readFiles() (string, error) {
	namedFiles := []string{os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), os.Getenv("AWS_CONFIG_FILE")}
	defaultFiles := []string{config.DefaultSharedCredentialsFilename(), config.DefaultSharedConfigFilename()}
	if s.file != "" {
		namedFiles = []string{s.file}
	} else if os.Getenv("AWS_ACCESS_KEY_ID") != "" {
		return "", nil
	}
	digest := sha256.New()
	for index, namedFile := range namedFiles {
		content, err := os.ReadFile(cmp.Or(namedFile, defaultFiles[index]))
		if err != nil && (namedFile != "" || !errors.Is(err, fs.ErrNotExist)) {
			return "", err
		}
		digest.Write(content)
	}
	return string(digest.Sum(nil)), nil
}

// loadProvider reads the environment and the files anew.
func (s *credentialSource) loadProvider(ctx context.Context) (aws.CredentialsProvider, error) {
	options := []func(*config.LoadOptions) error{
		config.WithRegion(s.region), config.WithDefaultsMode(aws.DefaultsModeLegacy), config.WithLogger(logging.Nop{}),
	}
	if s.file != "" {
		options = append(options, config.WithSharedConfigProfile("default"),
			config.WithSharedCredentialsFiles([]string{s.file}), config.WithSharedConfigFiles([]string{}))
	} else if profile := os.Getenv("AWS_DEFAULT_PROFILE"); profile != "" && os.Getenv("AWS_PROFILE") == "" &&
		os.Getenv("AWS_ACCESS_KEY_ID") == "" {
		options = append(options, config.WithSharedConfigProfile(profile)) // The SDK would ignore a misspelled one.
	}
	loaded, err := config.LoadDefaultConfig(ctx, options...)
	if err != nil {
		return nil, err
	}
	if isMachineRole(loaded.Credentials) && !s.isMachineRoleAllowed {
		return nil, errors.New("the profile has no credentials any more")
	}
	return loaded.Credentials, nil
}

func isMachineRole(provider aws.CredentialsProvider) bool {
	return aws.IsCredentialsProvider(provider, (*ec2rolecreds.Provider)(nil)) ||
		aws.IsCredentialsProvider(provider, (*endpointcreds.Provider)(nil))
}

// get returns valid credentials.
func (s *credentialSource) get(ctx context.Context) (aws.Credentials, error) {
	refreshed, timeout := s.startRefreshIfDue()
	if refreshed != nil {
		select {
		case <-refreshed:
		case <-timeout:
		case <-ctx.Done():
			return aws.Credentials{}, fmt.Errorf("wait for S3 credentials: %w", ctx.Err())
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isValid() {
		return aws.Credentials{}, fmt.Errorf(
			"found no S3 credentials (%w): set a credentials file, the AWS_ACCESS_KEY_ID variables, or a role",
			cmp.Or(s.err, errors.New("the last ones have expired")))
	}
	return s.value, nil
}

// startRefreshIfDue returns the refresh that the caller should wait for, if any, and when it should stop waiting.
func (s *credentialSource) startRefreshIfDue() (refreshed <-chan struct{}, timeout <-chan time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isDue := s.refreshed == nil && !time.Now().Before(s.nextRefreshAt)
	if isDue {
		s.refreshed = make(chan struct{})
		go s.refresh()
	}
	switch {
	case !s.isValid():
		return s.refreshed, nil
	case isDue && isFromFile(s.value):
		return s.refreshed, time.After(fileRefreshWait)
	default:
		return nil, nil
	}
}

func (s *credentialSource) isValid() bool {
	return s.value.HasKeys() && (!s.value.CanExpire || time.Now().Before(s.value.Expires))
}

func isFromFile(value aws.Credentials) bool {
	return strings.HasPrefix(value.Source, "SharedConfigCredentials")
}

func (s *credentialSource) refresh() {
	err := s.reloadIfDue()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil && s.err == nil {
		s.logger.Warn("cannot refresh the S3 credentials", "error", err)
	}
	s.err = err
	s.nextRefreshAt = time.Now().Add(refreshInterval)
	close(s.refreshed)
	s.refreshed = nil
}

// reloadIfDue retrieves credentials if a file has changed, or half of the lifetime of the last ones has passed.
func (s *credentialSource) reloadIfDue() error {
	fileDigest, err := s.readFiles()
	if err != nil || (fileDigest == s.fileDigest && time.Now().Before(s.reloadAt)) {
		return err
	}
	value, err := s.retrieve()
	if err != nil {
		return err
	}
	if s.copyPath != "" && !s.isMachineRoleAllowed {
		if err := writeCredentialsCopy(s.copyPath, value); err != nil {
			s.logger.Warn("cannot keep a copy of the S3 credentials for the next worker", "error", err)
		}
	}
	interval := maxReloadInterval
	if value.CanExpire {
		interval = min(time.Until(value.Expires)/2, interval)
	}
	s.fileDigest = fileDigest
	s.reloadAt = time.Now().Add(interval)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if value.Source != s.value.Source {
		s.logger.Info("using S3 credentials", "source", value.Source)
	}
	s.value = value
	return nil
}

func (s *credentialSource) retrieve() (aws.Credentials, error) {
	ctx, cancel := context.WithTimeout(context.Background(), refreshTimeout)
	defer cancel()
	provider, err := s.loadProvider(ctx)
	if err != nil {
		return aws.Credentials{}, err
	}
	value, err := provider.Retrieve(ctx)
	if _, isProcessError := errors.AsType[*processcreds.ProviderError](err); isProcessError {
		err = errors.New("credential_process failed, or printed no valid credentials") // The SDK quotes its output.
	}
	return value, err
}
