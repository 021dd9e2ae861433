# scripts/release.sh runs this in the directory that it has staged.
name: tine
arch: ${ARCHITECTURE}
version: ${VERSION}
section: admin
maintainer: The Tine maintainers
homepage: https://github.com/nuvola-labs/tine
description: |-
  Workspace cache for coding agents and CI jobs
  Tine gives jobs private, writable forks of a large repository, and durable checkpoints.
depends: [e2fsprogs]
recommends: [ca-certificates, git]
contents:
  - { src: tine, dst: /usr/bin/tine }
  - { src: deploy/systemd/*.service, dst: /usr/lib/systemd/system/ }
  - { src: deploy/config/*.toml, dst: /usr/share/doc/tine/examples/ }
  - { src: docs, dst: /usr/share/doc/tine/docs, type: tree }
  - { src: examples, dst: /usr/share/doc/tine/examples, type: tree }
  - { src: deploy/monitoring, dst: /usr/share/doc/tine/deploy/monitoring, type: tree }
  - { src: "*.md", dst: /usr/share/doc/tine/ }
  - { src: completions/tine.bash, dst: /usr/share/bash-completion/completions/tine }
  - { src: completions/tine.zsh, dst: /usr/share/zsh/vendor-completions/_tine }
  - { src: completions/tine.fish, dst: /usr/share/fish/vendor_completions.d/tine.fish }
  - { dst: /etc/tine, type: dir }
scripts:
  postinstall: ../../deploy/package/postinstall.sh
