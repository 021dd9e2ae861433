# `make demo` and `make test` need root, because Tine mounts filesystems.
SHELL := bash
.SHELLFLAGS := -euo pipefail -c
.NOTPARALLEL:
.PHONY: build demo test check tools lint lint-go lint-scripts check-generated compile-race-tests run-tests run-kernel-tests run-race-tests generate release clean

TOOLS_PATH := PATH="$(CURDIR)/.tools/bin:$$PATH"
# The linter's cache holds absolute paths, so one shared between checkouts reports findings in files that are gone.
export GOLANGCI_LINT_CACHE := $(CURDIR)/.tools/lint-cache

# The linters, the tests and the daemons use the settings of a release, and so share their compiled dependencies.
export CGO_ENABLED := 0
export GOFLAGS := $(filter-out -trimpath,$(shell go env GOFLAGS)) -trimpath

build:
	go build -o bin/tine ./cmd/tine

demo: build
	@scripts/demo.sh bin/tine

test:
	@scripts/run-phases.sh tools check-generated lint-go+lint-scripts+compile-race-tests run-kernel-tests run-tests run-race-tests

# It covers what differs from BASE, committed or not.
BASE ?= main
check: tools
	@$(TOOLS_PATH) scripts/check.sh $(BASE)

tools:
	@scripts/install-tools.sh

lint: lint-go lint-scripts

# The compiler and the linters are short-lived, and spend much of their time collecting garbage.
lint-go compile-race-tests: export GOGC := 400
lint-go compile-race-tests: export GOMEMLIMIT := 8GiB

# The first run compiles the dependencies, which the other two then share.
lint-go: tools
	$(TOOLS_PATH) golangci-lint run --allow-parallel-runners ./...
	go vet ./... & \
		$(TOOLS_PATH) golangci-lint run --allow-parallel-runners --build-tags failpoint,guest ./...; wait $$!

lint-scripts: tools
	shellcheck .ci/run $$(git ls-files '*.sh')
	scripts/lint-sdk.sh

check-generated: tools
	@$(TOOLS_PATH) scripts/check-generated.sh

# It fills Go's build cache for run-race-tests, as lint-go does for the other tests.
compile-race-tests:
	@source scripts/race-settings.sh; go list -race -tags "$$test_tags" -test -deps -export ./... >/dev/null

# ARGS replaces the default arguments of `go test`: make run-tests ARGS='-run Rescue ./test/e2e'
run-tests: tools
ifdef ARGS
	@$(TOOLS_PATH) scripts/run-tests.sh $(ARGS)
else
	@packages=$$(go list -tags failpoint ./... | grep -v '/test/kernels$$'); \
		$(TOOLS_PATH) scripts/run-test-groups.sh -- $$packages
endif

# The guests' clocks run while they wait for a processor, so no other test runs beside them.
run-kernel-tests: tools
	@$(TOOLS_PATH) scripts/run-tests.sh ./test/kernels

run-race-tests: tools
	@$(TOOLS_PATH) scripts/run-race-tests.sh

generate: tools
	$(TOOLS_PATH) api/generate.sh

release:
	@scripts/release.sh $(VERSION)

clean:
	rm -rf bin dist .tools
