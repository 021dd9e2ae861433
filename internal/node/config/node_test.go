package config_test

import (
	"os"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/server/consensus"
)

func TestExamplesLoadAndEverySettingIsDocumented(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/configuration.md")
	require.NoError(t, err)
	for _, role := range pki.ListRoles() {
		node, err := config.LoadNode(role, "../../../deploy/config/"+string(role)+".toml")
		require.NoError(t, err)
		addresses, err := node.GetServerAddresses()
		require.NoError(t, err)
		require.Len(t, addresses, 5)
		node.Flags.VisitAll(func(flag *pflag.Flag) {
			row := "| `" + strings.ReplaceAll(flag.Name, "-", "_") + "` |"
			require.True(t, strings.Contains(string(manual), row), "docs/configuration.md has no row %s", row)
		})
	}
}

func TestWorkerGetsSupervisorSettings(t *testing.T) {
	supervisor := config.NewNode(pki.RoleHost)
	require.NoError(t, supervisor.Flags.Parse([]string{
		"--servers=127.0.0.1", "--listen=:9", "--metrics-listen=", "--log-level=debug", "--cache-size=1kB",
		"--store-dir=relative",
	}))
	require.NoError(t, supervisor.DetectPeerAddress())
	worker := config.NewNode(pki.RoleHost)
	require.NoError(t, worker.Flags.Parse(config.FormatArguments(supervisor.Flags)))
	supervisor.Flags = nil
	worker.Flags = nil
	require.Equal(t, supervisor, worker)
	require.Equal(t, "127.0.0.1:9", worker.Host.PeerAddress)
}

func TestMembersTakeDefaultNameAndPort(t *testing.T) {
	members, err := config.ParseMembers([]string{"a=10.0.0.1:1", " b.example.com", "c=[::1]", "10.0.0.4:4"})
	require.NoError(t, err)
	require.Equal(t, []consensus.Member{
		{Name: "a", Address: "10.0.0.1:1"}, {Name: "b.example.com", Address: "b.example.com:7400"},
		{Name: "c", Address: "[::1]:7400"}, {Name: "10.0.0.4", Address: "10.0.0.4:4"},
	}, members)
	invalidLists := [][]string{
		{""},
		{"a="},
		{"a=:1"},
		{"a=b:0"},
		{"a=b:70000"},
		{"https://a"},
		{"../a=b"},
		{"a=x", "a=y"},
		{"a=x", "b=x"},
	}
	for _, entries := range invalidLists {
		_, err := config.ParseMembers(entries)
		require.ErrorIs(t, err, errcode.InvalidArgument, "%q", entries)
	}
}

func FuzzParseMembers(f *testing.F) {
	f.Add("a=[::1]:7")
	f.Fuzz(func(t *testing.T, entry string) {
		members, err := config.ParseMembers([]string{entry})
		if err != nil {
			require.ErrorIs(t, err, errcode.InvalidArgument)
			return
		}
		again, err := config.ParseMembers([]string{members[0].Name + "=" + members[0].Address})
		require.NoError(t, err)
		require.Equal(t, members, again)
	})
}
