package server

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
)

// Health is an HTTP health check. It returns 200 while its server has rejoined, knows a leader, has its staged
// packs and does not reject its store, and otherwise 503 with the reason.
// The zero value is ready for Config.Health.
type Health struct {
	server atomic.Pointer[server]
}

func (h *Health) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	s := h.server.Load()
	if s == nil {
		http.Error(writer, "the server is not running", http.StatusServiceUnavailable)
		return
	}
	if err := s.exclusivity.getRejection(); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	status := s.node.GetStatus()
	description := fmt.Sprintf(
		"role %s, rejoin phase %s, term %d, leader %q",
		status.Role, status.RejoinPhase, status.Term, status.Leader.Name,
	)
	if status.RejoinPhase != "active" || status.Role == "removed" || status.Leader.Name == "" {
		http.Error(writer, description, http.StatusServiceUnavailable)
		return
	}
	if err := s.store.checkHealth(context.Background()); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	if err := s.staging.CheckHealth(); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, description)
}
