package measure

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// WriteTable prints the summary for people.
func (s Summary) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s\n\nOPERATION\tCOUNT\tERRORS\tP50\tP99\tMAX\tPER SECOND\n",
		escapeText(describeRun(s.Scenario, s.Parameters)))
	for _, row := range s.Series {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\t%s\t%.1f\n", escapeText(row.Name), row.Count, row.ErrorCount,
			formatMilliseconds(row.P50Milliseconds), formatMilliseconds(row.P99Milliseconds),
			formatMilliseconds(row.MaxMilliseconds),
			row.GoodputPerSecond)
	}
	fmt.Fprintln(table)
	for _, name := range slices.Sorted(maps.Keys(s.Values)) {
		fmt.Fprintf(table, "%s\t%s\n", escapeText(name), formatValue(name, s.Values[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(s.Ratios)) {
		fmt.Fprintf(table, "%s\t%.2fx\n", escapeText(name), s.Ratios[name])
	}
	for _, failure := range s.Failures {
		text := fmt.Sprintf("%s: %d times %s: %s", failure.Series, failure.Count, failure.Class, failure.FirstMessage)
		fmt.Fprintln(table, escapeText("error: "+text))
	}
	for _, note := range s.Notes {
		fmt.Fprintln(table, "note:", escapeText(note))
	}
	return table.Flush()
}

func describeRun(scenario string, parameters map[string]string) string {
	words := []string{scenario}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		words = append(words, "--"+name+"="+parameters[name])
	}
	return strings.Join(words, " ")
}

// escapeText makes control characters visible: messages contain file names, and samples files come from elsewhere.
func escapeText(text string) string {
	quoted := strconv.QuoteToGraphic(text)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

func formatMilliseconds(milliseconds float64) string {
	switch {
	case milliseconds >= 1000:
		return fmt.Sprintf("%.2f s", milliseconds/1000)
	case milliseconds >= 1:
		return fmt.Sprintf("%.1f ms", milliseconds)
	default:
		return fmt.Sprintf("%.2f ms", milliseconds)
	}
}

func formatValue(name string, amount float64) string {
	if strings.Contains(name, "bytes") {
		return humanize.SIWithDigits(amount, 1, "B")
	}
	if amount == math.Trunc(amount) || amount >= 1000 {
		return humanize.Comma(int64(math.Round(amount)))
	}
	return fmt.Sprintf("%.2f", amount)
}
