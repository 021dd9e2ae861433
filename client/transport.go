package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"
	"time"
)

const (
	maxErrorBytes = 16 << 20
	// sendTimeHeader tells a daemon that reads a request late, as after a pause, how long that request has waited.
	sendTimeHeader = "Tine-Send-Time-Ns"
)

type sendTimeKey struct{}

// withFirstSendTime dates every try of a call like its first, so that none passes a rejection on another host.
// It is not for a call that waits for the store: a restarted worker takes its predecessor's rejections for such ones.
func withFirstSendTime(ctx context.Context) context.Context {
	return context.WithValue(ctx, sendTimeKey{}, time.Now())
}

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
	sendTime, hasSendTime := request.Context().Value(sendTimeKey{}).(time.Time)
	if !hasSendTime {
		sendTime = time.Now()
	}
	request.Header.Set(sendTimeHeader, strconv.FormatInt(sendTime.UnixNano(), 10))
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
