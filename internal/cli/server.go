package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/base/heappace"
	"github.com/nuvola-labs/tine/internal/base/version"
	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/server"
)

const metricsHeaderTimeout = 10 * time.Second

func newServerCommand(a *application) *cobra.Command {
	return a.bindNodeSettings(&cobra.Command{
		Use:   "server",
		Short: "Run a replica of the control service",
		Long: "Runs a replica of the control service, in the foreground. " +
			"On an empty data directory it waits to catch up with\n" +
			"the others; a new cluster needs `tine cluster bootstrap` first.\n\n" + settingsHelp,
		Example: "  tine server --config /etc/tine/server.toml",
	}, pki.RoleServer, runServer)
}

func runServer(command *cobra.Command, node *config.Node, logger *slog.Logger) error {
	registry := prometheus.NewRegistry()
	settings, _, err := node.OpenServerConfig(logger, registry)
	if err != nil {
		return err
	}
	settings.Health = new(server.Health)
	stopMetrics, err := serveMetrics(node, registry, settings.Credentials, settings.Health, logger)
	if err != nil {
		return err
	}
	defer stopMetrics()
	logger.Info(
		"starting", "version", version.Get(), "server", settings.Credentials.Identity().Name, "listen",
		settings.ListenAddress,
	)
	go heappace.Run(command.Context())
	return server.Run(command.Context(), settings)
}

// serveMetrics adds the metrics that every node has to registry, and serves /metrics and /healthz until stop.
func serveMetrics(
	node *config.Node, registry *prometheus.Registry, credentials *pki.Credentials, health http.Handler,
	logger *slog.Logger,
) (stop func(), err error) {
	registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		credentials.NewExpiryCollector(),
	)
	if node.MetricsAddress == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", node.MetricsAddress)
	if err != nil {
		return nil, fmt.Errorf("metrics_listen: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.Handle("GET /healthz", health)
	metrics := &http.Server{Handler: mux, ReadHeaderTimeout: metricsHeaderTimeout}
	go func() {
		if err := metrics.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("stopped serving metrics", "error", err)
		}
	}()
	return func() { _ = metrics.Close() }, nil // The process is about to exit.
}
