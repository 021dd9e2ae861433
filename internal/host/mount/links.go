package mount

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// linkLoadTimeout is for how long after its recovery a mount waits for the hard links of its base. The daemon serves
// no call until every mount has had its first try.
const linkLoadTimeout = time.Second

// loadLinks is layer.Lower.LoadLinks. It leaves the wait for the store to a goroutine, and fails until that has ended.
// The layer serializes its calls.
func (m *Mount) loadLinks(ctx context.Context, nodeIDs []uint64) error {
	lower := m.manager.Lower
	withoutFetching, cancel := context.WithCancel(ctx)
	cancel()
	if lower.LoadLinks(withoutFetching, m.lowerPath, nodeIDs) == nil {
		return nil
	}
	if m.linkLoad == nil {
		result := make(chan error, 1)
		m.linkLoad = result
		m.manager.background.Go(func() { result <- lower.LoadLinks(m.lifetime, m.lowerPath, nodeIDs) })
	}
	select {
	case err := <-m.linkLoad:
		m.linkLoad = nil
		if err != nil {
			return err
		}
		return lower.LoadLinks(withoutFetching, m.lowerPath, nodeIDs) // The result may be old.
	case <-time.After(max(time.Until(m.openedAt.Add(linkLoadTimeout)), time.Millisecond)):
		return errcode.Unavailable.Errorf("the mount waits for the store, to read the hard links that it has changed")
	}
}
