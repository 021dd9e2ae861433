package sdk_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	shortTimeout = 3 * time.Second
	forked       = "ok|18446744073709551615|"
)

// contractCase is a call and the daemon's answers. Every client must give the same result.
type contractCase struct {
	method      string
	steps       []step
	timeout     time.Duration
	isAdvancing bool
	// expected is "CODE|OUTPUT|REQUEST_ID", where ID stands for the id that the daemon has seen.
	expected string
	// attemptCount is 0 if it depends on time.
	attemptCount int
}

func listContractCases() map[string]contractCase {
	unavailable := rejectWith(errcode.Unavailable)
	cases := map[string]contractCase{
		"broken connection": {
			method: "Fork", steps: []step{breakConnection, succeed}, expected: forked, attemptCount: 2,
		},
		"never a reply": {method: "Fork", steps: []step{breakConnection}, expected: "outcome_unknown||ID"},
		"unavailable after no reply": {
			method: "Fork", steps: []step{breakConnection, unavailable}, expected: "outcome_unknown||ID",
		},
		"flood after no reply": {
			method: "Fork", steps: []step{breakConnection, rejectFlood, succeed}, expected: forked, attemptCount: 3,
		},
		"final rejection after no reply": {
			method: "Fork", steps: []step{breakConnection, rejectWith(errcode.NotFound)},
			expected: "not_found||", attemptCount: 2,
		},
		"unknown outcome": {
			method: "Fork", steps: []step{rejectWith(errcode.OutcomeUnknown)},
			expected: "outcome_unknown||ID", attemptCount: 1,
		},
		"deadline during progress": {
			method: "Fork", steps: []step{rejectAfterProgress(errcode.Unavailable), succeed},
			expected: forked, attemptCount: 2,
		},
		"unavailable after an unknown outcome": {
			method: "Fork", steps: []step{rejectAfterProgress(errcode.OutcomeUnknown), unavailable},
			expected: "outcome_unknown||ID", attemptCount: 2,
		},
		"older daemon": {
			method: "Fork", steps: []step{failWith(connect.NewError(connect.CodeInvalidArgument, errors.New("field")))},
			expected: "unsupported||", attemptCount: 1,
		},
		"read without a reply": {method: "GetHostStatus", steps: []step{breakConnection}, expected: "unavailable||"},
		"change without an id": {
			method: "Upgrade", steps: []step{breakConnection}, expected: "outcome_unknown||", attemptCount: 1,
		},
		"no progress": {
			method: "CreateCheckpoint", steps: []step{hang}, timeout: shortTimeout,
			expected: "outcome_unknown||ID", attemptCount: 1,
		},
		"progress beyond the timeout": {
			method: "CreateCheckpoint", steps: []step{succeedAfter(5 * time.Second)}, timeout: shortTimeout,
			isAdvancing: true, expected: "ok||", attemptCount: 1,
		},
		"resumed stream": {
			method:   "StreamPatch",
			steps:    []step{sendThen("abc", breakConnection), sendThen("ab", sendThen("cd", succeed))},
			expected: "ok|abcd|", attemptCount: 2,
		},
		"changed stream": {
			method: "StreamPatch", steps: []step{sendThen("abc", breakConnection), sendThen("abxd", succeed)},
			expected: "unavailable|abc|", attemptCount: 2,
		},
		"shortened stream": {
			method: "StreamPatch", steps: []step{sendThen("abc", breakConnection), sendThen("ab", succeed)},
			expected: "unavailable|abc|", attemptCount: 2,
		},
		"failed stream": {
			method: "StreamPatch", steps: []step{sendThen("abc", rejectWith(errcode.LimitExceeded))},
			expected: "limit_exceeded|abc|", attemptCount: 1,
		},
		"stalled stream": {
			method: "StreamPatch", steps: []step{sendThen("abc", hang)}, timeout: shortTimeout,
			expected: "unavailable|abc|", attemptCount: 1,
		},
		"watch in an outage": {
			method:   "ListEvents",
			steps:    []step{succeed, unavailable, rejectFlood, succeed, rejectWith(errcode.Corrupt)},
			expected: "corrupt|ccc|", attemptCount: 5,
		},
		"watch that cannot start": {
			method: "ListEvents", steps: []step{unavailable}, expected: "unavailable||", attemptCount: 1,
		},
	}
	for _, code := range []errcode.Code{
		client.Internal, client.AlreadyExists, client.PermissionDenied, client.FailedPrecondition, client.NoSpace,
		client.InvalidArgument, client.Unavailable, client.Fenced, client.LeaseHeld, client.UnsavedChanges, client.Busy,
	} {
		cases[string(code)] = contractCase{
			method: "Fork", steps: []step{rejectWith(code)}, expected: string(code) + "||", attemptCount: 1,
		}
	}
	return cases
}

