package gitconfig

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	systemAttributesPath = "/etc/gitattributes"
	attributesFileKey    = "core.attributesfile"
)

var checkoutKeys = []string{"attr.tree", "core.autocrlf", "core.eol", "core.sparsecheckout", "core.symlinks"}

// Settings has what git's checkouts depend on in one user's environment. No snapshot holds that.
type Settings struct {
	// Defaults has the system's and the user's variables, which those of a repository override.
	// Overrides has the variables of the repository with its included files, and of the environment.
	Defaults, Overrides map[string]string
	// Attributes is the text of the system's and the user's attribute files.
	Attributes []byte
}

// IsEmpty reports whether s changes no checkout.
func (s Settings) IsEmpty() bool { return len(s.Defaults)+len(s.Overrides)+len(s.Attributes) == 0 }

func affectsCheckout(key string) bool {
	if strings.HasPrefix(key, "filter.") {
		return strings.HasSuffix(key, ".smudge") || strings.HasSuffix(key, ".process")
	}
	return slices.Contains(checkoutKeys, key)
}

// ReadSettings returns the Settings of a git command that this process would run in directory. They are empty if there
// is no git. It is for the command line alone, because it runs git with the process's privileges.
func ReadSettings(ctx context.Context, directory string) (Settings, error) {
	listing, err := runConfigCommand(ctx, directory, "--list", "--show-scope")
	if errors.Is(err, exec.ErrNotFound) {
		return Settings{}, nil
	} else if err != nil {
		return Settings{}, err
	}
	settings := Settings{Defaults: map[string]string{}, Overrides: map[string]string{}}
	hasAttributesFile := false
	for fields := strings.Split(strings.ToValidUTF8(listing, "?"), "\x00"); len(fields) >= 2; fields = fields[2:] {
		key, value, hasValue := strings.Cut(fields[1], "\n")
		if !hasValue {
			value = "true"
		}
		switch scope := fields[0]; {
		case key == attributesFileKey:
			hasAttributesFile = true
		case !affectsCheckout(key):
		case scope == "system" || scope == "global":
			settings.Defaults[key] = value
		default:
			settings.Overrides[key] = value
		}
	}
	if !IsFalse(os.Getenv("GIT_LFS_SKIP_SMUDGE")) {
		settings.Overrides["filter.lfs.smudge"] = ""
		settings.Overrides["filter.lfs.process"] = ""
	}
	settings.Attributes, err = readAttributes(ctx, directory, hasAttributesFile)
	return settings, err
}

func readAttributes(ctx context.Context, directory string, hasAttributesFile bool) (text []byte, err error) {
	userPath := filepath.Join(cmp.Or(os.Getenv("XDG_CONFIG_HOME"), os.Getenv("HOME")+"/.config"), "git/attributes")
	if hasAttributesFile {
		userPath, err = runConfigCommand(ctx, directory, "--type=path", "--get", attributesFileKey)
		if err != nil {
			return nil, err
		}
		if userPath = strings.TrimSuffix(userPath, "\x00"); !filepath.IsAbs(userPath) {
			userPath = filepath.Join(directory, userPath)
		}
	}
	paths := []string{userPath}
	if IsFalse(os.Getenv("GIT_ATTR_NOSYSTEM")) {
		paths = []string{systemAttributesPath, userPath}
	}
	for _, path := range paths {
		// git goes on without a file that it cannot open.
		status, err := os.Stat(path)
		if err != nil || !status.Mode().IsRegular() {
			continue
		} else if status.Size() > MaxFileSize {
			return nil, errcode.LimitExceeded.Errorf(
				"git's attribute file %q has %d bytes; the limit is %d", path, status.Size(), MaxFileSize)
		}
		content, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrPermission) {
			return nil, err
		}
		text = append(append(text, strings.TrimPrefix(string(content), "\uFEFF")...), '\n')
	}
	return text, nil
}

func runConfigCommand(ctx context.Context, directory string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, "git", append([]string{"-C", directory, "config", "--null"}, arguments...)...)
	// A hook has variables that select its own repository, and GIT_CONFIG applies only to `git config`.
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return slices.Contains([]string{"GIT_DIR", "GIT_COMMON_DIR", "GIT_WORK_TREE", "GIT_CONFIG"}, name)
	})
	command.Env = append(command.Env, "LC_ALL=C")
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		// A mount fails reads while its store or its daemon is down.
		code := errcode.FailedPrecondition
		message := strings.TrimSpace(errorOutput.String())
		if ctx.Err() != nil || strings.Contains(message, "Input/output error") ||
			strings.Contains(message, "not connected") {
			code = errcode.Unavailable
		}
		return "", code.Errorf("`git config` in %q: %w: %.500q", directory, err, message)
	}
	return string(output), nil
}
