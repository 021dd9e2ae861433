package mount

import (
	"context"
	"fmt"

	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
)

// maxReleasedPathCount bounds Manager.releasedPaths.
const maxReleasedPathCount = 4096

// recordReleasedPath remembers which files builds have last seen at the path that the caller of m chose.
func (m *Mount) recordReleasedPath() {
	if m.record.IsPathGenerated {
		return
	}
	digest := ""
	if m.record.IsReadOnly || m.getLifecycle().Phase == lifecycle.Unmounted {
		digest = string(m.lease.GetState().Head.GetDigest())
	}
	m.manager.releasedPaths.Add(m.record.Path, digest)
}

// addOpenWarnings adds the warnings of a fork or a mount to c. It never waits for the store.
func (m *Mount) addOpenWarnings(c *call.Call) {
	digest, isReused := m.manager.releasedPaths.Get(m.record.Path)
	if isReused && digest != string(m.record.Base.GetDigest()) {
		c.AddWarnings(fmt.Sprintf("an earlier mount at %q may have had other files, and this one shows stored mtimes: "+
			"delete any build outputs outside the mount that were made from it", m.record.Path))
	}
	withoutFetching, cancel := context.WithCancel(m.lifetime)
	cancel()
	m.addDatabaseWarning(withoutFetching, c)
}

// reportDatabaseGap records why an open of a database may have preceded its copy-up. It keeps the first cause.
func (m *Mount) reportDatabaseGap(cause string) { m.databaseGap.CompareAndSwap(nil, &cause) }

// addDatabaseWarning tells c of the cause that reportDatabaseGap has recorded, if any file needs a copy-up.
func (m *Mount) addDatabaseWarning(ctx context.Context, c *call.Call) {
	cause := m.databaseGap.Load()
	if cause == nil || m.record.IsReadOnly {
		return
	}
	if len(m.record.CopyUpPatterns) > 0 {
		c.AddWarnings(fmt.Sprintf("a read-only mapping of a database, or of a file that --copy-up selects, can miss "+
			"later writes, because %s: open the file again, for writing", *cause))
	} else if hasDatabase, _ := m.manager.Reader.HasDatabase(ctx, *m.base); hasDatabase { // A later status tries again.
		c.AddWarnings(fmt.Sprintf("a read-only mapping of a database of the snapshot can miss later commits, "+
			"because %s: open the database again, for writing", *cause))
	}
}
