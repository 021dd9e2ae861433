package client_test

import (
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/knownbug"
)

const laterSendTimeFailure = "the second try has a later send time"

// requireOneSendTime breaks the connection of the first try of send, and compares the send times of two tries.
func requireOneSendTime(t *testing.T, send func(*client.Client) error) {
	socket := filepath.Join(t.TempDir(), "s")
	listener, err := net.Listen("unix", socket)
	require.NoError(t, err)
	sendTimes := make(chan string, 2)
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if filepath.Base(request.URL.Path) != "GetProgress" && len(sendTimes) < cap(sendTimes) {
			sendTimes <- request.Header.Get("Tine-Send-Time-Ns")
			if len(sendTimes) == 1 {
				panic(http.ErrAbortHandler)
			}
		}
		writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
		_, _ = writer.Write([]byte("{}"))
	})}
	go func() { _ = server.Serve(listener) }()
	defer func() { require.NoError(t, server.Close()) }()
	host := client.New(client.Config{Socket: socket, Timeout: time.Minute})
	defer host.Close()

	require.NoError(t, send(host))
	require.Len(t, sendTimes, 2)
	first, second := <-sendTimes, <-sendTimes
	require.NotEmpty(t, first)
	require.Equal(t, first, second, laterSendTimeFailure)
}

func TestResentDeletionAndUpdateKeepTheirSendTime(t *testing.T) {
	requireOneSendTime(t, func(host *client.Client) error {
		_, err := host.Delete(t.Context(), nil)
		return err
	})
	requireOneSendTime(t, func(host *client.Client) error {
		_, err := host.UpdateWorkspace(t.Context(), nil)
		return err
	})
}

func TestResentForkKeepsItsSendTime(t *testing.T) {
	if knownbug.ExpectFailure(t, "resent-try-passes-rejection", laterSendTimeFailure) {
		return
	}
	requireOneSendTime(t, func(host *client.Client) error {
		_, err := host.Fork(t.Context(), nil)
		return err
	})
}
