package cli

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/base/version"
	"github.com/nuvola-labs/tine/internal/gateway"
	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

func newGatewayCommand(a *application) *cobra.Command {
	return a.bindNodeSettings(&cobra.Command{
		Use:   "gateway",
		Short: "Serve the API over TLS for the whole fleet, to callers with a token",
		Long: "Runs a replica of the gateway, in the foreground. It keeps no state, so any number can run.\n" +
			"Callers set TINE_ENDPOINT to its URL, and TINE_TOKEN to a result of `tine token create`.\n\n" +
			settingsHelp,
		Example: "  tine gateway --config /etc/tine/gateway.toml",
	}, pki.RoleGateway, runGateway)
}

func runGateway(command *cobra.Command, node *config.Node, logger *slog.Logger) error {
	settings, err := node.OpenGatewayConfig(logger)
	if err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	settings.Registerer = registry
	replica, err := gateway.New(settings)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", node.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	defer listener.Close()
	health := http.HandlerFunc(replica.ServeHealth)
	stopMetrics, err := serveMetrics(node, registry, settings.Credentials, health, logger)
	if err != nil {
		return err
	}
	defer stopMetrics()
	logger.Info("starting", "version", version.Get(), "gateway", settings.Credentials.Identity().Name,
		"listen", listener.Addr().String())
	return replica.Serve(command.Context(), listener)
}
