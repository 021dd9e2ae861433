package snapshot_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

type (
	files = snapshottest.Files
	entry = snapshottest.File
)

var newFile = snapshottest.NewFile

type fixture struct {
	testing.TB
	packs snapshottest.Packs
}

func (f *fixture) newReader() *snapshot.Reader {
	return snapshot.NewReader(&f.packs, snapshot.ReaderConfig{})
}

func (f *fixture) build(change snapshot.Change, config snapshot.BuildConfig) *snapshot.BuildResult {
	f.Helper()
	config.Packs = f.packs.GetWriterConfig()
	config.OptionalReadTimeout = time.Hour // With the default, a slow machine rewrites and reuses less.
	result, err := snapshot.Build(f.Context(), f.newReader(), change, config)
	require.NoError(f, err)
	decoded, err := tree.DecodeRoot(tree.EncodeRoot(result.Root))
	require.NoError(f, err)
	require.Equal(f, result.Root, decoded)
	return result
}

func (f *fixture) importFiles(contents files) tree.Entry {
	return f.build(contents.GetChange(), snapshot.BuildConfig{}).Root
}

func (f *fixture) edit(head tree.Entry, edits files) *snapshot.BuildResult {
	return f.build(edits.GetEdits(), snapshot.BuildConfig{Head: &head})
}

func (f *fixture) readFiles(root tree.Entry) files {
	f.Helper()
	contents, err := snapshottest.ReadFiles(f.Context(), f.newReader(), root)
	require.NoError(f, err)
	return contents
}

func (f *fixture) listPacks(root tree.Entry) map[pack.ID]bool {
	var mutex sync.Mutex
	packs := map[pack.ID]bool{}
	rootObject := snapshot.Object{Type: tree.Directory, Ref: root.Ref}
	require.NoError(f, f.newReader().Trace(f.Context(), rootObject, snapshot.TraceConfig{
		Concurrency: 4,
		Visit: func(_ context.Context, object snapshot.Object) (bool, error) {
			mutex.Lock()
			defer mutex.Unlock()
			packs[object.Ref.Locator.Pack] = true
			return true, nil
		},
	}))
	return packs
}

func generateBytes(seed byte, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

func generateDirectory(path string, count int) files {
	contents := files{}
	for index := range count {
		contents[fmt.Sprintf("%s/file%06d", path, index)] = newFile(fmt.Sprint("content ", index))
	}
	return contents
}

func TestDigestsAreStable(t *testing.T) {
	for name, test := range map[string]struct {
		contents files
		expected string
	}{
		"empty": {files{}, "sha256:3aa817129f5c2a2ebd0e5c8d32a8e3d2af2620fec5417ce610a5f8af49d39468"},
		"small": {files{
			"a/b.txt": {
				Type:    tree.File,
				Mode:    0o4755,
				ModTime: tree.Timestamp{Seconds: -1, Nanoseconds: 999_999_999},
				Data:    "hello\n",
			},
			"a/empty": {Type: tree.Directory},
			"\xff\n":  {Type: tree.Symlink, Mode: 0o777, Data: "../target"},
		}, "sha256:5c626b36ba96ff85ec917cca7e2ce30de2dc61d5598753dff074c51ca897aecf"},
		"chunked": {
			files{"large": newFile(generateBytes(1, 40<<20) + strings.Repeat("\x00", 1<<20))},
			"sha256:7e2a10deb60bf7b93760524562f7931bb2c1281a40dc5a0401cb6185c73e46e0",
		},
		"directory": {
			generateDirectory("wide", 70_000),
			"sha256:df92a0f5a201aebab61d5446b2d0ba037e29b72845af33adc4ee0bdf7becf42e",
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{TB: t}
			root := f.importFiles(test.contents)
			require.Equal(t, test.expected, tree.HashRoot(root).String())
			stored := f.readFiles(root)
			for path, expected := range test.contents {
				require.Equal(t, expected, stored[path])
			}
		})
	}
}

