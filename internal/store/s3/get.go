package s3

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/nuvola-labs/tine/internal/store"
)

// assumedObjectSize stands for the size of a Get whose end is unknown, in hedging.
const assumedObjectSize = 16 << 20

// emptyObjectETag is the MD5 of no bytes.
const emptyObjectETag = `"d41d8cd98f00b204e9800998ecf8427e"`

// Get implements store.Store.
func (s *Store) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := store.CheckRange(key, offset, length); err != nil {
		return nil, err
	}
	size := min(length, assumedObjectSize)
	if length == store.ToEnd {
		size = assumedObjectSize
	}
	get := request[[]byte]{
		operation: "get", key: key, latency: s.getLatency.getEstimator(size),
		send: func(ctx context.Context, c *client) ([]byte, error) {
			data, err := c.getRange(ctx, key, offset, length)
			if err != nil {
				return nil, err
			}
			return data, c.checkMarker(ctx)
		},
	}
	if round := store.GetRound(ctx); round != nil {
		get.endpoints = slices.DeleteFunc(slices.Clone(s.endpoints), func(e *endpoint) bool { return !round.Allows(e) })
		get.recordSource = func(source *endpoint, data []byte) { round.RecordReply(s.readEndpoints, source, data) }
	}
	return execute(ctx, s, get)
}

// checkMarker reads the marker of ctx, if it has one, from c's own endpoint: the others may reach another store.
func (c *client) checkMarker(ctx context.Context) error {
	key := store.GetMarker(ctx)
	if key == "" {
		return nil
	}
	c.store.attempts.WithLabelValues("get").Inc()
	_, err := c.getRange(ctx, key, 0, 1)
	if getResponse(err).Code == codeNoSuchKey {
		return &responseError{StatusCode: http.StatusNotFound, Code: codeNoSuchMarker, Message: key}
	}
	return err
}

func (c *client) getRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	header := http.Header{}
	if length != store.ToEnd {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	} else if offset > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	response, err := c.send(ctx, message{method: http.MethodGet, key: key, header: header})
	if getResponse(err).Code == codeInvalidRange {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := readBody(response, length)
	if err != nil {
		return nil, err
	}
	if !isRequestedRange(response, offset, length, int64(len(data))) {
		return nil, fmt.Errorf("requested %d bytes at offset %d, got status %d with %d bytes, Content-Range %.100q "+
			"and ETag %.100q", length, offset, response.StatusCode, len(data), response.Header.Get("Content-Range"),
			response.Header.Get("ETag"))
	}
	return data, nil
}

// isRequestedRange reports whether S3 would send response, with a body of bodyBytes, for offset and length.
func isRequestedRange(response *http.Response, offset, length, bodyBytes int64) bool {
	contentRange := response.Header.Get("Content-Range")
	if offset == 0 && length == store.ToEnd {
		return response.StatusCode == http.StatusOK && hasStrongETag(response)
	}
	if bodyBytes == 0 { // HTTP lets a server ignore the range of an empty object.
		return response.Header.Get("ETag") == emptyObjectETag
	}
	objectSize, hasRange := strings.CutPrefix(contentRange, fmt.Sprintf("bytes %d-%d/", offset, offset+bodyBytes-1))
	isAtEnd := objectSize == strconv.FormatInt(offset+bodyBytes, 10)
	return hasRange && (bodyBytes == length || (isAtEnd && (length == store.ToEnd || bodyBytes < length)))
}

// readBody reads at most one byte more than length, which may be store.ToEnd.
func readBody(response *http.Response, length int64) ([]byte, error) {
	size := response.ContentLength
	if size >= 0 && size <= 2*assumedObjectSize && (length == store.ToEnd || size <= length) {
		data := make([]byte, size)
		_, err := io.ReadFull(response.Body, data)
		return data, err
	}
	// These allocate only for bytes that arrive.
	if length == store.ToEnd {
		return io.ReadAll(response.Body)
	}
	return io.ReadAll(io.LimitReader(response.Body, max(length+1, length))) // length+1 may overflow.
}
