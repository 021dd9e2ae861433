package catalog

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"pgregory.net/rapid"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

func (f *fixture) forkLabelled(name string, labels map[string]string) {
	f.requireApplied("", &controlv1.ForkRequest{
		Ref: "main", Name: name, Options: &controlv1.WorkspaceOptions{Labels: labels},
	})
}

func (f *fixture) listWorkspaceRows() (rows []*catalogv1.Workspace) {
	reader := f.newReader()
	for _, id := range reader.scanNames("", "\xff") {
		rows = append(rows, reader.getWorkspace(id))
	}
	return rows
}

// requireExactIndexes fails unless the indexes have the keys of every workspace, and no other.
func (f *fixture) requireExactIndexes() {
	var expected, actual []string
	for _, workspace := range f.listWorkspaceRows() {
		for _, k := range listWorkspaceIndexKeys(workspace) {
			expected = append(expected, string(k))
		}
	}
	for rowKey := range maps.Keys(dumpRows(f.t, f.newReader())) {
		if rowKey[0] == labelTable || rowKey[0] == ageTable {
			actual = append(actual, rowKey)
		}
	}
	slices.Sort(expected)
	slices.Sort(actual)
	require.Equal(f.t, expected, actual)
}

func TestSelectionsEqualAFilterOfAllRows(t *testing.T) {
	names := rapid.SampledFrom([]string{"a", "a-", "a-1", "ab", "b", "b.0", "c"})
	labels := rapid.MapOf(rapid.SampledFrom([]string{"k", "k2", "m"}), rapid.SampledFrom([]string{"", "x", "x=y"}))
	terms := rapid.SampledFrom([]string{"k", "k=", "k=x", "k=x=y", "k2=x", "k2", "m", "m=x", "!m", "k!=x"})
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		f.newHost("a").createWorkspace("main")
		for range 20 {
			f.now = f.now.Add(time.Duration(rapid.IntRange(0, 4).Draw(t, "minutes")) * time.Minute)
			name := names.Draw(t, "name")
			options := &controlv1.WorkspaceOptions{Labels: labels.Draw(t, "labels")}
			if _, err := f.apply("", &controlv1.ForkRequest{Ref: "main", Name: name, Options: options}); err == nil {
				continue
			}
			if rapid.Bool().Draw(t, "deletes") {
				f.requireApplied("", &controlv1.DeleteWorkspaceRequest{Name: name})
				continue
			}
			f.requireApplied("", &controlv1.SetOptionsRequest{
				Name: name, SetLabels: options.GetLabels(), RemoveLabels: []string{"k"},
			})
		}
		f.requireExactIndexes()
		for range 10 {
			message := &controlv1.WorkspaceFilter{
				Selector:  terms.Draw(t, "term"),
				OlderThan: durationpb.New(time.Duration(rapid.IntRange(0, 20).Draw(t, "age")) * time.Minute),
			}
			for _, term := range rapid.SliceOfN(terms, 0, 2).Draw(t, "other terms") {
				message.Selector += "," + term
			}
			parsed, err := parseFilter(message)
			require.NoError(t, err)
			var expected []string
			for _, workspace := range f.listWorkspaceRows() {
				if parsed.matchWorkspace(workspace, f.now.UnixNano()) {
					expected = append(expected, workspace.GetName())
				}
			}
			require.Equal(t, expected, f.listNames(message))
		}
	})
}

func TestUpgradedCatalogIsIndexedWhileItChanges(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.isVersion4 = true
	f.newHost("a").createWorkspace("main")
	f.forkLabelled("z-old", map[string]string{"old": ""})
	f.now = f.now.Add(time.Hour)
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "main"})
	for index := range maxCandidateCount + 1 {
		f.forkLabelled(fmt.Sprintf("job-%04d", index), map[string]string{"team": "x", "task": fmt.Sprint(index)})
	}
	f.isVersion4 = false
	task := &controlv1.WorkspaceFilter{Selector: "team,task=2000"}
	for step := 0; !requireResponse[bool](f, "", &catalogv1.IndexWorkspaces{}); step++ {
		// One of these workspaces is before the cursor, and the other after it until the last steps.
		f.requireApplied("", &controlv1.DeleteWorkspaceRequest{Name: fmt.Sprintf("job-%04d", step)})
		f.requireApplied("", &controlv1.SetOptionsRequest{
			Name: fmt.Sprintf("job-%04d", 1999-step), SetLabels: map[string]string{"team": "y"},
		})
		f.forkLabelled(fmt.Sprint("new-", step), map[string]string{"team": "y"})
		require.Equal(t, []string{"job-2000"}, f.listNames(task))
	}
	f.requireExactIndexes()
	old := &controlv1.WorkspaceFilter{OlderThan: durationpb.New(time.Hour / 2)}
	filters := map[string]*controlv1.WorkspaceFilter{"job-2000": task, "z-old": old, "main": {Selector: "!team,!old"}}
	for expected, filter := range filters {
		page, err := f.newReader().ListWorkspaces(&controlv1.ListWorkspacesRequest{Filter: filter}, f.now)
		require.NoError(t, err)
		require.Len(t, page.GetWorkspaces(), 1, "the first page lacks %s", expected)
		require.Equal(t, expected, page.GetWorkspaces()[0].GetName())
		require.Empty(t, page.GetNextPageToken())
	}
}

func TestDeletionChecksItsSelectionAgain(t *testing.T) {
	f := newFixture(t)
	f.newHost("a").createWorkspace("main")
	labels := map[string]string{"task": "1"}
	for _, name := range []string{"protected", "relabelled", "replaced", "unchanged"} {
		f.forkLabelled(name, labels)
	}
	request := &controlv1.DeleteMatchingRequest{RequestId: "id", Filter: &controlv1.WorkspaceFilter{Selector: "task=1"}}
	command := wrapOperation(request)
	var err error
	command.Selection, err = f.newReader().SelectForDeletion(request, f.now)
	require.NoError(t, err)
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "protected", Protect: new(true)})
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "relabelled", RemoveLabels: []string{"task"}})
	f.requireApplied("", &controlv1.DeleteWorkspaceRequest{Name: "replaced"})
	f.forkLabelled("replaced", nil)
	response, err := f.applyCommand(command)
	require.NoError(t, err)
	deleted, _ := response.(*controlv1.DeleteMatchingResponse)
	requireEqualMessage(t, &controlv1.DeleteMatchingResponse{
		DeletedNames: []string{"unchanged"}, SkippedNames: []string{"protected"},
	}, deleted)
	require.Equal(t, []string{"main", "protected", "relabelled", "replaced"}, f.listNames(nil))
	_, err = f.resolve("unchanged")
	require.ErrorIs(t, err, errcode.NotFound)
}
