package client

import (
	"bytes"
	"io"
	"net/http"
	"strconv"
	"time"
)

const maxErrorBytes = 16 << 20

// callTransport turns the timeouts in a request's context into headers, and fails on an incomplete error.
type callTransport struct {
	inner http.RoundTripper
}

func (t callTransport) Do(request *http.Request) (*http.Response, error) {
	formatDuration := func(duration time.Duration) string {
		return strconv.FormatInt(min(max(duration.Milliseconds(), 1), 9_999_999_999), 10) // Connect allows ten digits.
	}
	if deadline, exists := request.Context().Value(daemonDeadlineKey{}).(time.Time); exists {
		request.Header.Set(deadlineHeader, formatDuration(time.Until(deadline)))
	}
	if timeout, exists := request.Context().Value(idleTimeoutKey{}).(time.Duration); exists {
		request.Header.Set(idleTimeoutHeader, formatDuration(timeout))
	}
	response, err := t.inner.RoundTrip(request)
	if err != nil || response.StatusCode == http.StatusOK {
		return response, err
	}
	// Connect would take an error whose body is cut off for a final response, with a code guessed from the status.
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}
