package s3

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

// Put implements store.Store with a single PUT, whose signature covers the SHA-256 of data.
//
// It is sent again only if the store rejected it or no byte of data was sent. On Garage, a PUT that is interrupted in
// its last step destroys the object that another PUT of that key stored.
func (s *Store) Put(ctx context.Context, key string, data []byte) error {
	if err := store.CheckKey(key); err != nil {
		return err
	}
	content := newPayload(data)
	_, err := execute(ctx, s, request[struct{}]{
		operation: "put", key: key, size: int64(len(data)), isExclusive: true,
		send: func(ctx context.Context, c *client) (struct{}, error) {
			body := c.newBody(content)
			err := c.putObject(ctx, key, body)
			wasSent := body.revoke()
			if err != nil && wasSent && !isRejection(err) {
				err = fmt.Errorf("%w (%w)", err, errcode.ErrWriteInDoubt)
			}
			return struct{}{}, err
		},
	})
	return err
}

// putObject accepts only S3's acknowledgement: status 200 with an ETag and no body.
func (c *client) putObject(ctx context.Context, key string, body *requestBody) error {
	response, err := c.send(ctx, message{method: http.MethodPut, key: key, body: body})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	if err == nil && (response.StatusCode != http.StatusOK || !hasStrongETag(response) || len(content) > 0) {
		err = fmt.Errorf("expected status 200 with an ETag and no body, got status %d with ETag %.100q and body %.100q",
			response.StatusCode, response.Header.Get("ETag"), content)
	}
	return err
}

func hasStrongETag(response *http.Response) bool {
	tag := response.Header.Get("ETag")
	return tag != "" && !strings.HasPrefix(tag, "W/")
}

// isRejection reports whether the store replied that it did not perform the request. After a 5xx, Garage's nodes may
// still be applying a part of it. A reply without an S3 code is a proxy's, which may have forwarded the request.
func isRejection(err error) bool {
	response := getResponse(err)
	return isThrottled(err) || (response.Code != "" && response.StatusCode < http.StatusInternalServerError)
}