func generateEdits(random *rand.Rand, model files) files {
	edits := files{}
	for range 1 + random.IntN(1<<random.IntN(10)) {
		path := fmt.Sprintf("d%d/e%d/f%d", random.IntN(3), random.IntN(3), random.IntN(20))
		if random.IntN(2) == 0 {
			path = fmt.Sprint("wide/f", random.IntN(3000))
		}
		switch choice := random.IntN(100); {
		case choice < 30:
			edits[path] = entry{}
		case choice < 31:
			edits[path] = newFile(generateBytes(byte(random.IntN(2)), 200_000+random.IntN(400_000)))
		case choice < 40:
			edits[path] = entry{Type: tree.Symlink, Mode: 0o777, Data: fmt.Sprint("target", random.IntN(5))}
		default:
			edits[path] = entry{
				Type:    tree.File,
				Mode:    0o600,
				ModTime: tree.Timestamp{Seconds: random.Int64N(3)},
				Data:    generateBytes(byte(choice), random.IntN(3)*500),
			}
		}
	}
	for path, edit := range edits {
		model[path] = edit
		if edit == (entry{}) {
			delete(model, path)
		}
		for strings.Contains(path, "/") {
			path = path[:strings.LastIndexByte(path, '/')]
			model[path] = entry{Type: tree.Directory, Mode: 0o755}
		}
	}
	return edits
}

func TestEditsMatchModelAndDigestIgnoresHistory(t *testing.T) {
	for seed := range uint64(4) {
		f := &fixture{TB: t}
		random := rand.New(rand.NewPCG(seed, 0))
		model := files{"": {Type: tree.Directory, Mode: 0o755}}
		head := f.importFiles(model)
		for range 40 {
			previous := maps.Clone(model)
			edits := generateEdits(random, model)
			previewRoot, previewReader, err := snapshot.Preview(
				t.Context(), f.newReader(), edits.GetEdits(), snapshot.BuildConfig{Head: &head},
			)
			require.NoError(t, err)
			var changedPaths []string
			require.NoError(t, previewReader.Diff(t.Context(), head, previewRoot, func(d snapshot.Difference) error {
				if previous[d.Path] != model[d.Path] {
					changedPaths = append(changedPaths, d.Path)
				} else {
					require.Equal(t, tree.Directory, d.New.Type)
				}
				return nil
			}))
			union := maps.Clone(previous)
			maps.Copy(union, model)
			maps.DeleteFunc(union, func(path string, _ entry) bool { return previous[path] == model[path] })
			slices.Sort(changedPaths)
			require.Equal(t, slices.Sorted(maps.Keys(union)), changedPaths)

			head = f.edit(head, edits).Root
			require.True(t, maps.Equal(model, f.readFiles(head)))
			require.Equal(t, tree.HashRoot((&fixture{TB: t}).importFiles(model)), tree.HashRoot(head))
			require.Equal(t, tree.HashRoot(previewRoot), tree.HashRoot(head))
		}
	}
}

func TestSmallEditIsOneSmallPack(t *testing.T) {
	f := &fixture{TB: t}
	large := generateBytes(1, 64<<20)
	contents := generateDirectory("wide", 100_000)
	contents["large"] = newFile(large)
	head := f.importFiles(contents)

	f.packs.ReadCount.Store(0)
	result := f.edit(head, files{
		"wide/file050000x": newFile("new"),
		"wide/file000007":  {},
		"large":            newFile(large[:1000] + "inserted" + large[1000:]),
	})
	require.Len(t, result.Packs, 1)
	require.Less(t, result.GetUploadedBytes(), int64(400<<10))
	require.Less(t, f.packs.ReadCount.Load(), int64(30))
}

