package overlay

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// IndexDirectory holds the copy of each hard link of the lower directory that a job has changed. Every name of that
// file shows the copy, whether or not the name is in UpperDirectory. It exists only if Lower.HasLinks is true,
// and is then also where the kernel prepares copy-ups.
const IndexDirectory = WorkDirectory + "/index"

// The name of an index entry is the lower file's handle in hexadecimal: a header with a UUID, and FUSE's two halves
// of the node id and its generation.
const (
	handleHeaderBytes = 21
	handleBytes       = handleHeaderBytes + 12
)

// ParseIndexName returns the FUSE node id of the lower file that an entry of IndexDirectory is a copy of.
// ok is false for the temporary files in that directory.
func ParseIndexName(name string) (nodeID uint64, ok bool) {
	handle, err := hex.DecodeString(name)
	if err != nil || len(handle) != handleBytes {
		return 0, false
	}
	high := binary.NativeEndian.Uint32(handle[handleHeaderBytes:])
	low := binary.NativeEndian.Uint32(handle[handleHeaderBytes+4:])
	return uint64(high)<<32 | uint64(low), true
}

// listIndexNames returns the names of the entries of IndexDirectory below root, without its temporary files.
func listIndexNames(root int) ([]string, error) {
	directory, err := fd.OpenBeneath(root, IndexDirectory)
	if errors.Is(err, unix.ENOENT) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("open the overlay's index: %w", err)
	}
	defer fd.Close(directory)
	names, err := fd.ReadNames(directory)
	return slices.DeleteFunc(names, func(name string) bool {
		_, isEntry := ParseIndexName(name)
		return !isEntry
	}), err
}

// ListIndex returns the node ids of the entries of IndexDirectory below root.
func ListIndex(root int) ([]uint64, error) {
	names, err := listIndexNames(root)
	var nodeIDs []uint64
	for _, name := range names {
		nodeID, _ := ParseIndexName(name)
		nodeIDs = append(nodeIDs, nodeID)
	}
	return nodeIDs, err
}

const (
	// heldDirectory has a second name for entries of IndexDirectory while an overlay is created.
	heldDirectory = WorkDirectory + "/held"
	// HeldBytesPerEntry bounds the space that Create needs for each entry of IndexDirectory. Its second name takes
	// 16 bytes, and ext4 keeps a directory's blocks about half full or more.
	HeldBytesPerEntry = 48
)

// holdIndex keeps the next mount from deleting a job's writes. The kernel decodes the handle of each index entry with
// no other name, and deletes the entry if that fails, as it does if the lower filesystem dies during the mount.
// root ends in "/". After an error no overlay may be created.
func holdIndex(root string) error {
	if err := releaseIndex(root); err != nil {
		return err
	}
	entries, err := os.ReadDir(root + IndexDirectory)
	if errors.Is(err, unix.ENOENT) {
		return nil
	} else if err == nil {
		err = os.Mkdir(root+heldDirectory, 0o700)
	}
	for index, entry := range entries {
		if _, isEntry := ParseIndexName(entry.Name()); !isEntry || err != nil {
			continue
		}
		path := root + IndexDirectory + "/" + entry.Name()
		var stat unix.Stat_t
		err = unix.Lstat(path, &stat)
		if err == nil && stat.Nlink == 1 {
			err = os.Link(path, root+heldDirectory+"/"+strconv.Itoa(index))
		}
	}
	if err != nil {
		return fmt.Errorf("hold the entries of the overlay's index: %w", err)
	}
	return nil
}

// releaseIndex undoes holdIndex. It must precede any use of the overlay, which counts an entry's names.
func releaseIndex(root string) error { return os.RemoveAll(root + heldDirectory) }

// removeRootOrigin lets an upper directory be mounted with an index again. The kernel would compare the recorded handle
// of the lower root with the present one, and a directory's handle lasts only while the kernel holds its inode.
func removeRootOrigin(upperPath string) error {
	if err := unix.Removexattr(upperPath, "trusted.overlay.origin"); err != nil && !errors.Is(err, unix.ENODATA) {
		return fmt.Errorf("remove the origin of the upper directory: %w", err)
	}
	return nil
}

// OriginAttribute is on everything that overlayfs has copied up.
const OriginAttribute = "trusted.overlay.origin"
