package api

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/mount"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// maxChangePageSize bounds the changes in one response.
const maxChangePageSize = 250_000

// changeToken is a page token of Diff or GetStatus. A job may forge one, so it names no workspace.
type changeToken struct {
	// OldSequence and NewSequence are those of a diff's checkpoints, and Digests is a hash of their digests.
	OldSequence uint64 `json:"old,omitempty"`
	NewSequence uint64 `json:"new,omitempty"`
	Digests     uint32 `json:"digests,omitempty"`
	// LastPath and LastExcludedPath are nil if no page had a change of their list.
	LastPath         []byte `json:"path"`
	LastExcludedPath []byte `json:"excluded,omitempty"`
}

// parseChangePage returns a nil token for the first page.
func parseChangePage(size uint32, text string) (snapshot.ChangePage, *changeToken, error) {
	page := snapshot.ChangePage{Limit: int(min(cmp.Or(size, maxChangePageSize), maxChangePageSize))}
	if text == "" {
		return page, nil, nil
	}
	var token changeToken
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || json.Unmarshal(data, &token) != nil || (token.LastPath == nil && token.LastExcludedPath == nil) {
		return page, nil, errcode.InvalidArgument.Errorf("page_token %.100q is not the next_page_token of a response",
			text)
	}
	page.After = parseCursor(token.LastPath)
	return page, &token, nil
}

func parseCursor(path []byte) *string {
	if path == nil {
		return nil
	}
	return new(string(path))
}

// advanceCursor returns the last path of changes, or else that of the pages before page.
func advanceCursor(page snapshot.ChangePage, changes []snapshot.PathChange) []byte {
	switch {
	case len(changes) > 0:
		return append([]byte{}, changes[len(changes)-1].Path...)
	case page.After != nil:
		return append([]byte{}, *page.After...)
	}
	return nil
}

func parseStatusPage(size uint32, text string) (mount.StatusPage, error) {
	changes, token, err := parseChangePage(size, text)
	page := mount.StatusPage{Changes: changes, Excluded: snapshot.ChangePage{Limit: changes.Limit}}
	if token != nil {
		page.Excluded.After = parseCursor(token.LastExcludedPath)
	}
	return page, err
}

// formatStatusToken returns the token of the page that follows status, or "" if both of its lists have ended.
func formatStatusToken(page mount.StatusPage, status *mount.Status) string {
	if !status.HasMoreChanges && !status.HasMoreExcluded {
		return ""
	}
	return changeToken{
		LastPath:         advanceCursor(page.Changes, status.Changes),
		LastExcludedPath: advanceCursor(page.Excluded, status.ExcludedChanges),
	}.format()
}

// formatAfter returns the token of the page that follows changes.
func (t changeToken) formatAfter(changes []snapshot.PathChange) string {
	t.LastPath = advanceCursor(snapshot.ChangePage{}, changes)
	return t.format()
}

func (t changeToken) format() string {
	data, _ := json.Marshal(t) // The type has no value that JSON cannot hold.
	return base64.RawURLEncoding.EncodeToString(data)
}

func newDiffToken(older, newer *controlv1.Checkpoint) changeToken {
	return changeToken{
		OldSequence: older.GetSequence(), NewSequence: newer.GetSequence(),
		Digests: crc32.ChecksumIEEE(slices.Concat(older.GetDigest(), newer.GetDigest())),
	}
}

// fixRef makes a ref that can move name the checkpoint at sequence. A digest and an empty ref stay as they are.
func fixRef(ref string, sequence uint64) string {
	name, _, _ := strings.Cut(ref, "@")
	if limits.CheckName(name) != nil {
		return ref
	}
	return fmt.Sprintf("%s@%d", name, sequence)
}
