package s3

import (
	"context"
	"iter"

	"github.com/minio/minio-go/v7"

	"github.com/nuvola-labs/tine/internal/store"
)

// pageSize is S3's limit.
const pageSize = 1000

// List implements store.Store. Each page starts after the last key of the one before, so any endpoint can serve it.
func (s *Store) List(ctx context.Context, prefix, startAfter string) iter.Seq2[store.Object, error] {
	if startAfter < prefix {
		startAfter = "" // Garage would list nothing.
	}
	return listPages(ctx, s, prefix, store.Object{Key: startAfter},
		func(ctx context.Context, client *minio.Core, last store.Object) (page[store.Object], error) {
			options := minio.ListObjectsOptions{Prefix: prefix, StartAfter: last.Key, Recursive: true, MaxKeys: pageSize, FetchOwner: new(false)}
			var objects []store.Object
			for info := range client.ListObjectsIter(ctx, s.bucket, options) {
				if info.Err != nil {
					return page[store.Object]{}, info.Err
				}
				if objects = append(objects, store.Object{Key: info.Key, Size: info.Size}); len(objects) == pageSize {
					return page[store.Object]{items: objects, hasMore: true}, nil
				}
			}
			return page[store.Object]{items: objects}, ctx.Err() // The iterator ends without an error when ctx does.
		})
}

// ListUploads implements store.Store. Put never starts a multipart upload, but a tool that copies packs may.
func (s *Store) ListUploads(ctx context.Context, prefix string) iter.Seq2[store.Upload, error] {
	return listPages(ctx, s, prefix, store.Upload{},
		func(ctx context.Context, client *minio.Core, last store.Upload) (page[store.Upload], error) {
			result, err := client.ListMultipartUploads(ctx, s.bucket, prefix, last.Key, last.ID, "", pageSize)
			var uploads []store.Upload
			for _, info := range result.Uploads {
				uploads = append(uploads, store.Upload{Key: info.Key, ID: info.UploadID, StartedAt: info.Initiated})
			}
			return page[store.Upload]{items: uploads, hasMore: result.IsTruncated && len(uploads) > 0}, err
		})
}

// AbortUpload implements store.Store.
func (s *Store) AbortUpload(ctx context.Context, upload store.Upload) error {
	if upload.ID == "" {
		return nil // Without an id, the request would delete the object.
	}
	_, err := execute(ctx, s, request[struct{}]{
		operation: "abort upload", key: upload.Key,
		send: func(ctx context.Context, client *minio.Core) (struct{}, error) {
			err := client.AbortMultipartUpload(ctx, s.bucket, upload.Key, upload.ID)
			if getResponse(err).Code == minio.NoSuchUpload {
				err = nil
			}
			return struct{}{}, err
		},
	})
	return err
}

type page[Item any] struct {
	items   []Item
	hasMore bool
}

func listPages[Item any](ctx context.Context, s *Store, prefix string, start Item,
	getPage func(ctx context.Context, client *minio.Core, last Item) (page[Item], error),
) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		if err := store.CheckPrefix(prefix); err != nil {
			yield(*new(Item), err)
			return
		}
		for last := start; ; {
			previous := last // An attempt that lost may outlive this iteration.
			current, err := execute(ctx, s, request[page[Item]]{
				operation: "list", key: prefix,
				send: func(ctx context.Context, client *minio.Core) (page[Item], error) {
					return getPage(ctx, client, previous)
				},
			})
			if err != nil {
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
