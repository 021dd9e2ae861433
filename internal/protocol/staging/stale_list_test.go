package staging

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// After add-server every receipt count is too low until a renewal brings the new list.
func TestPublicationOutlastsAStaleListOfServers(t *testing.T) {
	for _, putDuration := range []time.Duration{time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			hedger := (&fakeCluster{}).startHedger(t)
			p, err := hedger.Upload(t.Context(), pack.ID{}, testData, false, newFakePut(putDuration, nil))
			require.NoError(t, err)
			renewalTime := time.Now().Add(3 * time.Second)
			require.NoError(t, p.Publish(t.Context(), func(staged *controlv1.Staging) error {
				if staged != nil && time.Now().Before(renewalTime) {
					return errcode.StaleReceipt
				}
				return nil
			}))
			<-p.putDone
		})
	}
}
