package bench

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
)

// labelKey marks every workspace that a benchmark creates. Its value is the run's id.
const labelKey = "bench"

// host is a real host daemon.
type host struct {
	*client.Client
	// name is the socket's path if the daemon may be down when the run begins.
	name string
	// isWiped is true once the run has stopped the daemon and emptied its caches, so its counters restart at 0.
	isWiped bool
}

// connectHost fails if the daemon is down, unless mayBeDown is set.
func connectHost(ctx context.Context, socket string, timeout time.Duration, mayBeDown bool) (*host, error) {
	h := &host{Client: client.New(client.Config{Socket: socket, Timeout: timeout}), name: socket}
	if mayBeDown {
		return h, nil
	}
	status, err := h.GetHostStatus(ctx, nil)
	if err != nil {
		h.Close()
		return nil, err
	}
	h.name = status.GetName()
	return h, nil
}

func (h *host) scrapeMetrics(ctx context.Context) (metrics, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	text, err := h.GetMetrics(ctx)
	if err != nil {
		return nil, err
	}
	return parseMetrics(bytes.NewReader(text))
}

func formatRef(checkpoint *tinev1.Checkpoint) string {
	return fmt.Sprintf("%s@%d", checkpoint.GetWorkspace(), checkpoint.GetSequence())
}

func (r *run) getLabels() map[string]string { return map[string]string{labelKey: r.id} }

func (r *run) getSelector() string { return labelKey + "=" + r.id }

// importTree imports on the first host, records that in series, and returns the checkpoint's ref.
// Only a lack of progress times it out.
func (r *run) importTree(ctx context.Context, series string, request *tinev1.ImportRequest) (ref string, err error) {
	request.WorkspaceOptions = &tinev1.WorkspaceOptions{Labels: r.getLabels()}
	start := time.Now()
	response, err := r.hosts[0].Import(ctx, request)
	r.Record(series, start, err)
	r.AddSum(series+".uploaded_bytes", float64(response.GetUploadedBytes()))
	return formatRef(response.GetCheckpoint()), err
}

// collectGarbage runs one collection, and records it in series.
func (r *run) collectGarbage(ctx context.Context, series string) error {
	return r.RecordCall(series, func() error {
		response, err := r.hosts[0].CollectGarbage(ctx, nil)
		r.AddSum(series+".deleted_pack_count", float64(response.GetDeletedPackCount()))
		return err
	})
}

func (r *run) deleteWorkspaces(ctx context.Context) error {
	response, err := r.hosts[0].Delete(ctx, &tinev1.DeleteRequest{Selector: r.getSelector()})
	if err == nil && response.GetSkippedCount() > 0 {
		return fmt.Errorf("%d workspaces are still mounted", response.GetSkippedCount())
	}
	return err
}
