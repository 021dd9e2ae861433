package ripgrep

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/search"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

var (
	directoryNames = []string{"src", "src2", "lib", ".hidden", "a b", "[x]", "{y,z}", "é", "!not", "#hash", "dot."}
	fileStems      = []string{"main", "Util", ".secret", "star*", "q?", `back\slash`, "漢字", "-dash", "reader_test"}
	fileExtensions = []string{".go", ".go", ".c", ".txt", "", "."}
	ignoreLines    = []string{"*.txt\n", "lib/\n", "!.hidden\n", "!.sec*\n", "/src\n", "!m*.txt\n", "[z-a]\n", "{\n"}
	wordSyntax     = regexp.MustCompile(`\w{4,}`)
	durationSyntax = regexp.MustCompile(`"elapsed\w*":\{[^}]*\}|"bytes_printed":\d+`)
)

// trial has a directory, and an index of an earlier version of its files.
type trial struct {
	*testing.T
	random *rand.Rand
	// sourceLines are real source, and words are those that the files have.
	sourceLines, words []string
	root               string
	files              snapshottest.Files
	planner            Planner
}

func (r *trial) createPath() (path string) {
	for range r.random.IntN(4) {
		path += chooseElement(r.random, directoryNames...) + "/"
	}
	return path
}

func (r *trial) addFile() {
	start := r.random.IntN(len(r.sourceLines) - 20)
	content := strings.Join(r.sourceLines[start:start+r.random.IntN(20)], "\n")
	r.words = append(r.words, wordSyntax.FindAllString(content, -1)...)
	name := chooseElement(r.random, fileStems...) + chooseElement(r.random, fileExtensions...)
	switch r.random.IntN(24) {
	case 0:
		content = "\x00" + content
	case 1:
		content += "\n\x00\n" + content
	case 2:
		content = strings.Repeat("padding\n", 10_000) + content + "\x00"
	case 3:
		content = "\xff\xfe" + strings.Join(strings.Split(content, ""), "\x00") + "\x00"
	case 4:
		content = "\xef\xbb\xbf" + strings.ReplaceAll(content, "\n", "\r\n")
	case 5:
		content = strings.NewReplacer("k", "\u212a", "s", "\u017f").Replace(content)
	case 6, 7:
		name = chooseElement(r.random, ".gitignore", ".ignore", ".rgignore")
		content = joinRandomElements(r.random, 2, ignoreLines)
	}
	r.files[r.createPath()+name] = snapshottest.NewFile(content)
}

func (r *trial) buildSnapshot(packs *snapshottest.Packs, reader *snapshot.Reader) search.Snapshot {
	config := snapshot.BuildConfig{Packs: packs.GetWriterConfig()}
	result, err := snapshot.Build(r.Context(), reader, r.files.GetChange(), config)
	require.NoError(r, err)
	return search.Snapshot{Root: result.Root}
}

