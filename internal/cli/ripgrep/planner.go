// Package ripgrep makes ripgrep skip the files of a mount that cannot match, with no change to its output.
//
// ripgrep itself does every search, with the caller's arguments and one more ignore file. That file lets pass what the
// daemon has listed as candidates. Whatever this package does not know to be safe is an error, after which the caller
// runs ripgrep without the file.
package ripgrep

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/api/tinev1"
)

// maxProbedCount is the number of candidates among which ensureFileIsSearched looks first.
const maxProbedCount = 32

// Planner prunes searches that run with the environment and the user of this process.
type Planner struct {
	// Program is a result of FindProgram.
	Program string
	// Directory is ripgrep's working directory: absolute, and with no symlink.
	Directory string
	// ReadsStdin is true if ripgrep would search its standard input when it is given no path.
	ReadsStdin     bool
	Locate         LocateFunc
	FindCandidates func(
		context.Context, *tinev1.FindSearchCandidatesRequest,
	) (*tinev1.FindSearchCandidatesResponse, error)
}

// Plan is a pruned search.
type Plan struct {
	// IgnoreFile must be open in ripgrep. The caller closes it.
	IgnoreFile *os.File
	// FileCount and DirectoryCount are those of the candidates.
	FileCount, DirectoryCount int
}

// AddIgnoreFile returns the arguments of a ripgrep that has the ignore file open as descriptor.
func AddIgnoreFile(descriptor int, arguments []string) []string {
	return slices.Concat([]string{fmt.Sprintf("--ignore-file=/proc/self/fd/%d", descriptor)}, arguments)
}

// PlanSearch returns an error that says why the search with arguments must read everything.
func (p *Planner) PlanSearch(ctx context.Context, arguments []string) (*Plan, error) {
	v, err := parseArguments(arguments)
	switch {
	case err != nil:
		return nil, err
	case os.Getenv("RIPGREP_CONFIG_PATH") != "" && !v.hasAny("no-config"):
		return nil, errors.New("RIPGREP_CONFIG_PATH is set")
	case p.ReadsStdin && len(v.paths) == 0 && !v.hasAny("files"):
		return nil, errors.New("the input is stdin")
	}
	roots, err := p.findRoots(v.paths)
	if err != nil {
		return nil, err
	}
	request := newRequest(v, roots)
	if len(request.GetContentTerms())+len(request.GetPathTerms()) == 0 {
		return nil, errors.New("the patterns and globs require no literal of 3 bytes or more")
	}
	versionErrors := make(chan error, 1)
	go func() { versionErrors <- checkVersion(ctx, p.Program, v) }()
	candidates, err := p.FindCandidates(ctx, request)
	if err = errors.Join(<-versionErrors, err); err != nil {
		return nil, err
	}
	ignored, err := buildIgnoreFile(v, roots, candidates.GetFiles(), candidates.GetDirectories())
	if err == nil && len(v.paths) == 0 && !v.hasAny("files") {
		err = p.ensureFileIsSearched(ctx, v, roots, candidates.GetFiles(), ignored)
	}
	if err != nil {
		return nil, err
	}
	plan := &Plan{FileCount: len(candidates.GetFiles()), DirectoryCount: len(candidates.GetDirectories())}
	plan.IgnoreFile, err = ignored.open()
	return plan, err
}

func newRequest(v *invocation, roots []searchRoot) *tinev1.FindSearchCandidatesRequest {
	request := &tinev1.FindSearchCandidatesRequest{
		Mount: roots[0].MountID, Binary: v.searchesBinary(), Uid: new(uint32(os.Geteuid())),
	}
	usesDirectories := true
	for _, root := range roots {
		request.Directories = append(request.Directories, root.Path)
		globPrefix := root.prefixes[len(root.prefixes)-1]
		usesDirectories = usesDirectories && strings.HasSuffix("/"+root.Path+"/", "/"+globPrefix)
		if !root.isOwned { // In a user namespace, the daemon may know another user by this number.
			request.Uid = nil
		}
	}
	request.ContentTerms = convertCondition(deriveContentCondition(v))
	request.PathTerms = convertCondition(derivePathCondition(v, usesDirectories))
	return request
}

func convertCondition(required condition) (terms []*tinev1.SearchTerm) {
	for _, literals := range required {
		terms = append(terms, &tinev1.SearchTerm{Literals: literals})
	}
	return terms
}

func buildIgnoreFile(v *invocation, roots []searchRoot, files, directories []string) (*ignoreFile, error) {
	if len(directories) > maxDirectoryCount {
		return nil, fmt.Errorf("%d whole directories can match; the limit is %d", len(directories), maxDirectoryCount)
	}
	ignored := newIgnoreFile(v.searchesHidden())
	for _, root := range roots {
		clear(ignored.isListed) // The directories above a path that is listed end at its own root.
		for position, path := range slices.Concat(files, directories) {
			relative, isBelow := strings.CutPrefix(path, root.Path+"/")
			if !isBelow && root.Path != "" {
				continue
			}
			add := ignored.addPath
			if position >= len(files) {
				add = ignored.addDirectory
			}
			for _, prefix := range root.prefixes {
				if err := add(prefix, relative); err != nil {
					return nil, err
				}
			}
		}
	}
	return ignored, nil
}

// ensureFileIsSearched applies to a search with no path, which fails if its filters leave no file. It lets one such
// file pass ignored, and fails if there is none.
func (p *Planner) ensureFileIsSearched(
	ctx context.Context, v *invocation, roots []searchRoot, files []string, ignored *ignoreFile,
) error {
	sample, err := buildIgnoreFile(v, roots, files[:min(len(files), maxProbedCount)], nil)
	if err != nil {
		return err
	}
	if len(files) > 0 && p.findFirstFile(ctx, v, sample) != "" {
		return nil
	}
	if len(files) > maxProbedCount && p.findFirstFile(ctx, v, ignored) != "" {
		return nil
	}
	path := p.findFirstFile(ctx, v, nil)
	if path == "" {
		return errors.New("the filters leave no file")
	}
	sample = newIgnoreFile(v.searchesHidden())
	if sample.addPath("", path) != nil || p.findFirstFile(ctx, v, sample) == "" { // A newline cuts a path short.
		return fmt.Errorf("an ignore file cannot name %q", path)
	}
	return ignored.addPath("", path)
}

// findFirstFile returns any file below the working directory that the filters of v and ignored leave, or "".
func (p *Planner) findFirstFile(ctx context.Context, v *invocation, ignored *ignoreFile) string {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	arguments := slices.Concat([]string{"--no-config", "--files", "--line-buffered", "--threads=1"}, v.filters)
	var inherited []*os.File
	if ignored != nil {
		file, err := ignored.open()
		if err != nil {
			return ""
		}
		defer func() { _ = file.Close() }()
		inherited = append(inherited, file)
		arguments = AddIgnoreFile(3, arguments)
	}
	command := exec.CommandContext(ctx, p.Program, arguments...)
	command.Dir = p.Directory
	command.ExtraFiles = inherited
	printed, err := command.StdoutPipe()
	if err != nil || command.Start() != nil {
		return ""
	}
	line, err := bufio.NewReader(printed).ReadString('\n')
	cancel()
	_ = command.Wait() // It has been killed.
	if err != nil {
		return ""
	}
	return strings.TrimSuffix(line, "\n")
}
