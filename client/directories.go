package client

import (
	"fmt"
	"os"
	"strings"
	"syscall"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// directoriesHeader tells a daemon that cannot inspect this process where the paths of a request lead.
const directoriesHeader = "Tine-Directories"

// identifyDirectories returns "DEVICE:INODE" for the last directory that exists on each absolute path in message.
func identifyDirectories(message protoreflect.Message) (ids []string) {
	message.Range(func(_ protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch typed := value.Interface().(type) {
		case protoreflect.Message:
			ids = append(ids, identifyDirectories(typed)...)
		case string:
			for path := typed + "/"; strings.HasPrefix(path, "/"); {
				path = path[:strings.LastIndexByte(path, '/')]
				if info, err := os.Stat(path + "/"); err == nil {
					status := info.Sys().(*syscall.Stat_t)
					ids = append(ids, fmt.Sprint(status.Dev, ":", status.Ino))
					break
				}
			}
		}
		return true
	})
	return ids
}
