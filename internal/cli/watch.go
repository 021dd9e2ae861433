package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/cli/output"
)

// cursorInterval is how often --json reports the cursor of a quiet selection, which would otherwise grow too old.
const cursorInterval = time.Minute

func newWatchCommand(a *application) *cobra.Command {
	request := &tinev1.ListEventsRequest{}
	var maxCount uint64
	command := &cobra.Command{
		Use:   "watch [PATTERN...]",
		Short: "Print new checkpoints and changes of workspaces as they happen",
		Long: "Prints each event of the workspaces whose names match a PATTERN, by default of all.\n" +
			"It runs until it is interrupted. With --json each line is one object, with a cursor to continue from.",
		Example: "  tine watch 'job-*'\n  tine watch --selector team=ads --json --cursor \"$cursor\"",
		Args: func(command *cobra.Command, arguments []string) error {
			return expectArguments(0, len(arguments))(command, arguments)
		},
		ValidArgsFunction: a.completeArguments(workspaceArgument),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.NamePatterns = arguments
			printer := &eventPrinter{application: a, cursor: request.GetCursor(), maxCount: maxCount}
			err := printer.printEvents(command.Context(), request)
			if !a.printsJSON && printer.cursor != request.GetCursor() {
				a.printNotice("To continue from here, add --cursor %s", printer.cursor)
			}
			return err
		},
	}
	addSelectorFlag(command, &request.Selector, "workspaces")
	command.Flags().StringVar(&request.Cursor, "cursor", "", "start after this `cursor` (default: now)")
	command.Flags().Uint64VarP(&maxCount, "limit", "n", 0, "exit after this `count` of events; 0 never does")
	return command
}

// eventPrinter is the state of one `tine watch`.
type eventPrinter struct {
	*application
	// cursor follows the last event that was printed.
	cursor          string
	count, maxCount uint64
	lastPrintTime   time.Time
}

func (p *eventPrinter) printEvents(ctx context.Context, request *tinev1.ListEventsRequest) error {
	for page, err := range p.getClient().Watch(ctx, request) {
		if err != nil {
			return err
		}
		for _, event := range page.GetEvents() {
			if err := p.printResult(convertEvent(event), func() { p.printLine("%s", formatEvent(event)) }); err != nil {
				return err
			}
			p.cursor = event.GetCursor()
			p.lastPrintTime = time.Now()
			if p.count++; p.count == p.maxCount {
				return nil
			}
		}
		p.cursor = page.GetCursor()
		if err := p.printCursor(); err != nil {
			return err
		}
	}
	return nil
}

// printCursor prints a line of the kind "cursor" at the start, and after each cursorInterval with no event.
func (p *eventPrinter) printCursor() error {
	if !p.printsJSON || time.Since(p.lastPrintTime) < cursorInterval {
		return nil
	}
	p.lastPrintTime = time.Now()
	return output.WriteJSON(p.stdout, output.Object{{Name: "kind", Value: "cursor"}, {Name: "cursor", Value: p.cursor}})
}

// convertEvent has the checkpoint's fields beside the event's, and the workspace that both have only once.
func convertEvent(event *tinev1.Event) output.Object {
	isSeen := map[string]bool{}
	return slices.DeleteFunc(output.ConvertMessage(event), func(field output.Field) bool {
		wasSeen := isSeen[field.Name]
		isSeen[field.Name] = true
		return wasSeen
	})
}

func formatEvent(event *tinev1.Event) string {
	subject := event.GetWorkspace()
	if event.Holder != nil {
		subject += " on " + event.GetHolder()
	}
	if checkpoint := event.GetCheckpoint(); checkpoint != nil {
		subject = strings.Join(slices.DeleteFunc([]string{
			formatRef(checkpoint), formatLabels(checkpoint.GetLabels()), output.Quote(checkpoint.GetMessage()),
		}, func(text string) bool { return text == "" }), "  ")
	}
	return fmt.Sprintf("%s  %-10s  %s", output.FormatTime(event.GetTime().AsTime()), event.GetKind(), subject)
}
