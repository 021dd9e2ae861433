package cli

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/output"
	"github.com/nuvola-labs/tine/internal/node/config"
)

func newRetentionCommand(a *application) *cobra.Command {
	command := &cobra.Command{Use: "retention", Short: "Release old checkpoints in many workspaces"}
	command.AddCommand(newSetRetentionCommand(a), newListRetentionCommand(a), newRemoveRetentionCommand(a))
	return command
}

func parseThinningRule(text string) (*controlv1.ThinningRule, error) {
	ageText, intervalText, hasInterval := strings.Cut(text, "=")
	if !hasInterval {
		return nil, errors.New("expected AGE=INTERVAL, such as 1d=1h")
	}
	var age, interval config.Duration
	if err := cmp.Or(age.Set(ageText), interval.Set(intervalText)); err != nil {
		return nil, err
	}
	return &controlv1.ThinningRule{
		Age: durationpb.New(time.Duration(age)), Interval: durationpb.New(time.Duration(interval)),
	}, nil
}

func newSetRetentionCommand(a *application) *cobra.Command {
	call := &controlCall{}
	command := &cobra.Command{
		Use:   "set NAME {--selector SELECTOR | --all}",
		Short: "Store or replace a retention policy",
		Long: `Stores a policy that releases old checkpoints of the matching workspaces, at once and then every hour.
It never releases a head, a first or labelled checkpoint, one that is in use, or any of a protected workspace.
A release cannot be undone, so try --dry-run first.`,
		Example: "  tine cluster retention set agents --selector kind=agent --thin 1d=1h --keep-for 90d --dry-run",
		Args:    expectArguments(1, 1),
	}
	policy := &controlv1.RetentionPolicy{}
	command.Flags().StringVar(&policy.Selector, "selector", "", "the `labels` of the workspaces, such as team=a,!keep")
	matchesAll := command.Flags().Bool("all", false, "apply to every workspace")
	addDurationFlag(command, &policy.KeepFor, "keep-for", "release a checkpoint this `duration` after the next one")
	command.Flags().Func("thin", "`AGE=INTERVAL`: of autosaves this old, keep one in each interval; repeatable",
		func(text string) error {
			rule, err := parseThinningRule(text)
			policy.ThinningRules = append(policy.ThinningRules, rule)
			return err
		})
	isDryRun := command.Flags().Bool("dry-run", false, "only report what the policy would release now")
	addRequestIDFlag(command, &call.requestID)
	return bindControlAction(a, command, call, func(ctx context.Context) (*controlv1.PlanRetentionResponse, error) {
		policy.Name = call.arguments[0]
		if *matchesAll == (policy.GetSelector() != "") {
			return nil, errcode.InvalidArgument.Errorf("expected either --selector or --all")
		}
		if *isDryRun {
			return planRetention(ctx, call, policy)
		}
		request := &controlv1.SetRetentionRequest{RequestId: call.requestID, Policy: policy}
		_, err := call.service.SetRetention(ctx, request)
		return &controlv1.PlanRetentionResponse{}, err
	}, func(plan *controlv1.PlanRetentionResponse) {
		if *isDryRun {
			a.printRetentionPlan(plan)
		} else {
			a.printLine("Set retention policy %s", policy.GetName())
		}
	})
}

// planRetention returns all pages as one, with one element for each workspace.
func planRetention(
	ctx context.Context, call *controlCall, policy *controlv1.RetentionPolicy,
) (*controlv1.PlanRetentionResponse, error) {
	plan := &controlv1.PlanRetentionResponse{}
	var last *controlv1.ReleasedCheckpoints
	for request := (&controlv1.PlanRetentionRequest{Policy: policy}); ; {
		page, err := call.service.PlanRetention(ctx, request)
		for _, released := range page.GetWorkspaces() {
			if released.GetWorkspaceId() == last.GetWorkspaceId() {
				last.Sequences = append(last.Sequences, released.GetSequences()...)
				continue
			}
			last = released
			plan.Workspaces = append(plan.Workspaces, released)
		}
		request.PageToken = page.GetNextPageToken()
		if request.GetPageToken() == "" {
			return plan, err
		}
	}
}

func (a *application) printRetentionPlan(plan *controlv1.PlanRetentionResponse) {
	checkpointCount := 0
	if len(plan.GetWorkspaces()) > 0 {
		table := output.NewTable(a.stdout, "WORKSPACE", "CHECKPOINTS", "OLDEST", "NEWEST")
		for _, released := range plan.GetWorkspaces() {
			sequences := released.GetSequences()
			table.AddRow(released.GetWorkspace(), len(sequences), sequences[0], sequences[len(sequences)-1])
			checkpointCount += len(sequences)
		}
		table.Flush()
	}
	a.printLine("Would release %d checkpoints of %d workspaces", checkpointCount, len(plan.GetWorkspaces()))
}

func newListRetentionCommand(a *application) *cobra.Command {
	call := &controlCall{}
	command := &cobra.Command{
		Use: "list", Short: "Show the retention policies", Example: "  tine cluster retention list",
	}
	return bindControlAction(a, command, call, func(ctx context.Context) (*controlv1.ListRetentionResponse, error) {
		return call.service.ListRetention(ctx, &controlv1.ListRetentionRequest{})
	}, func(response *controlv1.ListRetentionResponse) {
		table := output.NewTable(a.stdout, "NAME", "SELECTOR", "KEEP FOR", "THIN")
		for _, policy := range response.GetPolicies() {
			var rules []string
			for _, rule := range policy.GetThinningRules() {
				rules = append(rules, formatRuleDuration(rule.GetAge())+"="+formatRuleDuration(rule.GetInterval()))
			}
			keepFor := "-"
			if policy.GetKeepFor().AsDuration() > 0 {
				keepFor = formatRuleDuration(policy.GetKeepFor())
			}
			table.AddRow(policy.GetName(), cmp.Or(policy.GetSelector(), "(all)"), keepFor,
				cmp.Or(strings.Join(rules, " "), "-"))
		}
		table.Flush()
	})
}

func formatRuleDuration(duration *durationpb.Duration) string {
	return new(config.Duration(duration.AsDuration())).String()
}

func newRemoveRetentionCommand(a *application) *cobra.Command {
	call := &controlCall{}
	command := &cobra.Command{
		Use: "remove NAME", Short: "Remove a retention policy", Example: "  tine cluster retention remove agents",
		Args: expectArguments(1, 1),
	}
	addRequestIDFlag(command, &call.requestID)
	return bindControlAction(a, command, call, func(ctx context.Context) (*controlv1.SetRetentionResponse, error) {
		return call.service.SetRetention(ctx, &controlv1.SetRetentionRequest{
			RequestId: call.requestID, Policy: &controlv1.RetentionPolicy{Name: call.arguments[0]}, Remove: true,
		})
	}, func(*controlv1.SetRetentionResponse) { a.printLine("Removed retention policy %s", call.arguments[0]) })
}
