package server

import (
	"fmt"
	"net/http"
	"sync/atomic"

	"github.com/nuvola-labs/tine/internal/consensus"
)

// Health is an HTTP health check. It answers 200 while its server has rejoined and knows a leader, and otherwise 503
// with the reason. The zero value is ready for Config.Health.
type Health struct {
	node atomic.Pointer[consensus.Node]
}

func (h *Health) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	node := h.node.Load()
	if node == nil {
		http.Error(writer, "the server is not running", http.StatusServiceUnavailable)
		return
	}
	status := node.GetStatus()
	description := fmt.Sprintf("role %s, rejoin phase %s, term %d, leader %q", status.Role, status.RejoinPhase, status.Term, status.Leader.Name)
	if status.RejoinPhase != "active" || status.Role == "removed" || status.Leader.Name == "" {
		http.Error(writer, description, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, description)
}
