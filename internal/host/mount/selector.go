package mount

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
)

// anyPhase makes findMount reject a name that several mounts have.
const anyPhase lease.Phase = -1

// findMount is selectMount, and binds the call's request id to the result. A repetition gets that mount or an error.
func (g *Manager) findMount(c *call.Call, selector string, preferredPhase lease.Phase) (*Mount, error) {
	if id := c.Request.GetMountID(); id != "" {
		if !g.hasMount(id) {
			return nil, newRemovedMountError(c)
		}
		selector = id
	}
	m, err := g.selectMount(c, selector, preferredPhase)
	if err == nil {
		c.Request.SetTarget(m.getTarget())
		c.Request.RecordTarget()
	}
	return m, err
}

// Describe returns the mount that selector selects, as for any other call on a mount.
func (g *Manager) Describe(c *call.Call, selector string) (Info, error) {
	m, err := g.findMount(c, selector, lease.Held)
	if err != nil {
		return Info{}, err
	}
	return m.describe(), nil
}

func newRemovedMountError(c *call.Call) error {
	return errcode.NotFound.Errorf(
		"another call has removed the mount that request %q chose: a later mount needs a new request id", c.RequestID)
}

func (m *Mount) getTarget() requestlog.Target {
	return requestlog.Target{MountID: m.record.ID, Workspace: m.getName(), Path: m.record.Path}
}

// isBeingMade reports whether selector is the path or the id of a mount that is not in the table yet.
func (g *Manager) isBeingMade(selector string) bool {
	for _, value := range g.reconcilers.Range {
		info, isUnbuilt := value.(*reconciler).describeUnbuilt()
		if isUnbuilt && (selector == info.Name || filepath.Clean(selector) == info.Path) {
			return true
		}
	}
	return g.mounts.isReserved(selector)
}

// selectMount returns the mount that a workspace name, a mount id or a translated path selects, if the caller may use
// it. Of several mounts of one workspace it returns the one in preferredPhase.
func (g *Manager) selectMount(c *call.Call, selector string, preferredPhase lease.Phase) (*Mount, error) {
	selector = g.resolveSelector(c.Identity, selector)
	matches := g.listMatches(selector, preferredPhase)
	matches = slices.DeleteFunc(matches, func(m *Mount) bool { return !c.CanSeeMount(m.getName()) })
	switch {
	case len(matches) == 0 && g.isBeingMade(selector):
		// A fork whose caller has timed out still finishes, so "not found" would make that caller leave its mount
		// behind.
		return nil, errcode.Unavailable.Errorf("a mount is being made at %q: retry when that has ended", selector)
	case len(matches) == 0:
		if u := g.findUnrecovered(c, selector); u != nil {
			return nil, errcode.FailedPrecondition.Errorf("%w", u)
		}
		return nil, errcode.NotFound.Errorf("%q %s: see `tine list --local`", selector, errcode.NoMountText)
	case len(matches) > 1:
		var paths []string
		for _, m := range matches {
			paths = append(paths, cmp.Or(m.describe().Path, m.record.ID))
		}
		slices.Sort(paths)
		return nil, errcode.InvalidArgument.Errorf(
			"workspace %q has several mounts on this host: give one of the paths %s",
			selector, strings.Join(paths, ", "))
	}
	m := matches[0]
	if err := c.CheckMountAccess(m.getName(), m.record.Owner.UID, m.record.IsReadOnly, m.record.RequestID); err != nil {
		return nil, err
	}
	return m, nil
}

func (g *Manager) listMatches(selector string, preferredPhase lease.Phase) []*Mount {
	if filepath.IsAbs(selector) {
		if m := g.mounts.findByPath(selector); m != nil {
			return []*Mount{m}
		}
		return nil
	}
	// An id takes precedence over a workspace that has it as its name.
	if m := g.mounts.findByID(selector); m != nil && m.getLifecycle().IsListed() {
		return []*Mount{m}
	}
	matches := g.mounts.filter(func(m *Mount) bool { return m.getName() == selector })
	preferred := slices.DeleteFunc(slices.Clone(matches), func(m *Mount) bool {
		return m.lease.GetState().Phase != preferredPhase
	})
	if len(preferred) == 1 {
		return preferred
	}
	return matches
}
