package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestFlagsReachRequest(t *testing.T) {
	for line, expected := range map[string]string{
		"import src main --base old -m text": `Import ` +
			`{"base":"old","message":"text","name":"main","path":"$DIR/src","workspace_options":{}}`,
		"import --git /repo --rev v1 main": `Import ` +
			`{"git":true,"name":"main","path":"/repo","revision":"v1","workspace_options":{}}`,
		"fork main --no-mount --wait --name job": `Fork ` +
			`{"mount_options":{},"name":"job","no_mount":true,"ref":"main","wait":true,"workspace_options":{}}`,
		"fork main --label a=b=c --exclude x,y": `Fork ` +
			`{"mount_options":{},"ref":"main","workspace_options":{"exclude":["x,y"],"labels":{"a":"b=c"}}}`,
		"fork main --ttl 1d --keep-last 3": `Fork ` +
			`{"mount_options":{},"ref":"main","workspace_options":{"keep_last":"3","ttl":"86400s"}}`,
		"mount job m --force --owner 5:6": `MountWorkspace ` +
			`{"force":true,"mount_options":{"owner":{"gid":6,"uid":5}},"path":"$DIR/m","ref":"job"}`,
		"mount job --max-bytes 1KiB --autosave 1m": `MountWorkspace ` +
			`{"mount_options":{"autosave":"60s","max_bytes":"1024"},"ref":"job"}`,
		"mount a@1 --read-only --control-socket c": `MountWorkspace ` +
			`{"mount_options":{"control_socket":"$DIR/c"},"read_only":true,"ref":"a@1"}`,
		"checkpoint":               `CreateCheckpoint {"mount":"$DIR"}`,
		"status ./a/../b":          `GetStatus {"mount":"$DIR/a/../b"}`,
		"unmount job --checkpoint": `Unmount {"checkpoint":true,"mount":"job"}`,
		"discard job":              `Discard {"mount":"job"}`,
		"rescue job --name saved":  `Rescue {"mount":"job","name":"saved"}`,
		"restore job main@2":       `Restore {"mount":"job","ref":"main@2"}`,
		"restore main@2":           `Restore {"mount":"$DIR","ref":"main@2"}`,
		"diff job":                 `Diff {"new_ref":"job"}`,
		"diff a b":                 `Diff {"new_ref":"b","old_ref":"a"}`,
		"list -l a=b --older-than 1h -n 5": `ListWorkspaces ` +
			`{"older_than":"3600s","page_size":5,"selector":"a=b"}`,
		"export job out":                         `Export {"path":"$DIR/out","ref":"job"}`,
		"delete --selector a=b":                  `Delete {"selector":"a=b"}`,
		"delete --selector a=b -l c=d":           `Delete {"selector":"a=b,c=d"}`,
		"delete --older-than 2h --older-than 1h": `Delete {"older_than":"7200s"}`,
		"set main --protect=false --keep-last 0": `UpdateWorkspace {"keep_last":"0","name":"main","protected":false}`,
		"verify --all":                           `Verify {"all":true}`,
		"warm main --owner 1:2":                  `WarmTrunk {"name":"main","owner":{"gid":2,"uid":1}}`,
		"warm main --forget":                     `ForgetTrunk {"name":"main"}`,
		"gc --dry-run":                           `CollectGarbage {"dry_run":true}`,
	} {
		host := startFakeHost(t, nil)
		require.Zero(t, host.runTine(strings.Fields(line)...).status, line)
		require.Zero(t, decodeResult(t, host.runTine(append(strings.Fields(line), "--json")...).stdout).Error, line)
		require.Equal(t, []string{expected, expected}, host.getCalls())
	}
}

func TestUsageErrorsSendNothing(t *testing.T) {
	host := startFakeHost(t, nil)
	for _, line := range []string{
		"frok", "fork", "fork main --bogus", "fork main --owner bob", "fork main --owner 4294967295:0",
		"fork main --ttl 5",
		"fork main --label a", "fork main path --no-mount", "discard", "discard ", "checkpoint ", "rescue job",
		"set job", "verify",
		"verify a --all", "delete", "delete job -l a=b", "delete --selector= --older-than 1h", "import a b --rev c",
		"mount a --force --read-only", "export job -", "diff a --patch", "cluster stats", "completion tcsh", "dev kill",
	} {
		outcome := host.runTine(append(strings.Split(line, " "), "--json")...)
		require.Equal(t, 2, outcome.status, line)
		require.Equal(t, "invalid_argument", decodeResult(t, outcome.stdout).Error.Code, line)
	}
	require.Empty(t, host.getCalls())
}

