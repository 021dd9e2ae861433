package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

func TestOldPinsOfAReplacedInstanceNeedAnOperator(t *testing.T) {
	t.Parallel()
	now := time.Now()
	host := catalog.HostState{Host: &catalogv1.Host{MountCount: 1, LapsedAt: now.UnixNano()}}
	require.True(t, needsRemoval(host, now))
	host.IsReplacedInstance = true
	require.False(t, needsRemoval(host, now.Add(time.Hour)))
	require.True(t, needsRemoval(host, now.Add(replacedInstanceAlertAge)))
}
