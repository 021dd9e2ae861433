package e2e

import (
	"testing"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestNewWorkerOutlastsAnUnusableCredentialsFile(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1, Store: devcluster.StoreLimited})
	h.importScript("main", "true")
	h.runScript(h.node.Directory, `file=$(sed -n "s/^store_credentials_file = '\(.*\)'/\1/p" `+h.node.ConfigPath+`)
		sed -i '1s/^/\xef\xbb\xbf/' "$file"`)
	h.runTine("host", "upgrade")
	h.importScript("later", "head -c 2M /dev/urandom > file")
}