// testContract runs each case with the SDK and with the Go client. The cases mostly wait, so they run concurrently.
func testContract(t *testing.T, installed sdk) {
	var group sync.WaitGroup
	for name, c := range listContractCases() {
		timeout := cmp.Or(c.timeout, client.DefaultTimeout)
		group.Go(func() {
			t.Run(name, func(t *testing.T) {
				var expectedRequest request
				var goClient sync.WaitGroup
				goClient.Go(func() {
					t.Run("go", func(t *testing.T) {
						expectedRequest = c.check(t, func(socket string) string {
							return callWithGo(t.Context(), client.Config{Socket: socket, Timeout: timeout}, c.method)
						})
					})
				})
				defer goClient.Wait()
				sent := c.check(t, func(socket string) string {
					command := fmt.Sprint(installed.driver, " call ", c.method, " ", timeout.Milliseconds())
					return runScript(t, "/", command, "TINE_SOCKET="+socket)
				})
				goClient.Wait()
				require.Equal(t, expectedRequest, sent)
			})
		})
	}
	group.Wait()
}

// check returns the request of every attempt, without its id.
func (c contractCase) check(t *testing.T, call func(socket string) string) request {
	daemon := startScriptedDaemon(t, c.steps)
	daemon.isAdvancing.Store(c.isAdvancing)
	result := call(daemon.socket)
	requests := daemon.listRequests()
	require.NotEmpty(t, requests, result)
	first := requests[0]
	require.Equal(t, strings.ReplaceAll(c.expected, "ID", first.id), result)
	require.Equal(t, first.isGeneratedID, first.id != "")
	if c.attemptCount == 0 {
		require.Greater(t, len(requests), 1)
	} else {
		require.Len(t, requests, c.attemptCount)
	}
	for _, repeated := range requests {
		require.Equal(t, first, repeated)
	}
	first.id = ""
	return first
}

// callWithGo is the scenario "call" of the drivers.
func callWithGo(ctx context.Context, config client.Config, method string) string {
	host := client.New(config)
	defer host.Close()
	var output strings.Builder
	var err error
	switch method {
	case "Fork":
		var response *tinev1.ForkResponse
		if response, err = host.Fork(ctx, &tinev1.ForkRequest{Ref: "main"}); err == nil {
			output.WriteString(strconv.FormatUint(response.GetMount().GetCheckpoint().GetSequence(), 10))
		}
	case "CreateCheckpoint":
		_, err = host.CreateCheckpoint(ctx, nil)
	case "GetHostStatus":
		_, err = host.GetHostStatus(ctx, nil)
	case "Upgrade":
		_, err = host.Upgrade(ctx, nil)
	case "StreamPatch":
		err = host.WritePatch(ctx, &tinev1.StreamPatchRequest{}, &output)
	case "ListEvents":
		for page, pageErr := range host.Watch(ctx, nil) {
			output.WriteString(page.GetCursor())
			err = pageErr
		}
	}
	if failure, hasFailed := errors.AsType[*client.Error](err); hasFailed {
		return fmt.Sprintf("%s|%s|%s", failure.Code, &output, failure.RequestID)
	}
	return "ok|" + output.String() + "|"
}
