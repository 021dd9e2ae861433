package cli

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/node/config"
)

// The functions here bind flags straight to the fields of a request.

func addRequestIDFlag(command *cobra.Command, requestID *string) {
	command.Flags().StringVar(
		requestID, "request-id", "", "`id` under which a repeated command returns the first outcome (default: random)",
	)
}

func addMessageFlag(command *cobra.Command, message *string) {
	command.Flags().StringVarP(message, "message", "m", "", "`text` to store with the checkpoint")
}

// addDurationFlag leaves the field nil unless the flag is given.
func addDurationFlag(command *cobra.Command, field **durationpb.Duration, name, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		var duration config.Duration
		err := duration.Set(text)
		*field = durationpb.New(time.Duration(duration))
		return err
	})
}

func addSizeFlag(command *cobra.Command, field *uint64, name, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		var size config.ByteSize
		err := size.Set(text)
		*field = uint64(size)
		return err
	})
}

func addLabelFlag(command *cobra.Command, labels *map[string]string) {
	*labels = map[string]string{}
	command.Flags().Func("label", "`KEY=VALUE` to store with the workspace; repeatable", func(text string) error {
		key, value, hasValue := strings.Cut(text, "=")
		if !hasValue || key == "" {
			return errors.New("expected KEY=VALUE")
		}
		(*labels)[key] = value
		return nil
	})
}

// addSelectorFlag makes each repetition of the flag narrow the selection. If the last value won, it could widen it.
func addSelectorFlag(command *cobra.Command, selector *string, subject string) {
	var selectors []string
	selectorUsage := "only " + subject + " with all of these `KEY=VALUE,...` labels; repeatable"
	command.Flags().FuncP("selector", "l", selectorUsage, func(text string) error {
		selectors = append(selectors, text)
		*selector = strings.Join(selectors, ",")
		return nil
	})
}

// addSelectionFlags adds a selector and an age, which a repetition also only narrows.
func addSelectionFlags(command *cobra.Command, selector *string, olderThan **durationpb.Duration) {
	addSelectorFlag(command, selector, "workspaces")
	const olderThanUsage = "only workspaces older than this `duration`, such as 12h or 7d"
	command.Flags().Func("older-than", olderThanUsage, func(text string) error {
		var age config.Duration
		err := age.Set(text)
		if *olderThan == nil || time.Duration(age) > (*olderThan).AsDuration() {
			*olderThan = durationpb.New(time.Duration(age))
		}
		return err
	})
}

const (
	keepLastUsage = "retain only the last `N` checkpoints; 0 retains all"
	ttlUsage      = "delete the workspace once it has been unmounted and unchanged for this `duration`; 0 never does"
)

func addWorkspaceFlags(command *cobra.Command) *tinev1.WorkspaceOptions {
	options := &tinev1.WorkspaceOptions{}
	addLabelFlag(command, &options.Labels)
	command.Flags().Uint64Var(&options.KeepLast, "keep-last", 0, keepLastUsage)
	addDurationFlag(command, &options.Ttl, "ttl", ttlUsage)
	command.Flags().StringArrayVar(
		&options.Exclude, "exclude", nil,
		"leave this gitignore `pattern` out of checkpoints, in later forks too; repeatable",
	)
	return options
}

func addMountFlags(command *cobra.Command) *tinev1.MountOptions {
	options := &tinev1.MountOptions{}
	flags := command.Flags()
	flags.Func("owner", "`UID:GID` that owns the files (default: the caller)", func(text string) (err error) {
		options.Owner, err = parseOwner(text)
		return err
	})
	addSizeFlag(command, &options.MaxBytes, "max-bytes", "limit the local changes to this `size`, such as 10GiB")
	addDurationFlag(command, &options.Autosave, "autosave", "checkpoint about once in this `duration`, such as 60s")
	// This is off by default, because the mount's checkpoints then fail in a store outage. Turn it on for checkpoints
	// that `cluster recover` must not be able to lose. See journal/staged-heads.md.
	flags.BoolVar(&options.NoStaging, "no-staging", false,
		"make checkpoints wait for the store, instead of staging them on the servers")
	flags.Func("at", "`path` at which the job sees the mount; its checkpoints record it",
		newPathSetter(&options.JobPath))
	flags.Func("default-at", "like --at `path`, unless REF has recorded a path", func(text string) error {
		options.InheritJobPath = true
		return newPathSetter(&options.JobPath)(text)
	})
	flags.StringArrayVar(&options.Prefetch, "prefetch", nil,
		"load this file or directory, a `path` relative to the mount's root, in the background; repeatable")
	// This is off by default, because every open in the mount then waits for the daemon. Use it for a program that maps
	// a file read-only while another writes to it. See journal/bugs/read-only-mapping-keeps-old-bytes.md.
	flags.StringArrayVar(&options.CopyUp, "copy-up", nil,
		"copy files of this gitignore `pattern` at their first open, so that read-only mappings see writes; repeatable")
	command.MarkFlagsMutuallyExclusive("at", "default-at")
	flags.Func("control-socket", "create a socket at this `path`, through which the job reaches this workspace alone",
		newPathSetter(&options.ControlSocket))
	return options
}

func parseOwner(text string) (*tinev1.Owner, error) {
	uidText, gidText, _ := strings.Cut(text, ":")
	uid, uidErr := strconv.ParseUint(uidText, 10, 32)
	gid, gidErr := strconv.ParseUint(gidText, 10, 32)
	// The kernel reads the largest id as "leave unchanged".
	if uidErr != nil || gidErr != nil || max(uid, gid) == math.MaxUint32 {
		return nil, fmt.Errorf("expected UID:GID as two numbers below %d, such as 1000:1000", uint32(math.MaxUint32))
	}
	return &tinev1.Owner{Uid: uint32(uid), Gid: uint32(gid)}, nil
}
