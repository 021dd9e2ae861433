package s3

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/minio/minio-go/v7"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

// Put implements store.Store with a single PUT, whose signature covers the SHA-256 of data.
//
// It is sent again only if the store refused it or no byte of data was sent. On Garage, a PUT that is interrupted in its
// last step destroys the object that another PUT of that key stored. See journal/uploads-in-doubt.md.
func (s *Store) Put(ctx context.Context, key string, data []byte) error {
	if err := store.CheckKey(key); err != nil {
		return err
	}
	digest := sha256.Sum256(data)
	size := int64(len(data))
	_, err := execute(ctx, s, request[minio.UploadInfo]{
		operation: "put", key: key, size: size, isExclusive: true,
		send: func(ctx context.Context, client *minio.Core) (minio.UploadInfo, error) {
			body := &revocableBytes{data: data}
			// DisableContentSha256 turns off only the signing of each chunk, which some stores lack.
			info, err := client.PutObject(ctx, s.bucket, key, io.NewSectionReader(body, 0, size), size, "",
				hex.EncodeToString(digest[:]), minio.PutObjectOptions{DisableContentSha256: true})
			if wasRead := body.revoke(); err != nil && (wasRead || size == 0) && !isRefusal(err) {
				err = fmt.Errorf("%w (%w)", err, errcode.ErrWriteInDoubt)
			}
			return info, err
		},
	})
	return err
}

// isRefusal reports whether the store answered that it did not perform the request.
// After a 5xx, Garage's nodes may still be applying a part of it.
func isRefusal(err error) bool {
	status := getResponse(err).StatusCode
	return isThrottled(err) || (status >= http.StatusMultipleChoices && status < http.StatusInternalServerError)
}

// revocableBytes keeps the transport from sending the body of a request that has ended.
type revocableBytes struct {
	mutex   sync.Mutex
	data    []byte
	wasRead bool
}

func (b *revocableBytes) ReadAt(buffer []byte, offset int64) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.data == nil {
		return 0, context.Canceled
	}
	b.wasRead = true
	return bytes.NewReader(b.data).ReadAt(buffer, offset)
}

func (b *revocableBytes) revoke() (wasRead bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.data = nil
	return b.wasRead
}
