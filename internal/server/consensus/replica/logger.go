package replica

import (
	"log/slog"

	"go.etcd.io/raft/v3"
)

// newRaftLogger sends Raft's own log to logger at debug level. Raft names servers by id, so callers log the events
// that matter themselves. A broken invariant still panics with its message.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
}
