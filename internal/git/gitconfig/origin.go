package gitconfig

import "strings"

// ReadOriginURL returns the URL from which git fetches the remote "origin", or "". That is the first of several, and
// an empty one resets the list. runGit returns the output of git with arguments.
func ReadOriginURL(runGit func(arguments ...string) (string, error)) (selected string, err error) {
	// The value that -c appends makes the key exist.
	output, err := runGit("-c", "remote.origin.url=", "config", "--null", "--get-all", "remote.origin.url")
	for url := range strings.SplitSeq(strings.TrimSuffix(output, "\x00\x00"), "\x00") {
		if selected == "" || url == "" {
			selected = url
		}
	}
	return selected, err
}
