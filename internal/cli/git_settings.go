package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/moby/sys/mountinfo"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/git/gitconfig"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
)

// readGitSettings returns what the caller's `git checkout` in directory would depend on, or nil.
func (a *application) readGitSettings(ctx context.Context, directory string) (*tinev1.GitSettings, error) {
	bounded, cancel := a.withTimeout(ctx)
	defer cancel()
	settings, err := gitconfig.ReadSettings(bounded, directory)
	if err != nil && ctx.Err() == nil {
		return nil, fmt.Errorf("an advance needs git's settings: %w", err)
	} else if err != nil || settings.IsEmpty() {
		return nil, ctx.Err()
	}
	return &tinev1.GitSettings{
		Defaults: settings.Defaults, Overrides: settings.Overrides, Attributes: settings.Attributes,
	}, nil
}

// findGitDirectory returns the root of the mount that selector names. If this process cannot enter that, it returns
// the root directory, where git has no repository's settings.
func (a *application) findGitDirectory(ctx context.Context, selector string) (string, error) {
	if a.getClient().UsesGateway() {
		return "/", nil
	}
	candidates := []string{selector}
	if !filepath.IsAbs(selector) {
		listing, err := a.getClient().ListWorkspaces(ctx, &tinev1.ListWorkspacesRequest{Local: true})
		if errcode.Classify(err) == errcode.Unavailable {
			return "", err
		}
		candidates = nil // The advance itself reports any other error.
		for _, workspace := range listing.GetWorkspaces() {
			if workspace.GetName() == selector && workspace.GetPath() != "" {
				candidates = append(candidates, workspace.GetPath())
			}
		}
	}
	for _, candidate := range candidates {
		// A subdirectory can have a repository of its own, and be a mount point too.
		directory, err := filepath.EvalSymlinks(candidate)
		for ; err == nil && directory != "/"; directory = filepath.Dir(directory) {
			isMountPoint, _ := mountinfo.Mounted(directory)
			_, statErr := os.Stat(filepath.Join(directory, ".git", gitmount.ConfigFileName))
			if statErr == nil && isMountPoint {
				return directory, nil
			}
		}
	}
	return "/", nil
}
