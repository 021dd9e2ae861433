package s3

import (
	"context"
	"encoding/xml"
	"net/http"
	"net/url"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/store"
)

// deleteBatchSize is below S3's limit of 1,000, because Garage deletes the keys of a request one after another.
const deleteBatchSize = 100

type deleteRequest struct {
	XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ Delete"`
	Quiet   bool
	Objects []deleteObject `xml:"Object"`
}

type deleteObject struct{ Key string }

// Delete implements store.Store. It sends one request at a time; callers get more throughput from concurrent calls.
// Each key counts against the store's rate limit, so only the keys that failed are sent again.
func (s *Store) Delete(ctx context.Context, keys []string) error {
	if err := store.CheckKeys(keys); err != nil {
		return err
	}
	for batch := range slices.Chunk(keys, deleteBatchSize) {
		for roundCount := 0; len(batch) > 0; roundCount++ {
			if roundCount > 0 {
				tick.Sleep(ctx, getBackoff(roundCount))
			}
			sentKeys := batch // An attempt that lost may outlive this round.
			var err error
			batch, err = execute(ctx, s, request[[]string]{
				operation: "delete", key: batch[0],
				send: func(ctx context.Context, c *client) ([]string, error) { return c.deleteObjects(ctx, sentKeys) },
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// deleteObjects returns the keys to send again, which are fewer than keys. If none is gone, it fails.
func (c *client) deleteObjects(ctx context.Context, keys []string) ([]string, error) {
	document := deleteRequest{Quiet: true}
	for _, key := range keys {
		document.Objects = append(document.Objects, deleteObject{Key: key})
	}
	content, err := xml.Marshal(document)
	if err != nil {
		return nil, err
	}
	var result struct {
		Errors []*responseError `xml:"Error"`
	}
	m := message{method: http.MethodPost, query: url.Values{"delete": {""}}, body: c.newBody(newPayload(content))}
	if err := c.receiveDocument(ctx, m, "DeleteResult", &result); err != nil {
		return nil, err
	}
	// Garage reports a missing key as an error, and S3 as a success.
	failures := slices.DeleteFunc(result.Errors, func(e *responseError) bool { return e.Code == codeNoSuchKey })
	var remainingKeys []string
	for _, failure := range failures {
		failure.StatusCode = inferStatus(failure.Code)
		if len(failures) >= len(keys) || !slices.Contains(keys, failure.Key) {
			return nil, failure
		}
		remainingKeys = append(remainingKeys, failure.Key)
	}
	if slices.ContainsFunc(failures, func(e *responseError) bool { return isThrottled(e) }) {
		c.store.limiter.RecordThrottle()
	}
	return remainingKeys, nil
}
