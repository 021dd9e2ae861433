package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func (h host) createToken(arguments ...string) reply {
	h.Helper()
	return h.runTine(append([]string{"token", "create", "--dir", h.cluster.Directory()}, arguments...)...)
}

func (h host) getGateway(index int) devcluster.Node {
	return h.cluster.ListNodes(devcluster.RoleGateway)[index]
}

// throughGateway runs commands with a gateway's URL and a token, and with no socket.
func (h host) throughGateway(index int, token string) host {
	gateway := h.getGateway(index)
	h.prefix = append(h.prefix[:len(h.prefix):len(h.prefix)],
		"env", "TINE_SOCKET=/nonexistent", "TINE_ENDPOINT="+gateway.GetURL(), "TINE_TOKEN="+token)
	return h
}

// newGatewayClient returns a client of the gateways with those indexes.
func (h host) newGatewayClient(token string, indexes ...int) *client.Client {
	var urls []string
	for _, index := range indexes {
		gateway := h.getGateway(index)
		urls = append(urls, gateway.GetURL())
	}
	remote := client.New(client.Config{Endpoint: strings.Join(urls, ","), Token: token})
	h.Cleanup(remote.Close)
	return remote
}

type auditRecord struct {
	Method, Code, Host, Checkpoint string
	Deleted                        []string
	Request                        map[string]any
	Caller                         struct {
		TokenID       string `json:"token_id"`
		TokenName     string `json:"token_name"`
		ControlSocket string `json:"control_socket"`
		UID           *uint32
		PID           int
	}
}

// readAudit returns the records of one method and code in the audit log of node.
func (h host) readAudit(node devcluster.Node, method, code string) (records []auditRecord) {
	h.Helper()
	content, _ := os.ReadFile(node.GetAuditLogPath()) // A node with no record has no file.
	for line := range strings.Lines(string(content)) {
		var record auditRecord
		require.NoError(h, json.Unmarshal([]byte(line), &record), line)
		if record.Method == method && record.Code == code {
			records = append(records, record)
		}
	}
	return records
}

func TestMainJobNeedsOnlyAURLAndAToken(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{MinGatewayCount: 1})
	token := first.createToken("--write", "*", "--uid", jobUser, "--name", "team")
	remote := first.asUser("5151").throughGateway(0, token.Token)
	work := first.newDirectory()
	require.NoError(t, os.Chown(work, 5151, 5151))
	remote.runScript(work, `mkdir -p source/directory; cd source; echo text > README.md; ln README.md directory/link
		ln -s /etc/passwd outside; head -c 3000000 /dev/urandom > large; chmod 750 directory; touch $'\xff'`)
	remote.requireError("not_found", "absent", "import", work+"/absent", "main")
	imported := remote.runTine("import", work+"/source", "main")
	require.Equal(t, first.runTine("import", work+"/source", "local").Digest, imported.Digest)

	forked := remote.runTine("fork", "main", "--name", "job", "--host", "host0", "--autosave", "1h", "--at", "/src")
	require.Equal(t, "host0", forked.Host)
	require.Equal(t, jobOwner+"\n", first.runScript(forked.Path, "stat -c %u:%g ."))
	remote.runScript(work, `echo edit | tine write job README.md --append; tine write job new/copy < source/large`)
	remote.requireError("failed_precondition", "escapes", "write", "job", "outside")
	remote.requireError("invalid_argument", "relative", "write", "job", "../escape")
	saved := remote.runTine("checkpoint", "job", "-m", "First edit")
	require.Equal(t, "host0 1", fmt.Sprint(saved.Host, " ", saved.Sequence))
	require.Contains(t, remote.runScript(work, "tine diff job --patch"), "+edit")

	first.runScript(forked.Path, "echo unsaved > unsaved")
	moved := remote.runTine("move", "job", "--request-id", "move")
	require.Equal(t, "host1", moved.Host)
	require.Equal(t, moved.MountID, remote.runTine("move", "job", "--request-id", "move").MountID)
	require.Equal(t, "unsaved\n", second.runScript(moved.Path, "cat unsaved"))
	require.Empty(t, first.runTine("list", "--local").Workspaces)
	require.Contains(t, second.runScript("", "tine status job --json"), `"/src"`)
	require.Contains(t, second.runScript(second.node.DataDirectory, "grep -rho '\"autosave\": *[0-9]*' mounts"),
		"3600000000000")
	require.Equal(t, "host1", remote.runTine("restore", moved.MountID, "@1").Host)
	require.Equal(t, "host1", remote.runTine("unmount", "job").Host)
	remote.runScript(work, `tine export job result; cmp result/new/copy source/large; grep edit result/README.md`)

	remote.runScript(work, `git init -q repository; cd repository; echo one > file; git add file
		git -c user.name=a -c user.email=a@example.com commit -qm one
		git remote add origin https://user:secret@example.com/repository; tine import --git . trunk`)
	checkout := remote.runTine("fork", "trunk")
	require.Equal(t, "one\nhttps://example.com/repository\n", first.asUser(jobUser).runScript(checkout.Path,
		"git status --short; git log --format=%s; git remote get-url origin"))

	for _, node := range []devcluster.Node{first.getGateway(0), first.node} {
		record := first.readAudit(node, "CreateCheckpoint", "ok")[0]
		require.Equal(t, []string{token.ID, "team", "job@1"},
			[]string{record.Caller.TokenID, record.Caller.TokenName, record.Checkpoint})
	}
	local := first.readAudit(first.node, "Import", "ok")[0]
	require.Equal(t, "local", local.Request["name"])
	require.Equal(t, new(uint32(0)), local.Caller.UID)
	require.NotZero(t, local.Caller.PID)
}

