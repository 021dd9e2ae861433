package userstate

import (
	"bytes"
	"errors"
	"strings"

	"golang.org/x/sys/unix"
)

// maxAttributeBytes is the kernel's limit of one extended attribute, and of the list of their names.
const maxAttributeBytes = 64 << 10

// applyAttributes names path unless the host's open file or directory target ends with the extended attributes of the
// job's, source. If hasHostChange, a difference may be the host's doing, so it stays.
func (w *WriteBack) applyAttributes(path string, target, source int, hasHostChange bool) {
	existing, targetErr := readAttributes(target)
	expected, sourceErr := readAttributes(source)
	isApplied := targetErr == nil && sourceErr == nil
	for name := range existing {
		if _, isExpected := expected[name]; !isExpected {
			isApplied = isApplied && !hasHostChange && unix.Fremovexattr(target, name) == nil
		}
	}
	for name, value := range expected {
		if current, exists := existing[name]; !exists || !bytes.Equal(current, value) {
			isApplied = isApplied && !hasHostChange && unix.Fsetxattr(target, name, value, 0) == nil
		}
	}
	if !isApplied {
		w.nameDiscarded(path)
	}
}

// readAttributes leaves out the attributes of overlayfs itself, and the labels that a security module assigns.
func readAttributes(descriptor int) (map[string][]byte, error) {
	length, err := unix.Flistxattr(descriptor, nil)
	if errors.Is(err, unix.ENOTSUP) || (err == nil && length == 0) {
		return map[string][]byte{}, nil
	}
	buffer := make([]byte, maxAttributeBytes)
	if length, err = unix.Flistxattr(descriptor, buffer); err != nil {
		return nil, err
	}
	attributes := map[string][]byte{}
	for name := range strings.SplitSeq(string(buffer[:length]), "\x00") {
		isLabel := strings.HasPrefix(name, "security.") && name != "security.capability"
		if name == "" || isLabel || strings.HasPrefix(name, "trusted.overlay.") {
			continue
		}
		if length, err = unix.Fgetxattr(descriptor, name, buffer); err != nil {
			return nil, err
		}
		attributes[name] = bytes.Clone(buffer[:length])
	}
	return attributes, nil
}
