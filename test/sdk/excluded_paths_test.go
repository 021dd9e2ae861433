package sdk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

func TestUploadOfAnSDKOmitsExcludedPaths(t *testing.T) {
	t.Parallel()
	const failure = "the archive has the content of an excluded file"
	if knownbug.ExpectFailure(t, "sdk-upload-sends-excluded-paths", failure) {
		return
	}
	f := newFixture(t, 1)
	f.environment = []string{
		"TINE_ENDPOINT=" + f.ListNodes(devcluster.RoleGateway)[0].GetURL(),
		"TINE_TOKEN=" + f.runScript(`tine token create --dir cluster --write '*'`),
	}
	// A wrapper of tar copies the archive that the SDK sends.
	archived := f.runScript(`mkdir source bin; echo saved > source/file; echo secret > source/.env
		printf '#!/bin/sh\n%s "$@" | tee %s\n' $(command -v tar) $PWD/sent.tar > bin/tar; chmod +x bin/tar
		PATH=$PWD/bin:$PATH PYTHONPATH=$ROOT/sdk/python/src $ROOT/.tools/sdk/python/bin/python -B -c 'import tine
options = tine.WorkspaceOptions(exclude=[".env"])
tine.Client().import_source(name="main", path="source", workspace_options=options)'
		tar -xOf sent.tar`)
	require.Contains(t, archived, "saved")
	require.NotContains(t, archived, "secret", failure)
}
