package server

import (
	"context"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus"
)

// checkStartAlone rejects StartsAlone on a sole voter's disk that lacks entries of the backups' log. An outage of the
// store must not prevent the start, so its errors are only logged.
func (c *Config) checkStartAlone(ctx context.Context) error {
	if !c.StartsAlone {
		return nil
	}
	disk, err := consensus.InspectDirectory(c.buildConsensusConfig())
	if err != nil || !disk.IsSoleVoter {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryListTimeout)
	defer cancel()
	backedUpIndex, err := c.getBackups().FindLastEntryIndex(ctx, disk.Generation, disk.LastIndex)
	if err != nil {
		c.Logger.Warn("the store fails, so it cannot show whether this disk is current", "error", err)
	}
	if backedUpIndex <= disk.LastIndex {
		return nil
	}
	return errcode.FailedPrecondition.Errorf("data directory %q is old: it ends at entry %d, and the backups have "+
		"entry %d; start it without --start-alone beside the other servers, or run `tine cluster restore` on an "+
		"empty directory if their data is lost", c.Directory, disk.LastIndex, backedUpIndex)
}
