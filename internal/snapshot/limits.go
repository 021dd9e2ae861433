package snapshot

import "github.com/nuvola-labs/tine/internal/base/errcode"

// maxPartCount bounds the memory for the parts of one untrusted file or directory.
// A file of tree.MaxFileSize has fewer.
const maxPartCount = 1 << 25

var errTooManyParts = errcode.LimitExceeded.Errorf("a stored file or directory has more than %d parts", maxPartCount)
