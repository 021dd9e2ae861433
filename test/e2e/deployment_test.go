package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

// readHostUnitSetting returns the words of one setting of the host's systemd unit.
func readHostUnitSetting(t *testing.T, name string) []string {
	unit, err := os.ReadFile("../../deploy/systemd/tine-host.service")
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^` + name + `=(.*)$`).FindStringSubmatch(string(unit))
	require.NotNil(t, match, name)
	return strings.Fields(match[1])
}

func TestHostUnitWaitsForTheLayersFilesystem(t *testing.T) {
	t.Parallel()
	layerDirectory := filepath.Join(string(config.NewNode(pki.RoleHost).DataDirectory), "layers")
	require.Contains(t, readHostUnitSetting(t, "RequiresMountsFor"), layerDirectory)
}

func TestHostUnitReloadsADaemonWithACustomSocket(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	previousPID := h.getWorkerPID()
	reload := strings.Join(readHostUnitSetting(t, "ExecReload"), " ")
	reload = strings.NewReplacer("/usr/bin/tine", "tine", "/etc/tine/host.toml", h.node.ConfigPath).Replace(reload)
	require.Contains(t, reload, h.node.ConfigPath)
	h.runScript(h.newDirectory(), "unset TINE_SOCKET; "+reload)
	require.NotEqual(t, previousPID, h.getWorkerPID())
}

func TestClusterInitGivesEachNodeTheStoresCredentials(t *testing.T) {
	t.Parallel()
	h := host{T: t}
	directory := t.TempDir()
	h.runScript(directory, `
		printf '[default]\naws_access_key_id = KEY\naws_secret_access_key = SECRET\n' > secret
		tine cluster init --dir prod --servers server1 --store-bucket tine --store-credentials-file secret
		rm secret
		tine cluster issue --dir prod host1
		mv prod/nodes/* .`)
	for name, role := range map[string]pki.Role{"server1": pki.RoleServer, "host1": pki.RoleHost} {
		node, err := config.LoadNode(role, filepath.Join(directory, name, string(role)+".toml"))
		require.NoError(t, err)
		content, err := os.ReadFile(node.Store.CredentialsFile)
		require.NoError(t, err)
		require.Contains(t, string(content), "SECRET")
		status, err := os.Stat(node.Store.CredentialsFile)
		require.NoError(t, err)
		require.EqualValues(t, 0o600, status.Mode().Perm())
	}
}
