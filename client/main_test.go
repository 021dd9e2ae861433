package client_test

import (
	"context"
	"errors"
	"log"
	"os"
	"testing"
	"time"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

func TestMain(m *testing.M) { devclustertest.RunTests(exampleRunner{m}) }

// exampleRunner gives the examples a real cluster, with this package's source as the workspace "main".
type exampleRunner struct{ tests *testing.M }

func (r exampleRunner) Run() int {
	status, err := r.runOnCluster()
	if err != nil {
		log.Print(err)
		return 1
	}
	return status
}

func (r exampleRunner) runOnCluster() (status int, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	directory, err := os.MkdirTemp("", "tine")
	if err != nil {
		return 0, err
	}
	cluster, err := devcluster.Up(ctx, directory, devcluster.Options{
		Binary:      devclustertest.GetBinary(),
		ServerCount: 1,
		HostCount:   1,
	})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, cluster.Down(context.Background()), os.RemoveAll(directory)) }()
	source, err := os.Getwd()
	err = errors.Join(err, os.Setenv("TINE_SOCKET", cluster.ListNodes(devcluster.RoleHost)[0].Socket))
	if err != nil {
		return 0, err
	}
	host := client.New(client.Config{})
	if _, err := host.Import(ctx, &tinev1.ImportRequest{Name: "main", Path: source}); err != nil {
		return 0, err
	}
	return r.tests.Run(), nil
}
