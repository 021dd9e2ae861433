package catalog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

func TestForkByDigestInheritsFromTheAuthor(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	main := a.startImport("main")
	first := main.startAttempt()
	first.MountPath = "/trunk"
	main.publish(first)
	setPatterns := func(name string, patterns ...string) {
		f.requireApplied("", &controlv1.SetOptionsRequest{
			Name: name, ClearExcludePatterns: true, AddExcludePatterns: patterns, KeepLast: new(uint64(1)),
		})
	}
	requireInherited := func(namePrefix, mountPath string, patterns ...string) {
		t.Helper()
		ref := naming.Ref{Digest: first.GetDigest()}.String()
		fork := requireResponse[*controlv1.ForkResponse](f, "a", &controlv1.ForkRequest{Ref: ref}).GetWorkspace()
		require.Equal(t, patterns, fork.GetOptions().GetExcludePatterns())
		require.Equal(t, mountPath, fork.GetHead().GetMountPath())
		require.True(t, strings.HasPrefix(fork.GetName(), namePrefix+"-"), fork.GetName())
		f.requireApplied("", &controlv1.DeleteWorkspaceRequest{Name: fork.GetName()})
	}
	setPatterns("main", ".env")
	f.requireApplied("a", &controlv1.ForkRequest{Ref: "main", Name: "job"})
	setPatterns("job", "dist/")
	main.publish(main.startAttempt())
	requireInherited("main", "/trunk", ".env")
	setPatterns("main", ".env", "later")
	requireInherited("main", "/trunk", ".env", "later")

	// Only a fork of the fork retains the snapshot, in a checkpoint that repeats its first one.
	f.requireApplied("a", &controlv1.ForkRequest{Ref: "job", Name: "child"})
	f.requireApplied("", &controlv1.DeleteWorkspaceRequest{Name: "job"})
	setPatterns("child", "build/")
	child, err := a.acquire(&controlv1.AcquireRequest{Name: "child", Purpose: controlv1.Purpose_PURPOSE_MOUNT})
	require.NoError(t, err)
	repeated := child.startAttempt()
	repeated.Digest = first.GetDigest()
	repeated.MountPath = "/child"
	child.publish(repeated)
	requireInherited("main", "/trunk", ".env", "later")

	main.release()
	f.requireApplied("", &controlv1.DeleteWorkspaceRequest{Name: "main"})
	requireInherited("snapshot", "/trunk", ".env", "later")

	// A workspace with the author's name counts only once it has saved the snapshot.
	main = a.createWorkspace("main")
	setPatterns("main", "new")
	requireInherited("snapshot", "/trunk", ".env", "later")
	imported := main.startAttempt()
	imported.Digest = first.GetDigest()
	main.publish(imported)
	requireInherited("main", "/trunk", "new")
}

func TestDigestResolvesToItsAuthorWhileThatRetainsIt(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	main := a.startImport("main")
	main.publish(main.startAttempt())
	f.requireApplied("a", &controlv1.ForkRequest{Ref: "main", Name: "older"})
	f.requireApplied("a", &controlv1.ForkRequest{Ref: "main", Name: "author"})
	author, err := a.acquire(&controlv1.AcquireRequest{Name: "author", Purpose: controlv1.Purpose_PURPOSE_MOUNT})
	require.NoError(t, err)
	original := author.startAttempt()
	author.publish(original)
	older, err := a.acquire(&controlv1.AcquireRequest{Name: "older", Purpose: controlv1.Purpose_PURPOSE_MOUNT})
	require.NoError(t, err)
	repeated := older.startAttempt()
	repeated.Digest = original.GetDigest()
	older.publish(repeated)

	ref := naming.Ref{Digest: original.GetDigest()}.String()
	resolved, err := f.resolve(ref)
	require.NoError(t, err)
	require.Equal(t, "author", resolved.GetWorkspace())
	require.Nil(t, resolved.GetAuthor())

	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "author", KeepLast: new(uint64(1))})
	author.publish(author.startAttempt())
	resolved, err = f.resolve(ref)
	require.NoError(t, err)
	require.Equal(t, "older", resolved.GetWorkspace())
}