func TestUnchangedContentIsNotUploaded(t *testing.T) {
	f := &fixture{TB: t}
	contents := generateDirectory("a/b", 500)
	contents["large"] = newFile(generateBytes(1, 1<<20))
	head := f.importFiles(contents)

	again := f.build(contents.GetChange(), snapshot.BuildConfig{Head: &head})
	require.Equal(t, &snapshot.BuildResult{Root: head}, again)

	unrelated := f.importFiles(files{"other": newFile("other")})
	shared := f.build(contents.GetChange(), snapshot.BuildConfig{References: []tree.Entry{unrelated, head}})
	require.Equal(t, &snapshot.BuildResult{Root: head, UsedReferences: []int{1}}, shared)
}

func TestMovedDirectoryCostsTheMove(t *testing.T) {
	f := &fixture{TB: t}
	base := f.importFiles(generateDirectory("old", 5000))
	head := f.edit(base, files{"old/file000001": {}}).Root
	for kind, expectedCount := range map[snapshot.OriginKind]int{snapshot.FromHead: 4999, snapshot.FromBase: 5000} {
		change := snapshot.Change{Type: tree.Directory, List: func() ([]snapshot.Change, error) {
			return []snapshot.Change{
				{Name: "old", Deleted: true},
				{Name: "new", Type: tree.Directory, Origin: snapshot.Origin{Kind: kind, Path: "old"}},
			}, nil
		}}
		result := f.build(change, snapshot.BuildConfig{Head: &head, Base: &base})
		require.Less(t, result.GetUploadedBytes(), int64(1000))
		stored := f.readFiles(result.Root)
		require.Len(t, stored, expectedCount+2)
		require.Equal(t, newFile("content 2"), stored["new/file000002"])
	}
}

type sparseContent struct {
	snapshot.Content
	dataStart, dataEnd, size int64
	readBytes                atomic.Int64
}

func (c *sparseContent) ReadAt(buffer []byte, offset int64) (int, error) {
	c.readBytes.Add(int64(len(buffer)))
	return c.Content.ReadAt(buffer, offset)
}

func (c *sparseContent) FindData(offset int64) (int64, error) {
	if offset >= c.dataEnd {
		return c.size, nil
	}
	return max(offset, c.dataStart), nil
}

func TestHolesAreSkippedAndHashLikeZeros(t *testing.T) {
	const holeSize = 40<<20 + 12345
	f := &fixture{TB: t}
	data := strings.Repeat("\x00", holeSize) + generateBytes(1, 100_000) + strings.Repeat("\x00", holeSize)
	dense, err := snapshot.OpenBytes([]byte(data))()
	require.NoError(t, err)
	sparse := &sparseContent{Content: dense, dataStart: holeSize, dataEnd: holeSize + 100_000, size: int64(len(data))}
	result := f.build(snapshot.Change{Type: tree.Directory, Mode: 0o755, List: func() ([]snapshot.Change, error) {
		return []snapshot.Change{
			{
				Name: "f",
				Type: tree.File,
				Mode: 0o644,
				Size: sparse.size,
				Open: func() (snapshot.Content, error) { return sparse, nil },
			},
		}, nil
	}}, snapshot.BuildConfig{})

	require.Less(t, sparse.readBytes.Load(), int64(10<<20))
	require.Less(t, result.GetUploadedBytes(), int64(120_000))
	require.Equal(t, tree.HashRoot(f.importFiles(files{"f": newFile(data)})), tree.HashRoot(result.Root))
	require.Equal(t, newFile(data), f.readFiles(result.Root)["f"])
}

func TestScatteredDirectoryIsRewritten(t *testing.T) {
	for _, fileSize := range []int{100, 5000} {
		f := &fixture{TB: t}
		head := f.importFiles(files{})
		for index := range 100 {
			head = f.edit(head, files{
				fmt.Sprint("package/f", index): newFile(generateBytes(byte(index), fileSize)),
			}).Root
			require.LessOrEqual(t, len(f.listPacks(head)), 18)
		}
		require.Len(t, f.readFiles(head), 102)
	}
}

