package lowerfs

import (
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// lookUpEntries makes the kernel create the dentries of entries, which start at the index start of directory, unless
// it has them. It skips pendingName. The task has claimed directory. A failure leaves the entries to the job's lookups.
func (t *populateTask) lookUpEntries(directory *Directory, start uint64, entries []tree.Entry, pendingName string) {
	listedCount := &directory.populate.listedCount
	end := start + uint64(len(entries))
	if listedCount.Load() >= end {
		return
	}
	defer listedCount.Store(end)
	t.useDirectory(directory, func(descriptor int) {
		if t.isCrawl && uint64(len(entries)) == directory.Entry.Ref.Size {
			readListing(descriptor)
			t.observeAccess(Access{Tag: t.tag, Kind: AccessList, Directory: directory})
		} else {
			t.lookUpNames(descriptor, listNames(entries, pendingName))
		}
	})
}

func listNames(entries []tree.Entry, omittedName string) []string {
	names := make([]string, 0, len(entries))
	for index := range entries {
		if entries[index].Name != omittedName {
			names = append(names, entries[index].Name)
		}
	}
	return names
}

// useDirectory calls use with a descriptor of directory, unless that cannot be opened.
func (p *populator) useDirectory(directory *Directory, use func(descriptor int)) {
	// The kernel would keep an open directory and its entries, so the snapshot that has the dentry stays attached.
	snapshotID, _ := p.inodes.FindSnapshot(directory.id) // No attachment has the zero id.
	name := formatName(snapshotID)
	isAttached, dropped := p.attachments.acquire(name, nil)
	if dropped != nil {
		return
	}
	snapshotPath := ""
	if isAttached {
		snapshotPath = p.getSnapshotPath(name)
		defer p.Detach(snapshotPath) //nolint:errcheck // A failure leaves only cached dentries.
	}
	if descriptor, err := p.openDirectory(directory, snapshotPath); err == nil {
		defer fd.Close(descriptor)
		use(descriptor)
	}
}

// openDirectory opens directory below snapshotPath. If that is "", or directory is in a graft, it uses the node id,
// which makes the kernel send a LOOKUP at the directory's next use.
func (p *populator) openDirectory(directory *Directory, snapshotPath string) (int, error) {
	const flags = unix.O_RDONLY | unix.O_DIRECTORY | unix.O_CLOEXEC
	if snapshotPath == "" || directory.key.Mode&inViewFlag != 0 {
		return p.connection.OpenNode(uint64(directory.id), p.generation, flags)
	}
	return unix.Open(snapshotPath+"/"+directory.GetPath(), flags, 0)
}