func TestEmptyFlagSelectsNoDefault(t *testing.T) {
	host := startFakeHost(t, nil)
	for _, line := range []string{
		"fork main --advance", "fork main --name", "fork main --at", "fork main --default-at",
		"mount a --control-socket",
		"import --git a b --rev", "import a b --base", "checkpoint a --request-id", "list --socket",
		"follow a b --once --mirror", "cluster status --config", "dev status --dir",
	} {
		outcome := host.runTine(append(strings.Fields(line), "", "--json")...)
		require.Equal(t, 2, outcome.status, line)
		require.Contains(t, decodeResult(t, outcome.stdout).Error.Message, "the value is empty", line)
	}
	require.Empty(t, host.getCalls())
	require.Zero(t, host.runTine("checkpoint", "job", "--message", "").status)
	require.Zero(t, host.runTine("list", "--page-token", "", "--selector", "").status)
}

func TestRunRejectsAMessageBeforeItForks(t *testing.T) {
	host := startFakeHost(t, nil)
	for message, expected := range map[string]string{strings.Repeat("m", 4097): "limit is 4096", "\xff": "not UTF-8"} {
		outcome := host.runTine("run", "main", "--message", message, "--", "true")
		require.Equal(t, 125, outcome.status)
		require.Contains(t, outcome.stderr, expected)
	}
	require.Empty(t, host.getCalls())
}

func TestErrorsSetExitStatus(t *testing.T) {
	for code, expected := range map[errcode.Code]int{
		errcode.NotFound: 1, errcode.Unavailable: 3, errcode.Fenced: 4, errcode.LeaseHeld: 4,
		errcode.OutcomeUnknown: 5, errcode.UnsavedChanges: 6, errcode.Busy: 6,
	} {
		host := startFakeHost(t, map[string][]any{"Unmount": {code, code}})
		text := host.runTine("unmount", "job", "--request-id", "chosen")
		require.Equal(t, expected, text.status)
		require.Contains(t, text.stderr, string(code)+`: scripted \x1b[31mfailure`)
		require.Equal(t, code == errcode.OutcomeUnknown, strings.Contains(text.stderr, "--request-id chosen"))

		failure := decodeResult(t, host.runTine("--json", "unmount", "job").stdout).Error
		require.EqualValues(t, code, failure.Code)
		require.Equal(t, code == errcode.OutcomeUnknown, failure.RequestID != "")
	}
}

func TestVerifyFailsOnCorruptionAndKeepsCounts(t *testing.T) {
	host := startFakeHost(t, map[string][]any{"Verify": {`{"object_count": 9, "error_count": 2}`}})
	outcome := host.runTine("verify", "main", "--json")
	require.Equal(t, 1, outcome.status)
	require.Equal(t, 2, decodeResult(t, outcome.stdout).ErrorCount)
	require.Equal(t, "corrupt", decodeResult(t, outcome.stdout).Error.Code)
}

func TestLogFollowsPagesUpToLimit(t *testing.T) {
	host := startFakeHost(t, map[string][]any{"ListCheckpoints": {
		`{"checkpoints": [{"workspace": "job", "sequence": 9, "message": "two\nlines"}], "next_page_token": "a"}`,
		`{"checkpoints": [{"workspace": "job", "sequence": 8}], "next_page_token": "b"}`,
	}})
	outcome := host.runTine("log", "job", "--limit", "2")
	require.Regexp(t, `^REF .*\njob@9 .*"two\\nlines"\njob@8 .*\n$`, outcome.stdout)
	require.Contains(t, outcome.stderr, "--page-token b")
	require.Equal(t, `ListCheckpoints {"name":"job","page_size":1,"page_token":"a"}`, host.getCalls()[1])
}

func TestUnknownMountNameIsTriedAsPath(t *testing.T) {
	host := startFakeHost(t, map[string][]any{"GetStatus": {errcode.NotFound.Errorf(errcode.NoMountText)}})
	require.NoError(t, os.Mkdir(filepath.Join(host.directory, "target"), 0o755))
	require.NoError(t, os.Symlink("target", filepath.Join(host.directory, "link")))
	require.Zero(t, host.runTine("status", "link").status)
	require.Equal(t, []string{`GetStatus {"mount":"link"}`, `GetStatus {"mount":"$DIR/target"}`}, host.getCalls())
}

func TestShellCompletesWorkspaces(t *testing.T) {
	host := startFakeHost(t, map[string][]any{"ListWorkspaces": {`{"workspaces": [{"name": "main"}]}`}})
	require.Equal(t, "main\n:4\n", host.runTine("__complete", "fork", "").stdout)
}
