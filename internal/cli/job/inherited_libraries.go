package job

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/linux/mounttable"
)

// libraryVariables name files and directories from which a loader, an interpreter or a compiler takes code.
// Most other variables with a path say where the project is, and the fork belongs there.
var libraryVariables = strings.Fields(`
	LD_LIBRARY_PATH LD_PRELOAD LD_AUDIT GCONV_PATH BASH_ENV ENV GIT_EXEC_PATH GIT_CONFIG_GLOBAL
	PYTHONPATH PYTHONSTARTUP NODE_PATH PERL5LIB PERLLIB RUBYLIB CLASSPATH JAVA_HOME
	LUA_PATH LUA_CPATH TCLLIBPATH R_LIBS R_LIBS_USER R_LIBS_SITE JULIA_LOAD_PATH ERL_LIBS
	PHP_INI_SCAN_DIR DOTNET_ROOT GOROOT GOMODCACHE
	CPATH C_INCLUDE_PATH CPLUS_INCLUDE_PATH LIBRARY_PATH COMPILER_PATH PKG_CONFIG_PATH`)

// optionVariables hold options. Their paths count as libraries, except as in -Duser.home=HOME or -Djava.io.tmpdir=/tmp.
var optionVariables = strings.Fields("NODE_OPTIONS PERL5OPT RUBYOPT JAVA_TOOL_OPTIONS JDK_JAVA_OPTIONS")

const (
	installationEntries = "bin sbin lib lib32 lib64 libexec include share etc cmake"
	gemEntries          = "bin gems extensions specifications plugins bundler"
)

// prefixVariables name directories that may hold much else, as HOME does. Programs read only entries there.
var prefixVariables = []struct{ name, entries string }{
	{"ZDOTDIR", ".zshenv .zprofile .zshrc .zlogin .zlogout"},
	{"PYTHONHOME", installationEntries},
	{"PYTHONUSERBASE", installationEntries},
	{"VIRTUAL_ENV", installationEntries},
	{"CONDA_PREFIX", installationEntries},
	{"CMAKE_PREFIX_PATH", installationEntries},
	{"PYTHONPYCACHEPREFIX", "usr lib lib64 opt home root srv var nix"}, // It mirrors the absolute paths of modules.
	{"GEM_HOME", gemEntries},
	{"GEM_PATH", gemEntries},
	{"GRADLE_USER_HOME", "caches wrapper jdks native init.d init.gradle gradle.properties"},
	{"CARGO_HOME", "bin registry git/db git/checkouts config config.toml"},
	{"RUSTUP_HOME", "toolchains settings.toml"},
	{"JULIA_DEPOT_PATH", "packages artifacts compiled config environments registries"},
}

// library is a path of the environment. Programs read only its entries, or all of it if it has none.
type library struct {
	path    string
	entries []string
}

// overlaps reports whether directory is at, below or above what programs read. A directory below a search path would
// be a package in it.
func (l library) overlaps(directory string) bool {
	isOverlapping := func(entry string) bool {
		path := resolvePath(filepath.Join(resolvePath(l.path), entry))
		return path != "/" && (mounttable.IsWithin(path, directory) || mounttable.IsWithin(directory, path))
	}
	if len(l.entries) == 0 {
		return isOverlapping("")
	}
	return mounttable.IsWithin(resolvePath(l.path), directory) || slices.ContainsFunc(l.entries, isOverlapping)
}

// findReplacedLibrary returns the path of a library that overlaps directory, or "".
func findReplacedLibrary(directory, home string, variables map[string]string) string {
	for _, library := range listLibraries(home, variables) {
		path := resolvePath(library.path)
		if path == "/" || !library.overlaps(directory) {
			continue
		}
		if isInHome := home != "/" && mounttable.IsWithin(path, home); isInHome || hasContent(path) {
			return library.path
		}
	}
	return ""
}

// listLibraries returns the absolute paths in the variables above, and the library directories beside each bin of
// PATH, which programs find without a variable.
func listLibraries(home string, variables map[string]string) (libraries []library) {
	for _, name := range libraryVariables {
		for _, path := range splitPaths(variables[name]) {
			libraries = append(libraries, library{path: path})
		}
	}
	for _, name := range optionVariables {
		for _, path := range splitPaths(variables[name]) {
			resolved := resolvePath(path)
			if !mounttable.IsWithin(home, resolved) && !slices.Contains(sharedDirectories, resolved) &&
				resolved != resolvePath(variables["TMPDIR"]) {
				libraries = append(libraries, library{path: path})
			}
		}
	}
	for _, variable := range prefixVariables {
		for _, path := range splitPaths(variables[variable.name]) {
			libraries = append(libraries, library{path: path, entries: strings.Fields(variable.entries)})
		}
	}
	for _, entry := range filepath.SplitList(variables["PATH"]) {
		for _, name := range []string{"lib", "lib64", "libexec"} {
			path := filepath.Join(entry, "..", name)
			if filepath.IsAbs(path) && filepath.Base(entry) == "bin" && pathExists(path) {
				libraries = append(libraries, library{path: path})
			}
		}
	}
	return libraries
}

// splitPaths returns the absolute paths in value, read both as a search path and as a list of options.
func splitPaths(value string) []string {
	isSeparator := func(character rune) bool { return strings.ContainsRune(":;= ", character) }
	paths := slices.Concat(filepath.SplitList(value), strings.FieldsFunc(value, isSeparator))
	return slices.DeleteFunc(paths, func(path string) bool { return !filepath.IsAbs(path) })
}

// hasContent is false for a path that is missing or an empty directory, such as the mount point of another job.
func hasContent(path string) bool {
	entries, err := os.ReadDir(path)
	return len(entries) > 0 || (err != nil && pathExists(path))
}
