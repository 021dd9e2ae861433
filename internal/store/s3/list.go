package s3

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

// pageSize is S3's limit.
const pageSize = 1000

// errEmptyListing has the class of a missing object, so that execute asks a second endpoint.
var errEmptyListing = &responseError{
	StatusCode: http.StatusNotFound, Code: codeNoSuchKey, Message: "the listing is empty",
}

// List implements store.Store. Each page starts after the last key of the one before, so any endpoint can serve it.
func (s *Store) List(ctx context.Context, prefix, startAfter string) iter.Seq2[store.Object, error] {
	if startAfter < prefix {
		startAfter = "" // Garage would list nothing.
	}
	return listPages(ctx, s, prefix, store.Object{Key: startAfter}, (*client).listObjects)
}

// ListUploads implements store.Store. Put never starts a multipart upload, but a tool that copies packs may.
func (s *Store) ListUploads(ctx context.Context, prefix string) iter.Seq2[store.Upload, error] {
	return listPages(ctx, s, prefix, store.Upload{}, (*client).listUploads)
}

// AbortUpload implements store.Store.
func (s *Store) AbortUpload(ctx context.Context, upload store.Upload) error {
	if upload.ID == "" {
		return nil // Without an id, the request would delete the object.
	}
	m := message{method: http.MethodDelete, key: upload.Key, query: url.Values{"uploadId": {upload.ID}}}
	return s.sendIdempotent(ctx, "abort upload", m, "NoSuchUpload")
}

type page[Item comparable] struct {
	items   []Item
	hasMore bool
}

// listing is the part that both kinds of page share.
type listing struct {
	IsTruncated  bool
	EncodingType string
}

// decodeKey undoes the escaping that lets an XML document hold any key.
func (l listing) decodeKey(key string) (string, error) {
	if l.EncodingType != "url" {
		return key, nil
	}
	return url.QueryUnescape(key)
}

// listObjects returns a page that is empty only at the end. S3 may send empty pages while it skips delete markers.
func (c *client) listObjects(ctx context.Context, prefix string, last store.Object) (page[store.Object], error) {
	query := url.Values{"list-type": {"2"}, "encoding-type": {"url"}, "prefix": {prefix},
		"max-keys": {strconv.Itoa(pageSize)}}
	if last.Key != "" {
		query.Set("start-after", last.Key)
	}
	for {
		var result struct {
			listing
			NextContinuationToken string
			Contents              []store.Object
		}
		err := c.receiveDocument(ctx, message{method: http.MethodGet, query: query}, "ListBucketResult", &result)
		if err != nil {
			return page[store.Object]{}, err
		}
		if len(result.Contents) == 0 && !result.IsTruncated && last.Key == "" && store.NeedsConfirmedListing(ctx) {
			return page[store.Object]{}, errEmptyListing
		}
		if len(result.Contents) > 0 || !result.IsTruncated {
			return decodeObjects(result.listing, result.Contents, last)
		}
		if token := result.NextContinuationToken; token == "" || token == query.Get("continuation-token") {
			return page[store.Object]{}, errors.New("a truncated listing has no object and no new continuation token")
		}
		query.Set("continuation-token", result.NextContinuationToken)
	}
}

func decodeObjects(l listing, objects []store.Object, last store.Object) (page[store.Object], error) {
	for index := range objects {
		key, err := l.decodeKey(objects[index].Key)
		if err != nil {
			return page[store.Object]{}, err
		}
		objects[index].Key = key
	}
	if l.IsTruncated && objects[len(objects)-1].Key == last.Key {
		return page[store.Object]{}, fmt.Errorf("the listing does not advance past key %q", last.Key)
	}
	return page[store.Object]{items: objects, hasMore: l.IsTruncated}, nil
}

func (c *client) listUploads(ctx context.Context, prefix string, last store.Upload) (page[store.Upload], error) {
	query := url.Values{"uploads": {""}, "encoding-type": {"url"}, "prefix": {prefix},
		"max-uploads": {strconv.Itoa(pageSize)}}
	if last.Key != "" {
		query.Set("key-marker", last.Key)
		query.Set("upload-id-marker", last.ID)
	}
	var result struct {
		listing
		Uploads []struct {
			Key       string
			ID        string `xml:"UploadId"`
			Initiated time.Time
		} `xml:"Upload"`
	}
	err := c.receiveDocument(ctx, message{method: http.MethodGet, query: query}, "ListMultipartUploadsResult", &result)
	if err != nil {
		return page[store.Upload]{}, err
	}
	var uploads []store.Upload
	for _, upload := range result.Uploads {
		key, err := result.decodeKey(upload.Key)
		if err != nil {
			return page[store.Upload]{}, err
		}
		uploads = append(uploads, store.Upload{Key: key, ID: upload.ID, StartedAt: upload.Initiated})
	}
	return page[store.Upload]{items: uploads, hasMore: result.IsTruncated && len(uploads) > 0}, nil
}

func listPages[Item comparable](ctx context.Context, s *Store, prefix string, start Item,
	getPage func(c *client, ctx context.Context, prefix string, last Item) (page[Item], error),
) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		if err := store.CheckPrefix(prefix); err != nil {
			yield(*new(Item), err)
			return
		}
		readPage := execute[page[Item]]
		if store.NeedsConfirmedListing(ctx) && len(s.endpoints) > 1 {
			readPage = confirmPage[Item]
		}
		for last := start; ; {
			previous := last // An attempt that lost may outlive this iteration.
			current, err := readPage(ctx, s, request[page[Item]]{
				operation: "list", key: prefix,
				send: func(ctx context.Context, c *client) (page[Item],
					error) {
					return getPage(c, ctx, prefix, previous)
				},
			})
			if errors.Is(err, errEmptyListing) && errcode.Classify(err) == errcode.NotFound {
				return
			} else if err != nil {
				yield(*new(Item), err)
				return
			}
			for _, last = range current.items {
				if !yield(last, nil) {
					return
				}
			}
			if !current.hasMore {
				return
			}
		}
	}
}
