package inject

import (
	"errors"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
)

// recoverFailedLayers does what a mount's status tells an operator to do if a full disk has stopped its volume:
// it stops the jobs and restarts the daemon. That is counted under its own name, since unsynced writes may then be lost.
func (i *injection) recoverFailedLayers() error {
	host := client.New(client.Config{Socket: i.node.Socket, Timeout: time.Second})
	defer host.Close()
	// If the daemon does not answer, the check after its next fault finds the layer.
	listing, _ := host.ListWorkspaces(i.ctx, &tinev1.ListWorkspacesRequest{Local: true})
	for _, workspace := range listing.GetWorkspaces() {
		if workspace.GetState() == "writable" {
			continue
		}
		status, err := host.GetStatus(i.ctx, &tinev1.GetStatusRequest{Mount: workspace.GetPath()})
		if errors.Is(err, client.Corrupt) || strings.Contains(status.GetReason(), "restart the host daemon") {
			i.name = "host-restart-for-failed-layer"
			return i.recordStop(func() error {
				i.config.Recorders.Kill(i.node.Index)
				return errors.Join(i.killNodes(i.node), i.startNodes(i.node), i.config.Recorders.Start(i.node.Index, ""))
			}, i.node)
		}
	}
	return nil
}
