# shellcheck shell=bash disable=SC2034
# The race detector needs cgo. These tags select the code of a build without it. devclustertest.BuildPrograms has the
# same ones, so the tests and the daemons share their compiled packages.
export CGO_ENABLED=1
test_tags=failpoint,netgo,osusergo,pebblegozstd