func TestHintedPacksAreEvacuated(t *testing.T) {
	f := &fixture{TB: t}
	contents := generateDirectory("a/wide", 600)
	contents["a/b/large"] = newFile(generateBytes(1, 1<<20))
	contents["c/small"] = newFile("small")
	imported := f.build(contents.GetChange(), snapshot.BuildConfig{})
	hint := snapshot.RewriteHint{
		Packs:       slices.Collect(maps.Keys(f.listPacks(imported.Root))),
		Directories: []string{"a/wide", "a/b", "c"},
	}
	expected := f.readFiles(f.edit(imported.Root, files{"new": newFile("new")}).Root)

	result := f.build(files{"new": newFile("new")}.GetEdits(), snapshot.BuildConfig{
		Head:    &imported.Root,
		Rewrite: hint,
	})
	for _, id := range hint.Packs {
		f.packs.Delete(id)
	}
	require.True(t, maps.Equal(expected, f.readFiles(result.Root)))
}

func TestRepeatedHintStoresNothingAgain(t *testing.T) {
	f := &fixture{TB: t}
	imported := f.importFiles(files{"a/b/large": newFile(generateBytes(1, 1<<20)), "a/c/small": newFile("small")})
	hint := snapshot.RewriteHint{
		Packs:       slices.Collect(maps.Keys(f.listPacks(imported))),
		Directories: []string{"a/b", "a/c"},
	}
	first := f.build(files{"new": newFile("first")}.GetEdits(), snapshot.BuildConfig{Head: &imported, Rewrite: hint})
	second := f.build(files{"new": newFile("second")}.GetEdits(), snapshot.BuildConfig{
		Head:    &first.Root,
		Rewrite: hint,
	})

	expected, err := f.newReader().ResolvePath(t.Context(), first.Root, "a")
	require.NoError(t, err)
	actual, err := f.newReader().ResolvePath(t.Context(), second.Root, "a")
	require.NoError(t, err)
	require.Equal(t, expected.Ref, actual.Ref)
	for _, id := range hint.Packs {
		f.packs.Delete(id)
	}
	require.Len(t, f.readFiles(second.Root), len(f.readFiles(first.Root)))
}

func TestBuildReportsBadInput(t *testing.T) {
	uploadErr := errors.New("store is down")
	for name, test := range map[string]struct {
		change   snapshot.Change
		expected error
	}{
		"parent name": {snapshot.Change{Name: "..", Type: tree.File}, errcode.InvalidArgument},
		"long name":   {snapshot.Change{Name: strings.Repeat("x", 256), Type: tree.File}, errcode.LimitExceeded},
		"huge file": {
			snapshot.Change{Name: "f", Type: tree.File, Size: tree.MaxFileSize + 1}, errcode.LimitExceeded,
		},
		"deep directory": {
			files{strings.Repeat("d/", tree.MaxDepth+1) + "f": newFile("")}.GetChange(), errcode.LimitExceeded,
		},
		"truncated file": {
			snapshot.Change{Name: "f", Type: tree.File, Size: 2, Open: snapshot.OpenBytes([]byte("x"))},
			snapshot.ErrChanged,
		},
		"failed upload": {snapshot.Change{Name: "f", Type: tree.File}, uploadErr},
	} {
		t.Run(name, func(t *testing.T) {
			if test.change.Name == "" {
				test.change.Name = "d"
			}
			root := snapshot.Change{
				Type: tree.Directory,
				List: func() ([]snapshot.Change, error) { return []snapshot.Change{test.change}, nil },
			}
			_, err := snapshot.Build(t.Context(), (&fixture{TB: t}).newReader(), root, snapshot.BuildConfig{
				Packs: pack.WriterConfig{Upload: func(context.Context, pack.ID, []byte) error { return uploadErr }},
			})
			require.ErrorIs(t, err, test.expected)
		})
	}
}
