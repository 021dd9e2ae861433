package catalog

import (
	"strings"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// selectorTerm tests that a label is present, with the given value if hasValue is set, or else the opposite.
type selectorTerm struct {
	label, value        string
	hasValue, isNegated bool
}

type filter struct {
	terms      []selectorTerm
	minimumAge time.Duration
}

func parseFilter(message *controlv1.WorkspaceFilter) (filter, error) {
	parsed := filter{minimumAge: message.GetOlderThan().AsDuration()}
	if err := limits.CheckDuration("age", message.GetOlderThan()); err != nil || message.GetSelector() == "" {
		return parsed, err
	}
	for text := range strings.SplitSeq(message.GetSelector(), ",") {
		var term selectorTerm
		term.label, term.value, term.hasValue = strings.Cut(text, "=")
		if term.hasValue {
			term.label, term.isNegated = strings.CutSuffix(term.label, "!")
		} else {
			term.label, term.isNegated = strings.CutPrefix(strings.TrimSpace(text), "!")
		}
		term.label = strings.TrimSpace(term.label)
		if err := limits.CheckLabel(term.label, term.value); err != nil {
			return filter{}, errcode.InvalidArgument.Errorf(
				"selector term %.400q is not KEY=VALUE, KEY!=VALUE, KEY or !KEY: %w", text, err,
			)
		}
		parsed.terms = append(parsed.terms, term)
	}
	return parsed, limits.CheckCount("number of selector terms", len(parsed.terms), limits.MaxLabelCount)
}

// parseNewFilter is parseFilter for a request. It also rejects a value that is probably a mistake of syntax, whose
// negation would match every workspace. A logged command may have such a value.
func parseNewFilter(message *controlv1.WorkspaceFilter) (filter, error) {
	parsed, err := parseFilter(message)
	for _, term := range parsed.terms {
		if term.value != strings.TrimSpace(term.value) || (term.isNegated && strings.IndexAny(term.value, `="'`) == 0) {
			return filter{}, errcode.InvalidArgument.Errorf("selector value %q of label %q: write KEY=VALUE or "+
				"KEY!=VALUE, with no white space or quotes around the value", term.value, term.label)
		}
	}
	return parsed, err
}

func (f filter) matchLabels(labels map[string]string) bool {
	for _, term := range f.terms {
		value, isPresent := labels[term.label]
		if isMatch := isPresent && (!term.hasValue || value == term.value); isMatch == term.isNegated {
			return false
		}
	}
	return true
}

func (f filter) matchWorkspace(workspace *catalogv1.Workspace, now int64) bool {
	if !f.matchLabels(workspace.GetOptions().GetLabels()) {
		return false
	}
	return f.minimumAge == 0 || now-getAgeStart(workspace) >= int64(f.minimumAge)
}
