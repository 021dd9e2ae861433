package config

import (
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/pflag"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/gateway"
	"github.com/nuvola-labs/tine/internal/protocol/audit"
)

func addGatewayFlags(flags *pflag.FlagSet, settings *gateway.Config) {
	flags.Var((*Path)(&settings.PublicCertificatePath), "public-certificate-file",
		"certificate chain and key that callers see (default: certificate-file)")
	flags.IntVar(&settings.CallRate, "token-call-rate", gateway.DefaultCallRate,
		"limit on the `count` of one token's changes and status calls a second")
	flags.IntVar(&settings.ReadRate, "token-read-rate", gateway.DefaultReadRate,
		"limit on the `count` of one token's listings and diffs a second, and likewise of its streams")
}

// OpenGatewayConfig returns the configuration of a gateway, less its Registerer, and creates its data directory.
func (n *Node) OpenGatewayConfig(logger *slog.Logger) (settings gateway.Config, err error) {
	settings = n.Gateway
	if min(settings.CallRate, settings.ReadRate) < 1 {
		return settings, errcode.InvalidArgument.Errorf(
			"token_call_rate = %d, token_read_rate = %d: expected at least 1", settings.CallRate, settings.ReadRate)
	}
	settings.Logger = logger
	settings.AuditLogPath = filepath.Join(string(n.DataDirectory), audit.FileName)
	if settings.Servers, err = n.GetServerAddresses(); err != nil {
		return settings, err
	}
	if settings.Credentials, err = n.LoadCredentials(logger); err != nil {
		return settings, err
	}
	return settings, os.MkdirAll(string(n.DataDirectory), 0o700)
}
