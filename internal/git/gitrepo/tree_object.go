package gitrepo

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
)

const modeTypeMask = 0o170000

// treeEntry is one name in a tree object.
type treeEntry struct {
	// key is the name, followed by a slash for a subtree. Trees and the index are in the byte order of keys.
	key      string
	mode     uint32
	objectID []byte
}

func (e *treeEntry) getName() string { return strings.TrimSuffix(e.key, "/") }

func (e *treeEntry) isRegular() bool {
	return e.mode == gitindex.ModeFile || e.mode == gitindex.ModeExecutable
}

// findEntry returns the entry with that key, or the zero one.
func findEntry(entries []treeEntry, key string) treeEntry {
	index, found := slices.BinarySearchFunc(entries, key, func(entry treeEntry, key string) int {
		return strings.Compare(entry.key, key)
	})
	if !found {
		return treeEntry{}
	}
	return entries[index]
}

// These match what NTFS reads as .git and .gitmodules. git rejects those on every system, by core.protectNTFS.
var (
	gitDirectoryAlias = lazyregexp.New(`(?i)(^|\\)(\.git|git~1)[. ]*($|[\\:])`)
	gitModulesAlias   = lazyregexp.New(`(?i)(^|\\)(\.gitmodules|gitmod~[1-4]|gi7eba~[1-9])[. ]*($|:)`)
)

// isReservedName reports whether git refuses to check out an entry with that name and mode.
func isReservedName(name string, mode uint32) bool {
	if name[0] != '.' && !strings.ContainsAny(name, `~\`) {
		return false
	}
	return gitDirectoryAlias.MatchString(name) || (mode == gitindex.ModeSymlink && gitModulesAlias.MatchString(name))
}

// parseTree decodes a tree object, and rejects one that git would not check out.
func parseTree(data []byte, hashSize int) ([]treeEntry, error) {
	var entries []treeEntry
	for len(data) > 0 {
		header, rest, _ := bytes.Cut(data, []byte{0})
		modeText, name, _ := strings.Cut(string(header), " ")
		mode, err := strconv.ParseUint(modeText, 8, 32)
		entry := treeEntry{key: name, mode: normalizeMode(uint32(mode))}
		if err != nil || entry.mode == 0 || len(rest) < hashSize {
			return nil, errcode.Corrupt.Errorf("tree entry %.100q is malformed; run git fsck", header)
		}
		if err := tree.CheckName(name); err != nil {
			return nil, err
		}
		if isReservedName(name, entry.mode) {
			return nil, errcode.InvalidArgument.Errorf(
				"the commit has an entry named %q, which git never checks out", name,
			)
		}
		if entry.mode == gitindex.ModeTree {
			entry.key += "/"
		}
		isOutOfOrder := len(entries) > 0 && entries[len(entries)-1].key >= entry.key
		if isOutOfOrder || (entry.mode == gitindex.ModeTree && findEntry(entries, name).mode != 0) {
			return nil, errcode.Corrupt.Errorf("tree entry %q is repeated or out of order; run git fsck", name)
		}
		entry.objectID = rest[:hashSize]
		data = rest[hashSize:]
		entries = append(entries, entry)
	}
	return entries, nil
}

// normalizeMode maps the modes that old git releases wrote to the current ones, and an unknown mode to 0.
func normalizeMode(mode uint32) uint32 {
	switch modeType := mode & modeTypeMask; modeType {
	case gitindex.ModeTree, gitindex.ModeSymlink, gitindex.ModeSubmodule:
		return modeType
	case gitindex.ModeFile & modeTypeMask:
		if mode&0o100 != 0 {
			return gitindex.ModeExecutable
		}
		return gitindex.ModeFile
	default:
		return 0
	}
}

// appendTreeEntry encodes an entry for parseTree.
func appendTreeEntry(buffer []byte, entry treeEntry) []byte {
	buffer = append(strconv.AppendUint(buffer, uint64(entry.mode), 8), ' ')
	return append(append(append(buffer, entry.getName()...), 0), entry.objectID...)
}