func TestTokenReachesOnlyItsWorkspaces(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{MinGatewayCount: 1})
	first.importScript("main", "echo text > file")
	other := first.throughGateway(0, first.createToken("--read", "main", "--write", "secret*").Token)
	secret := other.runTine("fork", "main", "--name", "secret", "--label", "kind=job", "--request-id", "shared")
	first.runScript(secret.Path, "echo payroll > file")
	digest := other.runTine("checkpoint", "secret").Digest
	other.runTine("fork", "secret", "--name", "secret2", "--no-mount", "--label", "kind=job")
	first.runTine("fork", "secret", "--name", "a-copy", "--no-mount")
	first.runTine("delete", "a-copy")

	token := first.createToken("--read", "main", "--write", "a-*")
	own := first.throughGateway(0, token.Token)
	mounted := own.runTine("fork", "main", "--request-id", "shared")
	require.True(t, strings.HasPrefix(mounted.Workspace, "a-"), mounted.Workspace)
	own.runTine("fork", "main", "--name", "a-idle", "--no-mount", "--label", "kind=job")
	source := first.newDirectory()
	deniedCommands := []string{
		"fork secret", "fork absent", "fork main --name secret3", "fork main --advance secret", "fork main /tmp/path",
		"fork main --control-socket /tmp/socket", "fork main --owner 0:0", "fork main --label tine/derived-from=secret",
		"mount secret --force", "mount secret@1 --read-only", "mount main", "status secret", "status " + secret.Path,
		"checkpoint secret", "unmount secret", "discard secret", "move secret", "write secret file", "log secret",
		"rescue secret --name a-stolen", "rescue MINE --name secret3", "restore MINE secret", "advance MINE secret",
		"restore secret main", "diff secret", "diff main secret", "diff secret main", "export secret " + source,
		"set secret --label a=b", "set main --protect=false", "delete secret2", "delete main", "checkpoint main",
		"discard main", "import " + source + " secret3", "import " + source + " a-new --base secret", "list --local",
		"verify main", "gc", "host status", "host drain",
	}
	for _, command := range deniedCommands {
		arguments := strings.Fields(strings.ReplaceAll(command, "MINE", mounted.MountID))
		own.requireError("permission_denied", "", arguments...)
	}
	require.Contains(t, own.runScript("", "! tine diff secret main --patch"), "permission_denied")
	absentCommands := []string{
		"fork " + digest, "mount --read-only " + digest, "diff main " + digest, "restore MINE " + digest,
		"export " + digest + " " + source, "import " + source + " a-new --base " + digest, "status THEIRS",
		"checkpoint THEIRS", "discard THEIRS", "move THEIRS", "write THEIRS file", "restore THEIRS main",
	}
	for _, command := range absentCommands {
		arguments := strings.NewReplacer("MINE", mounted.MountID, "THEIRS", secret.MountID).Replace(command)
		result := own.tryTine(strings.Fields(arguments)...)
		require.Equal(t, "not_found", result.Error.Code, "%s: %s", command, result.Error.Message)
		require.NotContains(t, result.Error.Message, "secret", command)
	}
	other.runTine("fork", digest, "--no-mount")

	first.runTine("fork", "secret", "--name", "a-shared", "--no-mount")
	require.NotContains(t, own.runScript("", "tine list --json; tine list --limit 3 --json; tine log a-shared --json"),
		"secret")
	own.runTine("delete", "--selector", "kind=job")
	own.requireError("not_found", "", "log", "a-idle")
	other.runTine("log", "secret2")
	deletions := append(first.readAudit(first.node, "Delete", "ok"), first.readAudit(second.node, "Delete", "ok")...)
	require.True(t, slices.ContainsFunc(deletions, func(record auditRecord) bool {
		return record.Caller.TokenID == token.ID && slices.Equal(record.Deleted, []string{"a-idle"})
	}), "%+v", deletions)

	readOnly := own.runTine("mount", "main@1", "--read-only", "--request-id", "read")
	require.Equal(t, readOnly.MountID, own.runTine("mount", "main@1", "--read-only", "--request-id", "read").MountID)
	other.requireError("permission_denied", "", "unmount", "main")
	own.runTine("unmount", "main")
	reader := first.throughGateway(0, first.createToken("--read", "*").Token)
	require.Equal(t, secret.Host, reader.runTine("status", "secret").Host)
	for _, selector := range []string{"secret", secret.MountID} {
		reader.requireError("permission_denied", "may not write", "discard", selector)
	}
	denial := first.readAudit(first.getGateway(0), "Delete", "permission_denied")[0]
	require.Equal(t, []any{token.ID, "secret2"}, []any{denial.Caller.TokenID, denial.Request["name"]})
}

