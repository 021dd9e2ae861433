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
	LD_LIBRARY_PATH LD_PRELOAD LD_AUDIT GCONV_PATH BASH_ENV ENV ZDOTDIR GIT_EXEC_PATH GIT_CONFIG_GLOBAL
	PYTHONPATH PYTHONHOME PYTHONSTARTUP PYTHONUSERBASE PYTHONPYCACHEPREFIX VIRTUAL_ENV CONDA_PREFIX
	NODE_PATH NODE_OPTIONS PERL5LIB PERLLIB PERL5OPT RUBYLIB RUBYOPT GEM_HOME GEM_PATH
	CLASSPATH JAVA_HOME JAVA_TOOL_OPTIONS JDK_JAVA_OPTIONS GRADLE_USER_HOME
	LUA_PATH LUA_CPATH TCLLIBPATH R_LIBS R_LIBS_USER R_LIBS_SITE JULIA_LOAD_PATH JULIA_DEPOT_PATH ERL_LIBS
	PHP_INI_SCAN_DIR DOTNET_ROOT GOROOT GOMODCACHE CARGO_HOME RUSTUP_HOME
	CPATH C_INCLUDE_PATH CPLUS_INCLUDE_PATH LIBRARY_PATH COMPILER_PATH PKG_CONFIG_PATH CMAKE_PREFIX_PATH`)

// findReplacedLibrary returns a path of listLibraryPaths at, below or above directory, or "". A directory below a
// search path would be a package in it.
func findReplacedLibrary(directory, home string, variables map[string]string) string {
	for _, entry := range listLibraryPaths(variables) {
		path := resolvePath(entry)
		if path == "/" || (!mounttable.IsWithin(path, directory) && !mounttable.IsWithin(directory, path)) {
			continue
		}
		if isInHome := home != "/" && mounttable.IsWithin(path, home); isInHome || hasContent(path) {
			return entry
		}
	}
	return ""
}

// listLibraryPaths returns the absolute paths in libraryVariables, and the library directories beside each bin of
// PATH, which programs find without a variable.
func listLibraryPaths(variables map[string]string) (paths []string) {
	isSeparator := func(character rune) bool { return strings.ContainsRune(":;= ", character) }
	for _, name := range libraryVariables {
		paths = append(paths, filepath.SplitList(variables[name])...)
		paths = append(paths, strings.FieldsFunc(variables[name], isSeparator)...)
	}
	for _, entry := range filepath.SplitList(variables["PATH"]) {
		for _, name := range []string{"lib", "lib64", "libexec"} {
			if path := filepath.Join(entry, "..", name); filepath.Base(entry) == "bin" && pathExists(path) {
				paths = append(paths, path)
			}
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool { return !filepath.IsAbs(path) })
}

// hasContent is false for a path that is missing or an empty directory, such as the mount point of another job.
func hasContent(path string) bool {
	entries, err := os.ReadDir(path)
	return len(entries) > 0 || (err != nil && pathExists(path))
}
