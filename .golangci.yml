version: "2"

run:
  # `make lint` runs once more with --build-tags failpoint, so both sides of that tag are checked.
  timeout: 10m

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/nuvola-labs/tine]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

linters:
  default: standard
  enable:
    - asasalint
    - bidichk
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocheckcompilerdirectives
    - gocognit
    - gocritic
    - intrange
    - lll
    - makezero
    - misspell
    - nilnesserr
    - nolintlint
    - predeclared
    - reassign
    - revive
    - sloglint
    - unconvert
    - usestdlibvars
    - wastedassign
  exclusions:
    generated: lax
  settings:
    errcheck:
      # Closing what was only read, and printing, have no failure that a caller could act on.
      exclude-functions:
        - (io.Closer).Close
        - (io.ReadCloser).Close
        - (net.Conn).Close
        - (net.Listener).Close
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    gocognit:
      min-complexity: 35
    lll:
      line-length: 120
      tab-width: 4
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
          arguments: [{ allowTypesBefore: "*testing.T,*testing.B,testing.TB,*rapid.T" }]
        - name: error-naming
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disableStutteringCheck]
        - name: file-length-limit
          arguments: [{ max: 400 }]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: unreachable-code
        - name: var-naming
    depguard:
      # One rule for each top directory lists what it may import. Only internal/cli and tests may import everything.
      rules:
        base:
          files: ["**/internal/base/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/nuvola-labs/tine/internal/base
          deny: &project-packages
            - { pkg: github.com/nuvola-labs/tine/internal, desc: imports point downward }
            - { pkg: github.com/nuvola-labs/tine/client, desc: imports point downward }
            - { pkg: github.com/spf13/cobra, desc: commands belong in internal/cli }
        linux:
          files: ["**/internal/linux/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/nuvola-labs/tine/internal/linux
            - github.com/nuvola-labs/tine/internal/base
          deny: *project-packages
        format:
          files: ["**/internal/format/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/nuvola-labs/tine/internal/format
            - github.com/nuvola-labs/tine/internal/base
          deny: *project-packages
        store:
          files: ["**/internal/store/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/nuvola-labs/tine/internal/store
            - github.com/nuvola-labs/tine/internal/base
            - github.com/nuvola-labs/tine/internal/linux
            - github.com/nuvola-labs/tine/internal/format
          deny: *project-packages
        snapshot:
          files: ["**/internal/snapshot/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/nuvola-labs/tine/internal/snapshot
            - github.com/nuvola-labs/tine/internal/base
            - github.com/nuvola-labs/tine/internal/linux
            - github.com/nuvola-labs/tine/internal/format
            - github.com/nuvola-labs/tine/internal/store
          deny: *project-packages
        git:
          files: ["**/internal/git/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/nuvola-labs/tine/internal/git
            - github.com/nuvola-labs/tine/internal/base
            - github.com/nuvola-labs/tine/internal/linux
            - github.com/nuvola-labs/tine/internal/format
            - github.com/nuvola-labs/tine/internal/store
            - github.com/nuvola-labs/tine/internal/snapshot
          deny: *project-packages
        protocol:
          files: ["**/internal/protocol/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/nuvola-labs/tine/internal/protocol
            - github.com/nuvola-labs/tine/internal/base
            - github.com/nuvola-labs/tine/internal/linux
            - github.com/nuvola-labs/tine/internal/format
            - github.com/nuvola-labs/tine/internal/store
          deny: *project-packages
        server:
          files: ["**/internal/server/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/nuvola-labs/tine/internal/server
            - github.com/nuvola-labs/tine/internal/base
            - github.com/nuvola-labs/tine/internal/linux
            - github.com/nuvola-labs/tine/internal/format
            - github.com/nuvola-labs/tine/internal/store
            - github.com/nuvola-labs/tine/internal/snapshot
            - github.com/nuvola-labs/tine/internal/protocol
          deny: *project-packages
        host:
          files: ["**/internal/host/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/nuvola-labs/tine/internal/host
            - github.com/nuvola-labs/tine/internal/base
            - github.com/nuvola-labs/tine/internal/linux
            - github.com/nuvola-labs/tine/internal/format
            - github.com/nuvola-labs/tine/internal/store
            - github.com/nuvola-labs/tine/internal/snapshot
            - github.com/nuvola-labs/tine/internal/git
            - github.com/nuvola-labs/tine/internal/protocol
          deny: *project-packages
        gateway:
          files: ["**/internal/gateway/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/nuvola-labs/tine/internal/gateway
            - github.com/nuvola-labs/tine/internal/base
            - github.com/nuvola-labs/tine/internal/format
            - github.com/nuvola-labs/tine/internal/protocol
          deny: *project-packages
        node:
          files: ["**/internal/node/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/nuvola-labs/tine/internal/node
            - github.com/nuvola-labs/tine/internal/base
            - github.com/nuvola-labs/tine/internal/linux
            - github.com/nuvola-labs/tine/internal/format
            - github.com/nuvola-labs/tine/internal/store
            - github.com/nuvola-labs/tine/internal/protocol
            - github.com/nuvola-labs/tine/internal/server
            - github.com/nuvola-labs/tine/internal/host
            - github.com/nuvola-labs/tine/internal/gateway
          deny: *project-packages
        dev:
          files: ["**/internal/dev/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/nuvola-labs/tine/internal/dev
            - github.com/nuvola-labs/tine/internal/base
            - github.com/nuvola-labs/tine/internal/linux
            - github.com/nuvola-labs/tine/internal/format
            - github.com/nuvola-labs/tine/internal/store
            - github.com/nuvola-labs/tine/internal/snapshot
            - github.com/nuvola-labs/tine/internal/git
            - github.com/nuvola-labs/tine/internal/protocol
            - github.com/nuvola-labs/tine/internal/server
            - github.com/nuvola-labs/tine/internal/host
            - github.com/nuvola-labs/tine/internal/gateway
            - github.com/nuvola-labs/tine/internal/node
          deny:
            - { pkg: github.com/nuvola-labs/tine/internal, desc: imports point downward }
        client:
          files: ["**/client/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/nuvola-labs/tine/internal/base/errcode
            - github.com/nuvola-labs/tine/internal/git/gitconfig
            - github.com/nuvola-labs/tine/internal/protocol/archive
            - github.com/nuvola-labs/tine/internal/snapshot/exclude
          deny: *project-packages