func TestGatewayRejectsBadCallers(t *testing.T) {
	t.Parallel()
	first, _ := startHosts(t, devcluster.Options{MinGatewayCount: 1, ServerCount: 1})
	gateway := first.getGateway(0)
	token := first.createToken("--write", "*")
	expiring := first.throughGateway(0, first.createToken("--write", "*", "--ttl", "1s").Token)
	post := func(token, method, body string) string {
		return first.runScript(gateway.Directory, fmt.Sprintf(`%s | curl -sS -i --cacert ca.pem --json @- `+
			`-H 'Authorization: Bearer %s' %s/tine.v1.HostService/%s`, body, token, gateway.GetURL(), method))
	}
	require.Regexp(t, `(?s)^HTTP/2 200.*"workspaces"`, post(token.Token, "ListWorkspaces", "echo {}"))
	require.Regexp(t, `(?s)^HTTP/2 401.*no token`, post("", "ListWorkspaces", "echo {}"))
	require.Regexp(t, `^HTTP/2 401`, post(token.Token[:len(token.Token)-4]+"AAAA", "ListWorkspaces", "echo {}"))
	require.Regexp(t, `(?s)^HTTP/2 400.*selecter`, post(token.Token, "Delete", `echo '{"selecter": "a"}'`))
	require.Regexp(t, `(?s)^HTTP/2 400.*exceeds its limit`, post(token.Token, "Fork", "head -c 1100000 /dev/zero"))
	require.Regexp(t, `(?s)^HTTP/2 403.*path of a host`,
		post(token.Token, "Import", `echo '{"name": "a", "path": "/etc"}'`))
	first.requireError("invalid_argument", "root", "token", "create", "--dir", first.cluster.Directory(),
		"--write", "*", "--uid", "0")

	remote := first.throughGateway(0, token.Token)
	remote.runTine("list")
	first.runTine("token", "revoke", "--dir", first.cluster.Directory(), token.ID)
	first.waitUntil("the revocation", func() bool {
		return strings.Contains(remote.tryTine("list").Error.Message, "has been revoked")
	})
	first.waitUntil("the expiry", func() bool {
		return strings.Contains(expiring.tryTine("list").Error.Message, "the token expired")
	})
	require.Equal(t, token.ID, first.readAudit(gateway, "ListWorkspaces", "permission_denied")[2].Caller.TokenID)
}

func TestUploadedBytesRevealNothingOfAnotherToken(t *testing.T) {
	t.Parallel()
	first, _ := startHosts(t, devcluster.Options{MinGatewayCount: 1, ServerCount: 1})
	first.importScript("main", "true")
	source := first.newDirectory()
	first.runScript(source, "head -c 2000000 /dev/urandom > secret")
	saveSecret := func(token string) uint64 {
		remote := first.throughGateway(0, token)
		mount := remote.runTine("fork", "main", "--host", "host0")
		first.runScript(source, "cp secret "+mount.Path)
		return remote.runTine("checkpoint", mount.MountID).UploadedBytes
	}
	token := first.createToken("--read", "main", "--write", "a-*").Token
	saveSecret(token)
	require.Less(t, saveSecret(token), uint64(100_000))
	require.Greater(t, saveSecret(first.createToken("--read", "main", "--write", "b-*").Token), uint64(2_000_000))
}
