// Command tine is the client and the three daemons of the Tine workspace cache.
//
// Package internal/cli has the commands. The daemons are internal/host, which mounts forks and moves all file data,
// internal/server, which replicates the catalog of workspaces, and the optional internal/gateway. The comment of
// package host follows a fork, a read and a checkpoint through the code.
package main

import (
	"os"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/cli"
	"github.com/nuvola-labs/tine/internal/cli/job"
)

func main() {
	if filepath.Base(os.Args[0]) == "rg" {
		os.Exit(cli.RunRipgrep(os.Args[1:], os.Stderr))
	}
	job.ExecIfHelper()
	os.Exit(cli.Run(os.Args[1:], os.Stdout, os.Stderr))
}
