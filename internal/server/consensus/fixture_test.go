package consensus_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/consensus/consensustest"
)

// registers is a state machine whose command "KEY=VALUE" sets a key.
type registers struct{}

type setResult struct {
	index    uint64
	previous string
}

func (registers) Apply(batch *pebble.Batch, index uint64, command []byte) (any, error) {
	key, value, isValid := strings.Cut(string(command), "=")
	if !isValid {
		return nil, fmt.Errorf("command %q has no value", command)
	}
	previous, err := readRegister(batch, key)
	return setResult{index: index, previous: previous}, errors.Join(err, batch.Set([]byte(key), []byte(value), nil))
}

func readRegister(reader pebble.Reader, key string) (string, error) {
	value, closer, err := reader.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	// In one return statement, Go may convert value after Close has freed it.
	copied := string(value)
	return copied, closer.Close()
}

type testCluster struct {
	*consensustest.Cluster
	t testing.TB
}

func startCluster(t testing.TB, options consensustest.Options) testCluster {
	t.Helper()
	options.StateMachine = registers{}
	cluster := testCluster{Cluster: consensustest.StartCluster(t, options), t: t}
	cluster.WaitForRejoin()
	return cluster
}

// callLeader repeats call until one leader has completed it, because a loaded machine may change leaders at any
// time.
func (c testCluster) callLeader(call func(*consensus.Node) error) (err error) {
	c.t.Helper()
	c.WaitUntil("a leader responds", func() bool {
		_, leader := c.WaitForLeader()
		err = call(leader)
		return !errors.Is(err, errcode.Unavailable) && !errors.Is(err, errcode.OutcomeUnknown)
	})
	return err
}

func (c testCluster) set(key, value string) (result setResult) {
	c.t.Helper()
	requireNoError(c.t, c.callLeader(func(leader *consensus.Node) error {
		outcome, err := leader.Propose(c.t.Context(), []byte(key+"="+value))
		result, _ = outcome.(setResult)
		return err
	}))
	return result
}

// readLocal reads key from what node has applied.
func readLocal(node *consensus.Node, key string) (string, error) {
	view, err := node.OpenView()
	if err != nil {
		return "", err
	}
	value, err := readRegister(view, key)
	return value, errors.Join(err, view.Close())
}

// requireEverywhere checks key on every running server, once they have caught up.
func (c testCluster) requireEverywhere(key, expected string) {
	c.t.Helper()
	c.WaitForRejoin()
	for index := range c.ListMembers() {
		if node := c.GetNode(index); node != nil {
			if actual, err := readLocal(node, key); err != nil || actual != expected {
				c.t.Fatalf("server %d has %s=%.40q with error %v, expected %.40q", index, key, actual, err, expected)
			}
		}
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireCode(t testing.TB, err error, expected errcode.Code) {
	t.Helper()
	if err == nil || errcode.Classify(err) != expected {
		t.Fatalf("error %v has class %s, expected %s", err, errcode.Classify(err), expected)
	}
}

// requireNoLeaderFor observes the cluster for duration. A slow machine makes it miss a leader, never report a false
// one.
func (c testCluster) requireNoLeaderFor(duration time.Duration) {
	c.t.Helper()
	deadline := time.Now().Add(duration)
	c.WaitUntil("the observation ends", func() bool {
		if index, _ := c.FindLeader(); index >= 0 {
			c.t.Fatalf("server %d became the leader", index)
		}
		return time.Now().After(deadline)
	})
}
