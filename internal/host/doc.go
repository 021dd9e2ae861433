// Package host is the host daemon: it serves the public API, and ties mounts to their leases. This package only starts
// the daemon's processes and connects their parts. A supervisor holds the FUSE connection and the sockets, a worker
// that it can replace does all the work, and a watchdog keeps the grace deadline if both stop.
//
// # A fork
//
// Package client sends each call to the host's socket, or to a gateway that forwards it. The interceptor of package api
// authorizes it, runs it at most once (package requestlog), and calls its handler, here api.Service.Fork.
// mount.Manager.Fork has the catalog create the workspace and its lease in one command (lease.Lease.Fork, which reaches
// the servers through protocol/control). mount.Manager.openMount then creates an empty layer (package layer), and
// mounts an overlay of that layer on the snapshot in the lower filesystem. No file is copied. Package mount/lifecycle
// explains the stages of a mount.
//
// # A read
//
// A job reads through the kernel's overlay, and reaches the daemon only after a miss in the kernel's caches, which all
// forks share. Package read/lowerfs then serves the FUSE request from a snapshot.Reader, which checks each object's
// digest. Package read/datapath connects that to the disk cache (store/cache), the other hosts (read/peer) and the
// object store. A write goes to the layer, and passes no process of the daemon.
//
// `tine cat` needs no mount: api.Service.StreamFile pins the checkpoint in the catalog, and reads through the same
// caches. No job's read passes package api.
//
// # A checkpoint
//
// mount.Manager.CreateCheckpoint takes a point-in-time image of the layer's changes (package layer/capture). Package
// checkpoint builds the new snapshot from it, and gives each pack to the object store or to the servers' staging files.
// Only then does lease.Lease.Publish ask the catalog to move the head, in the command that checks the lease's epoch.
package host
