package memory_test

import (
	"testing"

	"github.com/nuvola-labs/tine/internal/store/memory"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

func TestConformance(t *testing.T) {
	s := memory.New()
	storetest.Run(t, s, s.StartUpload)
}
