package treegen

import (
	"io/fs"
	"path"
	"slices"
	"strings"
)

// The file mix. Sizes are log-normal with a Pareto tail, for a median of 1.4 KB and a mean of 4 KB.
const (
	medianFileSize        = 1420
	fileSizeSigma         = 1.39
	largeFileProbability  = 0.00027
	minLargeFileSize      = 256 << 10
	maxLargeFileSize      = 32 << 20
	largeFileShape        = 1.2
	duplicateContentCount = 255
	filesPerDirectory     = 10
)

// File describes a regular file or a symlink.
type File struct {
	// Path is relative to the root of the tree.
	Path string
	Size int
	// Mode is 0644, 0755, or 0777 with fs.ModeSymlink.
	Mode fs.FileMode
	// Target is a symlink's target, which is a regular file in the same directory.
	Target string

	contentSeed uint64
	packageSeed uint64
	language    *language // nil for incompressible content
}

// ListFiles returns the files of Packages[packageIndex], sorted by path.
func (t *Tree) ListFiles(packageIndex int) []File {
	p := t.Packages[packageIndex]
	r := newRandom(t.seed, uint64(packageIndex), 1)
	names := nameSet{}
	directories := []string{p.Path}
	for range r.drawIndex(2*p.FileCount/filesPerDirectory + 2) {
		name := drawSkewedElement(&r, subdirectories)
		if r.drawChance(0.5) {
			name = drawName(&r, '_')
		}
		directories = append(directories, names.reservePath(drawSkewedElement(&r, directories), name, ""))
	}
	packageSeed := r.drawUint64()
	packageLanguage := &languages[r.drawSkewedIndex(len(languages))]
	files := make([]File, p.FileCount)
	for index := range files {
		file := File{
			Size:        drawFileSize(&r),
			Mode:        0o644,
			contentSeed: r.drawUint64(),
			packageSeed: packageSeed,
			language:    packageLanguage,
		}
		directory := drawSkewedElement(&r, directories)
		stem := drawName(&r, '_')
		extension := packageLanguage.extension
		switch kind := r.drawFraction(); {
		case kind < 0.002 && index > 0 && files[index-1].Target == "":
			directory, file.Target = path.Split(files[index-1].Path)
			file.Size = len(file.Target)
			file.Mode = fs.ModeSymlink | 0o777
		case kind < 0.007:
			file.Mode = 0o755
			extension = ".sh"
		case kind < 0.012:
			file.Size = 0
		case kind < 0.027:
			file.language = nil
			extension = ".png"
		case kind < 0.052:
			// Copied files, such as licenses and boilerplate configuration, have equal content in many packages.
			shared := newRandom(t.seed, uint64(r.drawSkewedIndex(duplicateContentCount)), 2)
			file.contentSeed = shared.drawUint64()
			file.packageSeed = t.seed
			file.language = &dataLanguage
			file.Size = shared.drawLogNormal(medianFileSize, 1)
			stem = drawName(&shared, '_')
			extension = drawElement(&shared, otherExtensions)
		case kind < 0.2:
			file.language = &dataLanguage
			extension = drawSkewedElement(&r, otherExtensions)
		default:
			stem += drawElement(&r, nameSuffixes)
		}
		if file.Target == "" {
			file.Size = int(float64(file.Size) * t.SizeScale)
		}
		file.Path = names.reservePath(directory, stem, extension)
		files[index] = file
	}
	slices.SortFunc(files, func(a, b File) int { return strings.Compare(a.Path, b.Path) })
	return files
}

func drawFileSize(r *random) int {
	if r.drawChance(largeFileProbability) {
		return r.drawPareto(minLargeFileSize, maxLargeFileSize, largeFileShape)
	}
	return min(1+r.drawLogNormal(medianFileSize, fileSizeSigma), maxLargeFileSize)
}
