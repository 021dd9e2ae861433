package inject

import (
	"time"
)

// bundleStepTimeout covers one slot of each follower, since they take turns at writing.
const bundleStepTimeout = 5 * time.Second

// drawBundleStep returns a step that the server reaches in its present role.
func (i *injection) drawBundleStep() string {
	if IsLeader(i.node.Node) {
		return "bundle-before-record"
	}
	return []string{"bundle-before-put", "bundle-after-put"}[i.random.IntN(2)]
}

func (i *injection) crashServerAtBundleStep() error {
	isReached, _, err := i.waitForStep(i.drawBundleStep(), ".crash", bundleStepTimeout)
	if !isReached {
		return err
	}
	return i.restartNodes(i.drawShortDuration(), i.node)
}

// pauseServerAtBundleStep stops a server for long enough that another takes over its bundle. The server then continues
// with a number that is closed.
func (i *injection) pauseServerAtBundleStep() error {
	isReached, release, err := i.waitForStep(i.drawBundleStep(), ".pause", bundleStepTimeout)
	if !isReached {
		return err
	}
	defer release()
	return i.pauseNodes(i.drawDuration(3*time.Second, 5*time.Second), i.node)
}
