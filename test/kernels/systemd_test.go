package kernels

import "testing"

func TestJobOutlastsAKillOfTheHostUnit(t *testing.T) {
	programs := t.TempDir()
	runCommand(t, repositoryRoot,
		"go", "build", "-tags", "failpoint,guest", "-buildvcs=false", "-ldflags=-w", "-o", programs+"/", "./cmd/tine")
	runCommand(t, ".", "cp", "testdata/systemd.sh", repositoryRoot+"/deploy/systemd/tine-host.service", programs)
	t.Log(runGuest(t, "6.12", programs, layerCoreCount, "bash /guest/programs/systemd.sh"))
}
