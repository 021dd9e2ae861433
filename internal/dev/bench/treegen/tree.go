// Package treegen generates monorepo-like trees and changes to them.
//
// Every path and byte is a function of the seed and the file count, so a load generator
// can check what it reads without a copy of the tree. A Tree keeps one row per package in memory.
package treegen

import (
	"path"
	"strconv"
)

// The package shape: file counts are log-normal, and 4 of 5 packages have 10 to 200 files.
const (
	medianPackageFileCount = 36
	packageFileCountSigma  = 1.05
	maxPackageFileCount    = 3000
	maxGroupDepth          = 5
	newGroupProbability    = 0.2
)

// Package is a directory subtree that a job reads as a whole. No package contains another.
type Package struct {
	Path      string
	FileCount int
}

// Tree is a generated tree. Its methods are safe for concurrent use.
type Tree struct {
	seed uint64
	// SizeScale multiplies every regular file's size. New sets it to 1.
	SizeScale float64
	// Packages is in generation order, which is unrelated to path order.
	Packages []Package
}

// New returns the tree of fileCount files, symlinks included, for seed.
func New(seed uint64, fileCount int) *Tree {
	type group struct {
		path  string
		depth int
	}
	tree := &Tree{seed: seed, SizeScale: 1}
	r := newRandom(seed)
	names := nameSet{}
	var groups []group
	for remaining := fileCount; remaining > 0; {
		// Each package adds its group to the list again, so large groups attract more packages.
		parent := group{drawSkewedElement(&r, topDirectories), 1}
		if len(groups) > 0 && r.drawChance(0.9) {
			parent = drawElement(&r, groups)
		}
		if parent.depth == 1 || parent.depth < maxGroupDepth && r.drawChance(newGroupProbability) {
			parent = group{names.reservePath(parent.path, drawName(&r, '-'), ""), parent.depth + 1}
		}
		groups = append(groups, parent)
		count := min(1+r.drawLogNormal(medianPackageFileCount, packageFileCountSigma), maxPackageFileCount, remaining)
		tree.Packages = append(tree.Packages, Package{names.reservePath(parent.path, drawName(&r, '_'), ""), count})
		remaining -= count
	}
	return tree
}

func drawName(r *random, separator byte) string { return string(appendIdentifier(nil, r, separator)) }

// nameSet holds the paths that are in use.
type nameSet map[string]bool

// reservePath returns an unused path in directory, with a number after stem if one is needed.
func (s nameSet) reservePath(directory, stem, extension string) string {
	candidate := path.Join(directory, stem+extension)
	for number := 2; s[candidate]; number++ {
		candidate = path.Join(directory, stem+strconv.Itoa(number)+extension)
	}
	s[candidate] = true
	return candidate
}