func newTrial(t *testing.T, seed int, sourceLines []string) *trial {
	r := &trial{T: t, random: rand.New(rand.NewPCG(uint64(seed), 2)), sourceLines: sourceLines}
	r.files = snapshottest.Files{".git/HEAD": snapshottest.NewFile("")}
	packs := &snapshottest.Packs{}
	reader := snapshot.NewReader(packs, snapshot.ReaderConfig{})
	service := search.NewService(t.Context(), search.Config{
		Directory: t.TempDir(), MaxBytes: 1 << 30, Reader: reader, IsIdle: func() bool { return true },
		Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(service.Wait)
	for range 200 {
		r.addFile()
	}
	require.NoError(t, service.Build(t.Context(), r.buildSnapshot(packs, reader), &call.Progress{}))
	for range 8 {
		delete(r.files, chooseElement(r.random, slices.Sorted(maps.Keys(r.files))...))
		r.addFile()
	}
	target := r.buildSnapshot(packs, reader)
	parent, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	r.root = parent + "/mount"
	for path, file := range r.files {
		require.NoError(t, os.MkdirAll(filepath.Dir(r.root+"/"+path), 0o755))
		require.NoError(t, os.WriteFile(r.root+"/"+path, []byte(file.Data), 0o644))
	}
	require.NoError(t, os.Symlink("src", r.root+"/link"))
	r.planner.Program, err = FindProgram()
	require.NoError(t, err)
	r.planner.Locate = func(directory string) (Location, error) {
		path, isInside := strings.CutPrefix(directory+"/", r.root+"/")
		if !isInside {
			return Location{}, os.ErrNotExist
		}
		return Location{Path: strings.TrimSuffix(path, "/")}, nil
	}
	r.planner.FindCandidates = func(
		ctx context.Context, request *tinev1.FindSearchCandidatesRequest,
	) (*tinev1.FindSearchCandidatesResponse, error) {
		query := search.Query{Directories: request.GetDirectories(), SearchesBinary: request.GetBinary()}
		for _, term := range request.GetContentTerms() {
			query.Content = append(query.Content, term.GetLiterals())
		}
		for _, term := range request.GetPathTerms() {
			query.Path = append(query.Path, term.GetLiterals())
		}
		found, err := service.FindCandidates(ctx, target, query)
		// The files of one directory are given as a whole, as if the job had moved it.
		isMoved := func(path string) bool { return strings.HasPrefix(path, "dot./") }
		found.Files = slices.DeleteFunc(found.Files, isMoved)
		found.Directories = append(found.Directories, "dot.")
		return &tinev1.FindSearchCandidatesResponse{Files: found.Files, Directories: found.Directories}, err
	}
	return r
}

func (r *trial) createArguments() (arguments []string) {
	globs := []string{
		"*.go", "*.{c,txt}", "main*", "!*.go", "src/**", "**/lib/*.go", "/src2/main.go", "*MAIN*", "mount/**", "link/*",
		".secret*", "*.none", "**/src/", "*_test.*", "dot./*", "**/mount/src/**",
	}
	for range r.random.IntN(4) {
		arguments = append(arguments, strings.Fields(chooseElement(r.random,
			"-i", "-i", "-S", "-w", "-F", "-l", "-c", "-o", "-q", "-a", "--binary", "-u", "-uu", "-uuu", "--hidden",
			"-C1", "-U", "--mmap", "--crlf", "-tgo", "-T go", "-t rust", "--max-depth 2", "--no-ignore-vcs",
			"--json", "--max-filesize 300", "-m1", "--sort path", "--count-matches", "-nH", "--vimgrep", "-.",
			"-g "+chooseElement(r.random, globs...), "--iglob "+chooseElement(r.random, globs...),
		))...)
	}
	word := chooseElement(r.random, r.words...)
	other := chooseElement(r.random, r.words...)
	if r.random.IntN(5) == 0 {
		arguments = append(arguments, "--files", "-g", chooseElement(r.random, globs...))
	} else {
		arguments = append(arguments, chooseElement(r.random, word, word, word, strings.ToUpper(word), word+"|"+other,
			word+`\W+\w`, `(?i)\b`+word, word+"x?", word+`[\s\S]*`+other, "absent"+word))
	}
	pathCount := chooseElement(r.random, 0, 0, 1, 1, 1, 2)
	// With several paths and threads, ripgrep reports a malformed ignore file a varying number of times.
	arguments = append(arguments, fmt.Sprint("-j", min(2, 3-pathCount)))
	for range pathCount {
		path := chooseElement(r.random, ".", "./", "src", "./src/", "lib", ".hidden", "link", "a b", "[x]",
			"..", "src//", "mount", "mount/src", r.root, r.root+"/", r.root+"/src", r.root+"/src2", r.root+"/link",
			r.root+"/.git/HEAD")
		if _, err := os.Stat(filepath.Join(r.planner.Directory, path)); err == nil || filepath.IsAbs(path) {
			arguments = append(arguments, path)
		}
	}
	return arguments
}

// runRipgrep returns the exit status and the sorted lines of the output, since threads print files in any order.
func (r *trial) runRipgrep(arguments []string, inherited ...*os.File) string {
	var stdout, stderr strings.Builder
	command := exec.Command(r.planner.Program, arguments...)
	command.Dir = r.planner.Directory
	command.ExtraFiles = inherited
	command.Stdout = &stdout
	command.Stderr = &stderr
	_ = command.Run() // The status is a part of the result.
	result := fmt.Sprintln("status", command.ProcessState.ExitCode())
	if slices.Contains(arguments, "-q") { // It stops at any match, and so before any of the messages.
		return result
	}
	for _, printed := range []string{stdout.String(), stderr.String()} {
		result += strings.Join(slices.Sorted(strings.Lines(durationSyntax.ReplaceAllString(printed, ""))), "")
	}
	return result
}

func TestPrunedSearchEqualsFullSearch(t *testing.T) {
	t.Parallel()
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	source, err := os.ReadFile(strings.TrimSpace(string(goRoot)) + "/src/net/http/server.go")
	require.NoError(t, err)
	const searchCount = 60
	for seed := range getCaseCount(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := newTrial(t, seed, strings.Split(string(source), "\n"))
			prunedCount := 0
			for range searchCount {
				r.planner.Directory = chooseElement(r.random, r.root, r.root, r.root, r.root+"/src", r.root+"/.hidden",
					filepath.Dir(r.root), "/usr", "/")
				arguments := append([]string{"--no-config"}, r.createArguments()...)
				plan, err := r.planner.PlanSearch(t.Context(), arguments)
				if err != nil {
					continue
				}
				prunedCount++
				require.Equal(t, r.runRipgrep(arguments), r.runRipgrep(AddIgnoreFile(3, arguments), plan.IgnoreFile),
					"%q in %s", arguments, r.planner.Directory)
				require.NoError(t, plan.IgnoreFile.Close())
			}
			t.Log("pruned searches:", prunedCount)
			require.Greater(t, prunedCount, searchCount/4)
		})
	}
}

func TestProgramIsNeverTine(t *testing.T) {
	expected, err := FindProgram()
	require.NoError(t, err)
	executable, err := os.Executable()
	require.NoError(t, err)
	linkDirectory := t.TempDir()
	scriptDirectory := t.TempDir()
	require.NoError(t, os.Symlink(executable, linkDirectory+"/rg"))
	require.NoError(t, os.WriteFile(scriptDirectory+"/rg", []byte("#!/bin/sh\nexec tine rg \"$@\"\n"), 0o700))
	t.Setenv(programVariable, "")
	t.Setenv("PATH", linkDirectory+":"+scriptDirectory)
	_, err = FindProgram()
	require.ErrorContains(t, err, "install ripgrep")
	t.Setenv("PATH", os.Getenv("PATH")+":"+filepath.Dir(expected))
	found, err := FindProgram()
	require.NoError(t, err)
	require.Equal(t, expected, found)
}

func TestRipgrepCompilesTheLargestIgnoreFile(t *testing.T) {
	t.Parallel()
	program, err := FindProgram()
	require.NoError(t, err)
	ignored := newIgnoreFile(false)
	for number := 0; ignored.addDirectory("", fmt.Sprint(number, strings.Repeat("é", 120))) == nil; number++ {
		require.Less(t, number, 1000)
	}
	file, err := ignored.open()
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	r := trial{T: t, planner: Planner{Program: program, Directory: t.TempDir()}}
	require.Equal(t, "status 1\n", r.runRipgrep(AddIgnoreFile(3, []string{"--no-config", "needle", "."}), file))
}
