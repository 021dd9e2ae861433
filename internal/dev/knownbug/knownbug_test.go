package knownbug

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

// errorRecorder keeps the error that ExpectFailure reports.
type errorRecorder struct {
	testing.TB
	message string
}

func (r *errorRecorder) Errorf(format string, arguments ...any) {
	r.message = fmt.Sprintf(format, arguments...)
}

func TestOnlyTheExpectedFailurePasses(t *testing.T) {
	for name, testCase := range map[string]struct{ failure, expectedError string }{
		"expected failure (1)": {failure: "the file is missing"},
		"no failure":           {expectedError: "passed; if the bug is fixed"},
		"another failure":      {failure: "no cluster", expectedError: "failed without the text"},
		"data race":            {failure: "WARNING: DATA RACE, the file is missing", expectedError: "has a data race"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			recorder := &errorRecorder{TB: t}
			switch isParent := ExpectFailure(recorder, "example", "the file is missing"); {
			case isParent && testCase.expectedError == "":
				assert.Empty(t, recorder.message)
			case isParent:
				assert.Contains(t, recorder.message, testCase.expectedError)
			case testCase.failure != "":
				t.Fatal(testCase.failure)
			}
		})
	}
}
