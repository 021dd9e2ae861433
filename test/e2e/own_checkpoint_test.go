package e2e

import (
	"fmt"
	"testing"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestForkOfAHostsOwnCheckpointReadsNoPackFromTheStore(t *testing.T) {
	t.Parallel()
	hosts := startHostGroup(t, devcluster.Options{})
	// The large directories take more than 256 KiB, so a first mount has their owners load them.
	hosts[0].importScript("main", `for directory in {0..29}; do
		mkdir $directory; head -c 300000 /dev/urandom | split -b 1000 - $directory/; done`)
	writer := hosts[1]
	mountPath := writer.runTine("fork", "main", "--name", "job").Path
	writer.runScript(mountPath, "cat */* > /dev/null")
	hosts.requireNoPackReads(hosts, func() {
		for index := range 6 {
			writer.runScript(mountPath, fmt.Sprintf("echo edit > %d/new", index))
			writer.runTine("checkpoint", "job")
			writer.runScript(writer.runTine("fork", "job").Path, fmt.Sprintf("grep -q edit %d/new", index))
		}
	})
}
