package lowerfs

import (
	"context"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nuvola-labs/tine/internal/base/processors"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/fusedev"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

const (
	// maxPopulateTaskCount bounds the tasks that run at once. A trigger beyond that is dropped.
	maxPopulateTaskCount = 64
)

// populator fills the kernel's caches ahead of a job that reads whole directories. Such a job otherwise makes two round
// trips per file, LOOKUP and READ. The populator makes one per directory: a lookupBatch creates every dentry and inode,
// and FUSE_NOTIFY_STORE then pushes the files' pages.
//
// A task runs on the thread that handles the request which triggers it, and in its pageStage, before the reply. So the
// job does not race it for the next files. But a task can wait for the store, and for any request: for a dentry that is
// being looked up, or a page that is being read. So a delayedReply ends the wait if the task stalls.
type populator struct {
	*Filesystem
	ctx  context.Context //nolint:containedctx // It scopes the tasks, which can outlive the requests that start them.
	stop context.CancelFunc
	// slots holds one value for each running task.
	slots chan struct{}
	// abandoned is closed if drain has timed out.
	abandoned chan struct{}
	stored    storedFiles
	// isMachineBusy is that of each pageStage.
	isMachineBusy func() bool
	// batches maps the first offset of each *lookupBatch to it.
	batches sync.Map
	// preloaders maps the id of each thread in Preload to its *preloader.
	preloaders sync.Map
}

func newPopulator(f *Filesystem) *populator {
	ctx, stop := context.WithCancel(context.Background())
	return &populator{
		Filesystem: f, ctx: ctx, stop: stop, isMachineBusy: processors.IsMachineBusy,
		slots: make(chan struct{}, maxPopulateTaskCount), abandoned: make(chan struct{}),
	}
}

func (p *populator) acquireSlot() bool {
	select {
	case p.slots <- struct{}{}:
		return true
	default:
		return false
	}
}

func (p *populator) releaseSlot() { <-p.slots }

// drain ends all tasks and lets no more start. Requests must still be served meanwhile, because tasks wait for them.
// A task that outlasts timeout is waiting for a request that is left to the next worker,
// and ends when that is served.
func (p *populator) drain(timeout time.Duration) {
	p.stop()
	deadline := time.After(timeout)
	for range maxPopulateTaskCount {
		select {
		case p.slots <- struct{}{}:
		case <-deadline:
			close(p.abandoned)
			return
		}
	}
}

// runTask calls run, unless all slots are busy. reply is the payload of the reply to the request header. If that is
// sent before runTask returns, the kernel rejects the handler's own reply.
func (p *populator) runTask(header *fuse.InHeader, reply []byte, run func(*populateTask)) {
	if !p.acquireSlot() {
		return
	}
	defer p.releaseSlot()
	task := &populateTask{populator: p, tag: header.Gid}
	task.pages = pageStage{blobs: p.reader.NewBlobScanner(), isMachineBusy: p.isMachineBusy}
	// After a failure the handler's reply counts.
	task.reply = delayReply(func() { _ = p.connection.Reply(header.Unique, reply) })
	defer task.reply.cancel() // The caller may reuse the memory of header and reply after this.
	defer task.pages.close()
	run(task)
}

// handleLookup precedes the reply to the lookup of the file name.
func (p *populator) handleLookup(header *fuse.InHeader, directory *Directory, name string, reply *fuse.EntryOut) {
	state := directory.getPopulateState()
	if !p.observer.ObserveLookup(directory, name) || state.listedCount.Load() >= directory.Entry.Ref.Size {
		return
	}
	p.runTask(header, fusedev.ViewBytes(reply), func(task *populateTask) { task.populateNames(directory, name) })
}

// handleSubdirectoryLookup precedes the reply to the lookup of the subdirectory name.
func (p *populator) handleSubdirectoryLookup(
	header *fuse.InHeader, directory *Directory, name string, reply *fuse.EntryOut,
) {
	if !p.observer.ObserveSubdirectoryLookup(directory) {
		return
	}
	// The lookup has just read this leaf.
	before, after, _ := p.reader.ReadSiblings(p.ctx, directory.Entry.Ref, name)
	var siblings []tree.Entry
	for _, entries := range [...][]tree.Entry{before, after} {
		for index := 0; index < len(entries) && len(siblings) < maxBatchLength; index++ {
			if entries[index].Type == tree.Directory {
				siblings = append(siblings, entries[index])
			}
		}
	}
	if len(siblings) > 1 {
		p.runTask(header, fusedev.ViewBytes(reply), func(task *populateTask) {
			task.useDirectory(directory, func(descriptor int) { p.lookUpNames(descriptor, listNames(siblings, "")) })
			p.observeAccess(Access{Tag: task.tag, Kind: AccessNames, Directory: directory, Entries: siblings})
		})
	}
}

// handleRead precedes the reply to the first READ of a file in directory.
func (p *populator) handleRead(header *fuse.InHeader, directory *Directory, population Population, reply []byte) {
	state := directory.getPopulateState()
	if population.Scope == nil || state.isClaimed.Load() || state.storedCount.Load() >= directory.Entry.Ref.Size {
		return
	}
	p.runTask(header, reply, func(task *populateTask) {
		task.trigger = inode.ID(header.NodeId)
		if population.IsFlat {
			task.populateDirectory(directory)
		} else {
			task.populateScope(directory, population.Scope)
		}
	})
}

// handleListingEnd precedes the empty reply that ends a job's listing. By then the kernel has the inodes, so a job
// that reads what it lists, as grep -r does, gets the pages without sending any READ. In a small subtree the task goes
// on ahead of the job.
func (p *populator) handleListingEnd(header *fuse.InHeader, directory *Directory) {
	if directory.populate.storedCount.Load() >= directory.Entry.Ref.Size || !p.observer.ObserveListingEnd(directory) {
		return
	}
	p.runTask(header, nil, func(task *populateTask) {
		children := task.populateDirectory(directory)
		if len(children) > 0 {
			task.pages.submit(true, func(*snapshot.BlobScanner) { task.reply.send() })
			task.isCrawl = true
			task.populateSubtrees(children, nil)
		}
	})
}
