package kernels

import "testing"

func TestJobOutlastsAKillOfTheHostUnit(t *testing.T) {
	t.Parallel()
	programs := t.TempDir()
	runCommand(t, repositoryRoot,
		"go", "build", "-tags", "failpoint,guest", "-buildvcs=false", "-ldflags=-w", "-o", programs+"/", "./cmd/tine")
	runCommand(t, ".", "cp", "testdata/systemd.sh", repositoryRoot+"/deploy/systemd/tine-host.service", programs)
	t.Log(runGuest(t, guest{version: "6.12", coreCount: layerCoreCount}, programs,
		"bash /guest/programs/systemd.sh"))
}
