package client

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/tinev1"
)

// DiffAll is Diff for every page from that of request on.
func (c *Client) DiffAll(ctx context.Context, request *tinev1.DiffRequest) (*tinev1.DiffResponse, error) {
	next := proto.CloneOf(cmp.Or(request, &tinev1.DiffRequest{}))
	for all := (&tinev1.DiffResponse{}); ; {
		page, err := c.Diff(ctx, next)
		if err != nil {
			return nil, err
		}
		all.Changes = append(all.Changes, page.GetChanges()...)
		all.ChangesTruncated = page.GetChangesTruncated()
		next.PageToken = page.GetNextPageToken()
		if next.GetPageToken() == "" {
			return all, nil
		}
	}
}

// GetFullStatus is GetStatus with the changes and excluded changes of every page from that of request on. Its other
// fields are the last page's.
func (c *Client) GetFullStatus(
	ctx context.Context, request *tinev1.GetStatusRequest,
) (*tinev1.GetStatusResponse, error) {
	next := proto.CloneOf(cmp.Or(request, &tinev1.GetStatusRequest{}))
	var changes, excluded []*tinev1.Change
	for {
		page, err := c.GetStatus(ctx, next)
		if err != nil {
			return nil, err
		}
		changes = append(changes, page.GetChanges()...)
		excluded = append(excluded, page.GetExcludedChanges()...)
		next.PageToken = page.GetNextPageToken()
		if next.GetPageToken() == "" {
			page.Changes = changes
			page.ExcludedChanges = excluded
			return page, nil
		}
	}
}

// ListDirectory returns one page of a snapshot's directory.
func (c *Client) ListDirectory(
	ctx context.Context, request *tinev1.ListDirectoryRequest,
) (*tinev1.ListDirectoryResponse, error) {
	return call(ctx, c, c.getBulkService().ListDirectory, request, readsOnly)
}
