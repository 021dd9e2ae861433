package catalog

import (
	"iter"
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// A token's usage row counts the mount rows and the undeleted workspace rows that have its id. One command checks a
// limit and raises the count, so the limit holds for any number of gateways and hosts.

// SetGrant restricts digests and listings to the workspaces that grant allows.
func (r *Reader) SetGrant(grant *controlv1.Grant) { r.grant = grant }

func newUsageKey(tokenID string) key { return newKey(tokenUsageTable).addStrings(tokenID) }

// checkMountLimit fails if the command's token may not make another mount.
func (r *Reader) checkMountLimit() error {
	if r.grant == nil || r.grant.MaxMountCount == nil {
		return nil
	}
	usage := getRow[catalogv1.TokenUsage](r, newUsageKey(r.grant.GetTokenId()))
	if usage.GetMountCount() >= r.grant.GetMaxMountCount() {
		return errcode.LimitExceeded.Errorf("the token has its limit of %d mounts: unmount or discard one",
			r.grant.GetMaxMountCount())
	}
	return nil
}

// checkWorkspaceLimit fails if the command's token may not create a workspace with options.
func (r *Reader) checkWorkspaceLimit(options *controlv1.WorkspaceOptions) error {
	if r.getChargedTokenID(options) == "" || r.grant.MaxWorkspaceCount == nil {
		return nil
	}
	usage := getRow[catalogv1.TokenUsage](r, newUsageKey(r.grant.GetTokenId()))
	if usage.GetWorkspaceCount() >= r.grant.GetMaxWorkspaceCount() {
		return errcode.LimitExceeded.Errorf("the token has its limit of %d workspaces: delete one",
			r.grant.GetMaxWorkspaceCount())
	}
	return nil
}

// getChargedTokenID returns "" for a derived workspace, which all readers of its source share.
func (r *Reader) getChargedTokenID(options *controlv1.WorkspaceOptions) string {
	if options.GetLabels()[naming.DerivedFromLabel] != "" {
		return ""
	}
	return r.grant.GetTokenId()
}

// updateUsage calls update with the row of tokenID, unless that is empty.
func (t *transaction) updateUsage(tokenID string, update func(*catalogv1.TokenUsage)) {
	if tokenID == "" {
		return
	}
	usage := &catalogv1.TokenUsage{}
	t.load(newUsageKey(tokenID), usage)
	update(usage)
	if usage.GetMountCount()+usage.GetWorkspaceCount() == 0 {
		t.deleteRow(newUsageKey(tokenID))
		return
	}
	t.put(newUsageKey(tokenID), usage)
}

// chargeMount counts mount, which the caller stores, for the command's token.
func (t *transaction) chargeMount(mount *catalogv1.Mount) {
	if mount.GetTokenId() == "" {
		mount.TokenId = t.grant.GetTokenId()
		t.updateUsage(mount.GetTokenId(), func(usage *catalogv1.TokenUsage) { usage.MountCount++ })
	}
}

// unchargeMount reverses chargeMount. The caller stores or deletes mount.
func (t *transaction) unchargeMount(mount *catalogv1.Mount) {
	t.updateUsage(mount.GetTokenId(), func(usage *catalogv1.TokenUsage) { usage.MountCount-- })
	mount.TokenId = ""
}

// chargeWorkspace counts a new workspace, which the caller stores, for the command's token.
func (t *transaction) chargeWorkspace(workspace *catalogv1.Workspace) {
	workspace.TokenId = t.getChargedTokenID(workspace.GetOptions())
	t.updateUsage(workspace.GetTokenId(), func(usage *catalogv1.TokenUsage) { usage.WorkspaceCount++ })
}

// unchargeWorkspace reverses chargeWorkspace. The caller stores workspace.
func (t *transaction) unchargeWorkspace(workspace *catalogv1.Workspace) {
	t.updateUsage(workspace.GetTokenId(), func(usage *catalogv1.TokenUsage) { usage.WorkspaceCount-- })
	workspace.TokenId = ""
}

// checkTokenLease fails if the command's token may not take the lease of workspace for a mount.
//
// A repeated fork or mount, which is what names a workspace id, never replaces the mount of an earlier try: the gateway
// may have sent it to another host, and the first one may only be cut off. No caller has had a provisional mount.
func (r *Reader) checkTokenLease(workspace *catalogv1.Workspace, request *controlv1.AcquireRequest) error {
	if r.grant == nil || request.GetPurpose() == controlv1.Purpose_PURPOSE_IMPORT {
		return nil
	}
	if lease := workspace.GetLease(); lease != nil && request.GetWorkspaceId() != 0 {
		if !r.getMount(lease.GetHostId(), lease.GetMountId()).GetIsProvisional() {
			return newLeaseHeldError(workspace, r.getHost(lease.GetHostId()), "or mount it with a new request id")
		}
	}
	return r.checkMountLimit()
}

// isVisible reports whether a digest may select the checkpoint sequence of workspace.
func (r *Reader) isVisible(workspace *catalogv1.Workspace, sequence uint64) bool {
	return r.isRetained(workspace, sequence) && access.IsAllowed(r.grant, access.Read, workspace.GetName())
}

// scanAllowed yields what scan does from firstName on, for the names to which the grant gives mode.
// It reads only the ranges that the patterns' literal prefixes span.
func (r *Reader) scanAllowed(scan nameScan, mode access.Mode, firstName string) iter.Seq2[string, uint64] {
	prefixes := []string{""}
	if r.grant != nil {
		prefixes = nil
		for _, pattern := range access.ListPatterns(r.grant, mode) {
			prefixes = append(prefixes, access.GetLiteralPrefix(pattern))
		}
		slices.Sort(prefixes)
	}
	return func(yield func(string, uint64) bool) {
		scannedEnd := firstName
		for _, prefix := range prefixes {
			end := prefix + "\xff" // No name has this byte.
			for name, id := range scan(max(prefix, scannedEnd), end) {
				if access.IsAllowed(r.grant, mode, name) && !yield(name, id) {
					return
				}
			}
			scannedEnd = max(scannedEnd, end)
		}
	}
}

func (t *transaction) revokeToken(request *controlv1.RevokeTokenRequest) *controlv1.RevokeTokenResponse {
	t.putValue(newKey(revokedTokenTable).addStrings(request.GetTokenId()), nil)
	t.cluster.RevocationVersion = t.index
	return &controlv1.RevokeTokenResponse{}
}

// ListRevokedTokenIDs returns the id of every token that has been revoked.
func (r *Reader) ListRevokedTokenIDs() (tokenIDs []string, err error) {
	for suffix := range r.scan(newKey(revokedTokenTable)) {
		tokenIDs = append(tokenIDs, suffix.getString())
	}
	return tokenIDs, r.err
}
