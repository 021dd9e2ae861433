package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// reservationDuration covers one pass of an operator or a script over all servers.
const reservationDuration = 10 * time.Minute

const reservationText = "Tine restore reservation, format version 1. It can be deleted.\n"

// ReserveRestore announces that serverName is preparing the restore or recovery that follows last. It fails with
// errcode.AlreadyExists if another server has recently done so. Two concurrent calls may both succeed.
// The caller deletes key if it abandons the restore.
func (r Repository) ReserveRestore(ctx context.Context, last Restore, serverName string) (key string, err error) {
	prefix := fmt.Sprintf("%s/backups/reservations/%d-", r.ClusterID, last.CommandIndex)
	for object, err := range r.Store.List(ctx, prefix, "") {
		if err != nil {
			return "", fmt.Errorf("list the pending restores of the catalog: %w", err)
		}
		// The name is TIME-RANDOM-SERVER.
		name := strings.TrimPrefix(object.Key, prefix)
		parts := strings.SplitN(name, "-", 3)
		if len(parts) == 3 && parts[2] != serverName && time.Since(parseNameTime(name)).Abs() < reservationDuration {
			return "", errcode.AlreadyExists.Errorf("server %q has just restored or recovered the catalog, and only "+
				"one server may: start this one on an empty data directory. To use this server instead, empty that "+
				"one's directory, and delete the object %q or wait %s", parts[2], object.Key, reservationDuration)
		}
	}
	key = fmt.Sprintf("%s%s-%s-%s", prefix, time.Now().UTC().Format(timeLayout), rand.Text()[:8], serverName)
	return key, r.Store.Put(ctx, key, []byte(reservationText))
}
