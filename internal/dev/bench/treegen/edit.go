package treegen

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
)

// Change is the new state of one file.
type Change struct {
	Path    string
	Mode    fs.FileMode
	Content []byte
	Removed bool
}

// Apply makes the change under root. The file's directory must exist.
func (c Change) Apply(root string) error {
	if c.Removed {
		return os.Remove(filepath.Join(root, c.Path))
	}
	return os.WriteFile(filepath.Join(root, c.Path), c.Content, c.Mode)
}

// EditKind says what an Edit does to its path.
type EditKind uint8

// The kinds of Edit.
const (
	Modify EditKind = iota
	Create
	Remove
)

// Edit is a change whose content depends on what the file holds, so it applies to any tree.
type Edit struct {
	Path string
	Kind EditKind
	seed uint64
}

// PlanEdits returns one turn of an agent that has read paths, which must be distinct regular files:
// 1 to maxCount edits of different files. Two turns of three touch one file, and larger turns follow a power law.
func PlanEdits(seed uint64, paths []string, maxCount int) []Edit {
	r := newRandom(seed, 3)
	if len(paths) == 0 {
		return []Edit{{Path: fmt.Sprintf("new_%016x.go", seed), Kind: Create, seed: seed}}
	}
	return drawEdits(&r, paths, r.drawPareto(1, maxCount, 1.6))
}

// drawEdits edits up to count adjacent elements of paths, or creates files beside them.
func drawEdits(r *random, paths []string, count int) []Edit {
	edits := make([]Edit, min(count, len(paths)))
	first := r.drawIndex(len(paths))
	for index := range edits {
		edit := Edit{Path: paths[(first+index)%len(paths)], seed: r.drawUint64()}
		switch kind := r.drawFraction(); {
		case kind < 0.12:
			name := fmt.Sprintf("%s_%010x%s", drawName(r, '_'), edit.seed>>24, path.Ext(edit.Path))
			edit.Kind, edit.Path = Create, path.Join(path.Dir(edit.Path), name)
		case kind < 0.17:
			edit.Kind = Remove
		}
		edits[index] = edit
	}
	return edits
}

// ComputeChange returns the result of the edit on a file that holds previous, which it does not modify.
// A modification replaces a few lines by new text.
func (e Edit) ComputeChange(previous []byte) Change {
	r := newRandom(e.seed)
	change := Change{Path: e.Path, Mode: 0o644}
	text := File{contentSeed: r.drawUint64(), packageSeed: r.drawUint64(), language: &languages[0]}
	switch e.Kind {
	case Remove:
		change.Removed = true
	case Create:
		text.Size = 1 + r.drawLogNormal(medianFileSize, fileSizeSigma)
		change.Content = text.AppendContent(nil)
	case Modify:
		size := 1 + r.drawLogNormal(200, 1.2)
		generator := textGenerator{random: r, language: text.language, packageSeed: text.packageSeed}
		hunk := generator.appendText(fmt.Appendf(nil, "// change %016x\n", e.seed), 27+size)
		start := bytes.LastIndexByte(previous[:r.drawIndex(len(previous)+1)], '\n') + 1
		end := bytes.LastIndexByte(previous[:min(start+size*3/4, len(previous))], '\n') + 1
		change.Content = slices.Concat(previous[:start], hunk, previous[end:])
	}
	return change
}

// GenerateFile returns a change that gives path new content of an ordinary size.
func GenerateFile(seed uint64, path string) Change {
	return Edit{Path: path, Kind: Create, seed: seed}.ComputeChange(nil)
}
