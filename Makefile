# `make demo` and `make test` need root, because Tine mounts filesystems.
SHELL := bash
.SHELLFLAGS := -euo pipefail -c
.NOTPARALLEL:
.PHONY: build demo test tools lint check-generated run-tests run-kernel-tests run-race-tests generate release clean

TOOLS_PATH := PATH="$(CURDIR)/.tools/bin:$$PATH"
# The linter's cache holds absolute paths, so one shared between checkouts reports findings in files that are gone.
export GOLANGCI_LINT_CACHE := $(CURDIR)/.tools/lint-cache

build:
	CGO_ENABLED=0 go build -o bin/tine ./cmd/tine

demo: build
	@scripts/demo.sh bin/tine

test: tools lint check-generated run-tests run-kernel-tests run-race-tests

tools:
	@scripts/install-tools.sh

lint: tools
	$(TOOLS_PATH) golangci-lint run --allow-parallel-runners ./...
	$(TOOLS_PATH) golangci-lint run --allow-parallel-runners --build-tags failpoint,guest ./...
	go vet ./...
	shellcheck .ci/run $$(git ls-files '*.sh')

check-generated: tools
	@$(TOOLS_PATH) scripts/check-generated.sh

# ARGS replaces the default arguments of `go test`: make run-tests ARGS='-run Rescue ./test/e2e'
run-tests: tools
	@$(TOOLS_PATH) scripts/run-tests.sh $(ARGS)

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
