#!/usr/bin/env bash
# Usage: check.sh BASE
# Lints the packages that differ from the revision BASE, and tests those and the packages that import them. If the
# program has changed, it also runs the main job end to end. `make test` adds the other cluster tests.
set -euo pipefail
cd "$(dirname "$0")/.."
module=$(go list -m)

changed_files=$(git diff --name-only --no-renames "$(git merge-base "$1" HEAD)" && git ls-files --others --exclude-standard)
package_table=$(go list -tags failpoint,guest -f '{{.ImportPath}} {{join .Deps " "}} {{join .TestImports " "}} {{join .XTestImports " "}}' ./...)

# A file belongs to the nearest package above it. go.mod belongs to all.
declare -A is_package is_changed
while read -r package _; do is_package[$package]=1; done <<<"$package_table"
while read -r file; do
  package=$module/$file
  while [[ $package == */* && -z ${is_package[$package]:-} ]]; do package=${package%/*}; done
  [[ -z ${is_package[$package]:-} ]] || is_changed[$package]=1
  [[ $file != go.mod ]] || for package in "${!is_package[@]}"; do is_changed[$package]=1; done
done <<<"$changed_files"

# These packages check the documents.
selected=("$(grep -o '^[^ ]*/knownbug' <<<"$package_table")" "$(grep -o '^[^ ]*/config ' <<<"$package_table" | xargs)")
is_program_changed=false
while read -ra row; do
  for dependency in "${row[@]}"; do
    [[ -n ${is_changed[$dependency]:-} ]] || continue
    case ${row[0]} in
    */cmd/tine) is_program_changed=true ;;
    */test/kernels | */test/e2e) ;;
    */test/* | */bench) [[ -z ${is_changed[${row[0]}]:-} ]] || selected+=("${row[0]}") ;;
    *) selected+=("${row[0]}") ;;
    esac
    break
  done
done <<<"$package_table"

end_to_end_tests=()
[[ $is_program_changed == false ]] || end_to_end_tests=(TestWorkspaceLifecycle TestMountSurvivesCrashesOfItsDaemon)
while read -r file; do
  [[ ! -e $file ]] || mapfile -t -O "${#end_to_end_tests[@]}" end_to_end_tests < <(grep -oP '^func \KTest\w+(?=\(t )' "$file")
done < <(grep '^test/e2e/.*_test\.go$' <<<"$changed_files")

changed_directories=("${!is_changed[@]}")
if ((${#changed_directories[@]} > 0)); then
  golangci-lint run --allow-parallel-runners --build-tags failpoint,guest "${changed_directories[@]/#$module/.}"
fi
git ls-files -z .ci/run '*.sh' | xargs -0 shellcheck
! grep -q '\.proto$' <<<"$changed_files" || scripts/check-generated.sh
scripts/run-test-groups.sh -- "${selected[@]}"
((${#end_to_end_tests[@]} == 0)) || scripts/run-tests.sh -run "^($(IFS='|' && echo "${end_to_end_tests[*]}"))\$" ./test/e2e
