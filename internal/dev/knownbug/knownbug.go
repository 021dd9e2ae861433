// Package knownbug marks the test of an open bug as expected to fail.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

const (
	// testVariable holds the name of the marked test in the child process that runs its body.
	testVariable = "TINE_TEST_EXPECTED_FAILURE"
	// childTimeout includes the child's wait for other tests' hosts to stop.
	childTimeout = 20 * time.Minute
	// outputTimeout bounds the wait for processes that outlive the child and have its standard output.
	outputTimeout = 5 * time.Second
)

// ExpectFailure runs the test t again in a child process, and fails t unless the child fails with expectedText in its
// output. bugID is the name of the bug's file in journal/bugs/, without ".md". The result is false only in the
// child:
//
//	if knownbug.ExpectFailure(t, "bug-id", "text of the failure") {
//		return
//	}
func ExpectFailure(t testing.TB, bugID, expectedText string) bool {
	t.Helper()
	if os.Getenv(testVariable) == t.Name() {
		return false
	}
	if err := checkFailure(t.Name(), expectedText); err != nil {
		t.Errorf("known bug %s: %v", bugID, err)
	}
	return true
}

// IsFailureExpected reports whether this process is a child of ExpectFailure, whose failure needs no logs.
func IsFailureExpected() bool { return os.Getenv(testVariable) != "" }

func checkFailure(testName, expectedText string) error {
	if expectedText == "" {
		return errors.New("expectedText is empty, so any failure would match")
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(testName), "/", "$/^") + "$"
	child := exec.Command(executable, "-test.run="+pattern, "-test.timeout="+childTimeout.String())
	child.Env = append(os.Environ(), testVariable+"="+testName)
	child.WaitDelay = outputTimeout
	outputBytes, err := child.CombinedOutput()
	output := string(outputBytes)
	switch {
	case err == nil:
		return fmt.Errorf("%s passed; if the bug is fixed, remove its mark and its known issue", testName)
	case strings.Contains(output, "WARNING: DATA RACE"):
		return fmt.Errorf("%s has a data race:\n%s", testName, output)
	case !strings.Contains(output, expectedText):
		return fmt.Errorf("%s failed without the text %q: %w:\n%s", testName, expectedText, err, output)
	}
	return nil
}
