package host

import (
	"log/slog"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// memoryBytesPerBucket has the kernel's default for each hash table that a boot parameter can size.
var memoryBytesPerBucket = map[string]uint64{"dhash_entries": 8 << 10, "ihash_entries": 16 << 10}

// warnOfSmallHashTables logs the boot parameters that shrink the kernel's dentry and inode hash tables. Every fork adds
// entries to both, and with millions of them the long chains take most of a job's time.
func warnOfSmallHashTables(logger *slog.Logger) {
	var info unix.Sysinfo_t
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.Sysinfo(&info) != nil {
		return
	}
	parameters, _ := proc.CmdLine() // It is empty after an error.
	if found := findSmallHashTables(parameters, info.Totalram*uint64(info.Unit)); len(found) > 0 {
		logger.Warn("boot parameters shrink the kernel's hash tables, which can make path lookups several times "+
			"slower: boot without them", "parameters", strings.Join(found, " "))
	}
}

// findSmallHashTables returns those of parameters that ask for less than half of the default for memoryBytes.
func findSmallHashTables(parameters []string, memoryBytes uint64) (found []string) {
	for _, parameter := range parameters {
		if parameter == "--" { // The rest are the arguments of init.
			break
		}
		name, value, _ := strings.Cut(parameter, "=")
		bytesPerBucket, isHashTable := memoryBytesPerBucket[strings.ReplaceAll(name, "-", "_")]
		// The kernel takes 0, which is also the result for a malformed value, for its default.
		count, _ := strconv.ParseUint(value, 0, 64)
		if isHashTable && count > 0 && count < memoryBytes/bytesPerBucket/2 {
			found = append(found, parameter)
		}
	}
	return found
}
