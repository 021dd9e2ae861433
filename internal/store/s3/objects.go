package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// assumedObjectSize stands for the size of a Get whose end is unknown, in timeouts and hedging.
	assumedObjectSize = 16 << 20
	// deleteBatchSize is below S3's limit of 1,000, because Garage deletes the keys of a request one after another.
	deleteBatchSize = 100
	// deleteCostPerKey is the size of a transfer that takes as long as one such deletion.
	deleteCostPerKey = 256 << 10
)

// Get implements store.Store.
func (s *Store) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := store.CheckRange(key, offset, length); err != nil {
		return nil, err
	}
	size := min(length, assumedObjectSize)
	if length == store.ToEnd {
		size = assumedObjectSize
	}
	return execute(ctx, s, request[[]byte]{
		operation: "get", key: key, size: size, latency: s.getLatency.getEstimator(size),
		send: func(ctx context.Context, client *minio.Core) ([]byte, error) {
			return s.getRange(ctx, client, key, offset, length)
		},
	})
}

func (s *Store) getRange(ctx context.Context, client *minio.Core, key string, offset, length int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if length != store.ToEnd {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	} else if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body, info, header, err := client.GetObject(ctx, s.bucket, key, options)
	if getResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	contentRange := header.Get("Content-Range")
	if info.Size != 0 && ((offset > 0 && !strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", offset))) || (length != store.ToEnd && info.Size > length)) {
		return nil, fmt.Errorf("asked for %d bytes at offset %d, got %d bytes with Content-Range %q", length, offset, info.Size, contentRange)
	}
	if info.Size < 0 || info.Size > 2*assumedObjectSize {
		return io.ReadAll(body) // Allocates only for bytes that arrive.
	}
	data := make([]byte, info.Size)
	if _, err := io.ReadFull(body, data); err != nil {
		return nil, err
	}
	return data, nil
}

// Delete implements store.Store. It sends one request at a time; callers get more throughput from concurrent calls.
func (s *Store) Delete(ctx context.Context, keys []string) error {
	if err := store.CheckKeys(keys); err != nil {
		return err
	}
	for batch := range slices.Chunk(keys, deleteBatchSize) {
		objects := make([]minio.ObjectInfo, len(batch))
		for index, key := range batch {
			objects[index].Key = key
		}
		if _, err := execute(ctx, s, request[struct{}]{
			operation: "delete", key: batch[0], size: int64(len(batch)) * deleteCostPerKey,
			send: func(ctx context.Context, client *minio.Core) (struct{}, error) {
				return struct{}{}, s.deleteBatch(ctx, client, objects)
			},
		}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) deleteBatch(ctx context.Context, client *minio.Core, objects []minio.ObjectInfo) error {
	results, err := client.RemoveObjectsWithIter(ctx, s.bucket, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	for result := range results {
		// Garage reports a missing key as an error, and S3 as a success. The error of one key has no status code.
		response, isResponse := errors.AsType[minio.ErrorResponse](result.Err)
		if isResponse && response.Code == minio.AccessDenied {
			response.StatusCode = http.StatusForbidden
			return response
		}
		if result.Err != nil && response.Code != minio.NoSuchKey {
			return result.Err
		}
	}
	return ctx.Err() // The iterator ends without an error when ctx does.
}
