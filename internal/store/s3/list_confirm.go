package s3

import (
	"context"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// maxListingCountPerEndpoint lets a page settle that changes while it is being confirmed.
const maxListingCountPerEndpoint = 3

// confirmPage returns a page on which two endpoints agree, since a listing has no checksum. While the others are down,
// it returns that of the one which replies. No endpoint is blamed for a difference, which a write can cause too.
func confirmPage[Item comparable](ctx context.Context, s *Store, list request[page[Item]]) (page[Item], error) {
	var pages []page[Item]
	var sources []*endpoint
	list.recordSource = func(source *endpoint, _ page[Item]) { sources = append(sources, source) }
	for range maxListingCountPerEndpoint * len(s.endpoints) {
		current, err := execute(ctx, s, list)
		if err != nil && len(pages) == 1 && ctx.Err() == nil {
			return pages[0], nil
		} else if err != nil {
			return current, err
		}
		for index, earlier := range pages {
			if sources[index] != sources[len(pages)] && earlier.isEqual(current) {
				return current, nil
			}
		}
		pages = append(pages, current)
		recent := sources[max(len(sources)-len(s.endpoints)+1, 0):]
		list.endpoints = slices.DeleteFunc(slices.Clone(s.endpoints), func(e *endpoint) bool {
			return slices.Contains(recent, e)
		})
		if len(pages) == 1 && !slices.ContainsFunc(list.endpoints, func(e *endpoint) bool { return !e.IsDown() }) {
			return current, nil
		}
	}
	return page[Item]{}, errcode.Unavailable.Errorf("no two endpoints return the same listing of %q in bucket %q; "+
		"check them, and remove a faulty one from store_endpoints", list.key, s.bucket)
}

func (p page[Item]) isEqual(other page[Item]) bool {
	return p.hasMore == other.hasMore && slices.Equal(p.items, other.items)
}
