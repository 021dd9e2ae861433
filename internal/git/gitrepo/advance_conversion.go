package gitrepo

import (
	"errors"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitattr"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
)

// conversionCheck compares what git converts in the checkout with what the import has converted. An import runs no
// filter, and knows no attribute besides the commit's.
type conversionCheck struct {
	*advance
	// before and after have the attributes in the checkout, and imported those of the target alone. withUntracked is
	// after, with the untracked attribute files that stay.
	before, after, imported, withUntracked *gitattr.Matcher
	// appliedFilters has the filters whose output is in a file of the checkout.
	appliedFilters map[string]bool
}

// checkConversions moves the files that git would leave alone, such as the output of a filter, from a.written to
// a.kept. It fails if git would write other bytes than the target has.
func (a *advance) checkConversions() error {
	override, err := a.checkout.findEntry(a.ctx, "info/attributes")
	if err != nil || len(a.written) == 0 {
		return err
	}
	untrackedFiles, err := a.findUntrackedAttributeFiles()
	hasAttributes := override != nil || len(a.newState.AttributeFiles) > 0 || len(untrackedFiles) > 0 ||
		len(a.Settings.Attributes) > 0
	if err != nil || !hasAttributes {
		return err
	}
	c := conversionCheck{
		advance: a, appliedFilters: map[string]bool{}, before: gitattr.NewMatcher(a.Reader, a.Checkout),
		after: gitattr.NewMatcher(a.Reader, a.Target), imported: gitattr.NewMatcher(a.Reader, a.Target),
		withUntracked: gitattr.NewMatcher(a.Reader, a.Target),
	}
	c.withUntracked.AddedFiles = untrackedFiles
	for _, matcher := range []*gitattr.Matcher{c.before, c.after, c.withUntracked} {
		err := errors.Join(matcher.LoadOverride(a.ctx, override), matcher.SetDefaults(a.Settings.Attributes))
		if err != nil {
			return err
		}
	}
	err = a.visitCleanFiles(c.inspectCleanFile)
	for _, filePath := range slices.Sorted(maps.Keys(a.written)) {
		if err == nil && a.written[filePath].Type == tree.File {
			err = c.checkWrittenFile(filePath)
		}
	}
	return err
}

// findUntrackedAttributeFiles returns the value for gitattr.Matcher.AddedFiles.
func (a *advance) findUntrackedAttributeFiles() (map[string]*tree.Entry, error) {
	files := map[string]*tree.Entry{}
	for _, filePath := range a.untracked {
		if directory, name := path.Split(filePath); name == gitattr.FileName {
			entry, err := a.Reader.ResolvePath(a.ctx, a.Checkout, filePath)
			if err != nil {
				return nil, err
			}
			files[strings.TrimSuffix(directory, "/")] = entry
		}
	}
	return files, nil
}

// inspectCleanFile handles a file that differs from the target's, and that git takes as unmodified.
func (c *conversionCheck) inspectCleanFile(stored *tree.Entry, listed *gitindex.Entry) error {
	filePath := string(listed.Path)
	before, beforeErr := c.before.FindConversion(c.ctx, filePath)
	after, afterErr := c.after.FindConversion(c.ctx, filePath)
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return err
	}
	if before.Filter != "" && !c.appliedFilters[before.Filter] {
		isBlob, err := c.hasBlob(stored, listed)
		if err != nil {
			return err
		}
		c.appliedFilters[before.Filter] = !isBlob && listed.Stat.Device != gitindex.ConvertedDevice
	}
	written := c.written[filePath]
	if written == nil || c.changedBlobs[filePath] || before != after || (stored.Mode^written.Mode)&executableBit != 0 {
		return nil
	}
	isReplaceable, err := c.isReplaceable(stored, listed, after)
	if err == nil && !isReplaceable {
		c.kept[filePath] = stored
		delete(c.written, filePath)
		delete(c.replaced, filePath)
	}
	return err
}

// isReplaceable reports whether the target's file is what a checkout with conversion gives, and may replace stored.
// The present attributes cannot tell whether stored is that too, because it may have been written under others.
func (c *conversionCheck) isReplaceable(
	stored *tree.Entry, listed *gitindex.Entry, conversion gitattr.Conversion,
) (bool, error) {
	imported, err := c.imported.FindConversion(c.ctx, string(listed.Path))
	if err != nil || conversion.Filter != "" || conversion.GetCheckoutEffect() != imported.GetCheckoutEffect() {
		return false, err
	}
	if c.Force || listed.Stat.Device == gitindex.ConvertedDevice {
		return true, nil
	}
	// Any other bytes than an import's or the blob's may be the job's, such as line ends that `git add` has normalized.
	return c.hasBlob(stored, listed)
}

func (c *conversionCheck) checkWrittenFile(filePath string) error {
	c.ReportActivity()
	after, afterErr := c.after.FindConversion(c.ctx, filePath)
	imported, importedErr := c.imported.FindConversion(c.ctx, filePath)
	actual, actualErr := c.withUntracked.FindConversion(c.ctx, filePath)
	if err := errors.Join(afterErr, importedErr, actualErr); err != nil {
		return err
	}
	if actual.Filter != "" && c.isFilterActive(actual.Filter) {
		return errcode.FailedPrecondition.Errorf("%.300q would change, and an advance cannot run its filter %.100q; "+
			"move the checkout with git, or set the filter's smudge and process to empty values in .git/config "+
			"(for LFS, `git lfs install --local --skip-smudge`) and convert the files after the advance",
			filePath, actual.Filter)
	}
	switch effect := actual.GetCheckoutEffect(); {
	case effect == imported.GetCheckoutEffect():
	case effect == after.GetCheckoutEffect() || actual.Encoding != imported.Encoding:
		return errcode.FailedPrecondition.Errorf("%.300q would change, and an advance cannot convert it by "+
			".git/info/attributes, your global attribute file or an untracked %s; remove that attribute, or move the "+
			"checkout with git", filePath, gitattr.FileName)
	default:
		// With Force the file is as in a clone, and git takes it as unmodified.
		c.addConflict(filePath, "would not be converted as an untracked "+gitattr.FileName+" says")
	}
	return nil
}

// isFilterActive reports whether `git checkout` would change a blob with that filter. One that neither the
// repository nor the caller configures can be in a job's configuration, which only its output reveals.
func (c *conversionCheck) isFilterActive(filter string) bool {
	process, hasProcess := c.config.GetValue("filter." + filter + ".process")
	command, hasSmudge := c.config.GetValue("filter." + filter + ".smudge")
	if !hasProcess && !hasSmudge {
		return c.appliedFilters[filter]
	}
	if process != "" {
		command = process
	}
	isSkipped := strings.HasPrefix(command, "git-lfs ") && slices.Contains(strings.Fields(command), "--skip")
	return command != "" && command != "cat" && !isSkipped
}
