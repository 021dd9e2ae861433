package exclude

import "github.com/nuvola-labs/tine/internal/base/errcode"

// CheckPatterns validates patterns that a caller supplies. It rejects what Compile rejects, and a pattern that names
// something inside .git: applying that would save a part of a repository, and ignoring it would upload what the caller
// meant to exclude. Compile accepts such a pattern, because a workspace of release 0.1.0 may have one.
func CheckPatterns(patterns []string) error {
	if _, err := Compile(patterns); err != nil {
		return err
	}
	for _, pattern := range patterns {
		policy, _ := Compile([]string{pattern}) // It has compiled above.
		if policy != nil && policy.root.cursors[0].rule.excludesInsideGit() {
			return errcode.InvalidArgument.Errorf(
				"exclude pattern %q: patterns do not apply inside .git; exclude all of .git, or none of it", pattern)
		}
	}
	return nil
}

func (r *rule) excludesInsideGit() bool {
	for _, component := range r.components[:len(r.components)-1] {
		if component.isLiteral() && component.matchName(gitDirectoryName) {
			return !r.negated
		}
	}
	return false
}
