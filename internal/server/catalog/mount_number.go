package catalog

import (
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// hasEndedInLostLog reports whether an unclaimed mount of a restored catalog was released in the log that the restore
// has lost. The host has deleted the record of such a mount, so only the number shows that its disk had one. Without a
// number, the instance that has the session is trusted.
func hasEndedInLostLog(mountID string, host *catalogv1.Host, request *controlv1.ReconcileRequest) bool {
	series := naming.GetMountSeries(mountID)
	if series == "" {
		return host.GetInstanceId() == request.GetInstanceId()
	}
	return slices.ContainsFunc(request.GetLastMountIds(), func(lastID string) bool {
		return naming.GetMountSeries(lastID) == series && mountID <= lastID
	})
}
