package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
)

func TestRepetitionOnAnExcludedHostHasNoFinalError(t *testing.T) {
	t.Parallel()
	removed := errcode.PermissionDenied.Errorf("host %w", contract.ErrHostRemoved)
	for name, test := range map[string]struct {
		err, hostErr error
		expected     errcode.Code
	}{
		"removed":               {removed, nil, errcode.OutcomeUnknown},
		"fenced by the removal": {errcode.Fenced, removed, errcode.OutcomeUnknown},
		"clone":                 {errcode.Fenced, errcode.Fenced, errcode.OutcomeUnknown},
		"takeover":              {errcode.Fenced, nil, errcode.Fenced},
		"local error":           {errcode.Busy, removed, errcode.Busy},
	} {
		require.Equal(t, test.expected, errcode.Classify(classifyRepetitionError(test.err, test.hostErr)), name)
	}
}
