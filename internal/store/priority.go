package store

import "context"

// Class orders the requests that wait for a busy store, from the most urgent to the least.
type Class int

// A Get without a class is a demand read. A Put without one is a small or a large upload, by its size.
const (
	// ClassDemandRead is a read that a job or an API call waits for.
	ClassDemandRead Class = iota
	// ClassSmallUpload is a pack of an ordinary checkpoint.
	ClassSmallUpload
	// ClassLargeUpload is a pack of an import or a large checkpoint, or a part of a backup.
	ClassLargeUpload
	// ClassCacheLoad is a read that nobody waits for yet: a prefetch, or an owner's load of its share.
	ClassCacheLoad
	// ClassCollection is any request of the garbage collector.
	ClassCollection

	// ClassCount is the number of classes.
	ClassCount = iota
)

// String returns the label of c in metrics and errors.
func (c Class) String() string {
	return [ClassCount]string{"demand_read", "small_upload", "large_upload", "cache_load", "collection"}[c]
}

type (
	classKey     struct{}
	mountKey     struct{}
	pacedKey     struct{}
	probeKey     struct{}
	promotionKey struct{}
)

// WithClass returns a context whose store requests have class.
func WithClass(ctx context.Context, class Class) context.Context {
	return context.WithValue(ctx, classKey{}, class)
}

// GetClass returns the class that WithClass gave to ctx, or defaultClass.
func GetClass(ctx context.Context, defaultClass Class) Class {
	if class, isSet := ctx.Value(classKey{}).(Class); isSet {
		return class
	}
	return defaultClass
}

// WithMount returns a context whose store requests belong to mount. Within a class, mounts are served round-robin.
// mount is any string that identifies the consumer: a mount's id, an import, or the peer that asked.
func WithMount(ctx context.Context, mount string) context.Context {
	return context.WithValue(ctx, mountKey{}, mount)
}

// GetMount returns the name that WithMount gave to ctx, or "".
func GetMount(ctx context.Context) string {
	mount, _ := ctx.Value(mountKey{}).(string)
	return mount
}

// WithPromotion returns a context whose queued requests move to ClassDemandRead once promoted is closed.
// A cache closes promoted when a reader starts to wait for a load that is under way, to avoid priority inversion.
func WithPromotion(ctx context.Context, promoted <-chan struct{}) context.Context {
	return context.WithValue(ctx, promotionKey{}, promoted)
}

// GetPromotion returns the channel that WithPromotion gave to ctx, or nil.
func GetPromotion(ctx context.Context) <-chan struct{} {
	promoted, _ := ctx.Value(promotionKey{}).(<-chan struct{})
	return promoted
}

// WithRemotePacing returns a context whose requests do not wait for this process's limit. Each must serve or follow a
// request that another node's limit has admitted, and the caller must bound their concurrency.
func WithRemotePacing(ctx context.Context) context.Context {
	return context.WithValue(ctx, pacedKey{}, true)
}

// HasRemotePacing reports whether ctx is from WithRemotePacing.
func HasRemotePacing(ctx context.Context) bool { return ctx.Value(pacedKey{}) != nil }

// WithProbe returns a context whose Get only tests whether the store replies. It does not wait for this process's
// limit, and its bytes are no progress. The caller must bound the rate of probes.
func WithProbe(ctx context.Context) context.Context { return context.WithValue(ctx, probeKey{}, true) }

// IsProbe reports whether ctx is from WithProbe.
func IsProbe(ctx context.Context) bool { return ctx.Value(probeKey{}) != nil }

// Pressure reports whether the store, rather than this process, limits the rate of requests.
type Pressure interface {
	// IsUnderPressure reports whether requests wait for the limit, or did so a moment ago. The store is then short
	// of requests long before bytes, so a caller should send fewer and larger ones. It never blocks.
	IsUnderPressure() bool
}
