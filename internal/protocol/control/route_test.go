package control

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSearchForALaterLeaderSkipsTheCurrentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		isDialed := map[string]bool{}
		client, err := NewClient(Config{
			Servers: []string{"leader:1", "first:1", "second:1"}, TLS: &tls.Config{},
			Dial: func(_ context.Context, _, address string) (net.Conn, error) {
				mutex.Lock()
				defer mutex.Unlock()
				isDialed[address] = true
				return nil, net.ErrClosed
			},
		})
		require.NoError(t, err)
		client.replaceRoute(client.getRoute(), client.endpoints[0], 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, client.watchRoute(ctx, client.getRoute()), net.ErrClosed)
		client.Close()
		require.Equal(t, map[string]bool{"first:1": true, "second:1": true}, isDialed)
	})
}
