# Journal

The journal records why Tine is as it is: each problem, the options with their figures, and the wrong guesses. An entry describes its own time, and a later one may replace it. [The manual](../README.md#documentation) describes the present.

A commit id that git does not know belongs to the development history of 0.4.0, which was squashed into one commit. The testers and reviewers in these entries are models.

## Bugs

[bugs/](bugs/) has one file for each bug of the product or of a test, named after its symptom, with the cause, the fix and the test. Search it with `grep -ril WORD journal/bugs`.
The open ones are the known issues of [the README](../README.md#known-issues) and of [the guarantees](../docs/guarantees.md#known-issues).

## Decisions

### Reads and caches

- [Keeping an aged snapshot fast to read](aged-snapshots.md)
- [The block cache and its sizes](block-size.md)
- [Cells: every host serves, and follows while idle](cells.md)
- [The CPU time of a cold read](cold-read-cost.md)
- [Crawling a whole tree](crawl.md)
- [Storms on crowded machines](crowded-storms.md)
- [An EROFS image as the lower layer](erofs-base.md)
- [Inode numbers and attributes](file-identity.md)
- [A host's first job, following, and paused owners](following.md)
- [The tail of the fresh storm](fresh-storm-tail.md)
- [The FUSE request loop](fuse-request-loop.md)
- [One channel for hints](hints.md)
- [The host's CPU time for one job](host-cpu.md)
- [Hot sets: loading what a trunk's jobs read before they ask](hot-sets.md)
- [The shared inode table](inode-table.md)
- [Populating the kernel's caches ahead of a job](kernel-cache-population.md)
- [Large working sets, and a real tree](large-working-sets.md)
- [Reading what jobs wait for first](load-gate.md)
- [One read predictor, and what each rule gains](one-predictor.md)
- [One loader for each pack](pack-loader.md)
- [The peer cache](peer-cache.md)
- [HTTP/2 or a binary protocol between peers](peer-transport.md)
- [Prefetch for the fork storm](prefetch.md)
- [Profiles](profiles.md)
- [Whose read is it?](read-attribution.md)
- [Write-through and residency](residency.md)
- [Sharing directories between snapshots](shared-directories.md)
- [Slow hosts](slow-hosts.md)
- [The round trips and CPU time of a job that nothing predicts](unpredicted-job.md)
- [Replacing a worker under live mounts](worker-replacement.md)

### Snapshots and the store

- [Memory of concurrent builds](build-memory.md)
- [The bytes of a small checkpoint](checkpoint-bytes.md)
- [Equal content](equal-content.md)
- [Hard links](hard-links.md)
- [Sharing data between the workspaces of a host](host-deduplication.md)
- [An import reads back only what is suspect](import-cost.md)
- [Frames, levels and dictionaries](pack-layout.md)
- [Reading every write back](read-back.md)
- [The S3 client: hedging, and Garage's 40 ms](s3-client.md)
- [Own S3 requests, with the AWS SDK's signer and credentials](s3-requests-and-credentials.md)
- [A background scrub bounds how long a loss in the store stays unnoticed](scrub.md)
- [Snapshot format](snapshot-format.md)
- [Proving that a store is the cluster's](store-identity.md)
- [A limit on store requests](store-limit.md)
- [Metadata that a snapshot cannot hold](unsaved-metadata.md)
- [A key whose PUT is in doubt is never used](uploads-in-doubt.md)
- [`verify --all` on large trees](verify-at-scale.md)
- [The speed of imports and checkpoints](write-path.md)

### Staging and bundles

- [Collecting, compacting and restoring bundles](bundle-collection.md)
- [The protocol for bundles, modelled before its code](bundle-protocol.md)
- [Writing and reading bundles](bundles.md)
- [Checkpoints in a store outage](checkpoints-in-a-store-outage.md)
- [Staging real checkpoints, for ten minutes](larger-staging.md)
- [Overload of the save path](save-path-overload.md)
- [A second store, against staging](second-store.md)
- [A staged head is usable at once](staged-heads.md)
- [Staging and the control path](staging-and-the-control-path.md)
- [Staging by default](staging-by-default.md)
- [Staging on the hosts](staging-on-the-hosts.md)

### Layers and the grace deadline

- [The BPF deadline](bpf-deadline.md)
- [One capture policy](capture-policy.md)
- [Finding a layer's changes](change-tracking.md)
- [The cost of copy-up](copy-up.md)
- [Read-only mappings of a snapshot's database](database-mappings.md)
- [Delayed allocation at a layer's limit](delayed-allocation.md)
- [A fork waits for its first allowance](first-allowance.md)
- [A full host disk under sparse images](full-host-disk.md)
- [Leaving the idle state without `ENOSPC`](idle-headroom.md)
- [Holding a busy job by its inode locks](inode-lock-pauses.md)
- [Reserving each layer's inode table](inode-reserve.md)
- [A volume per fork, or directories on one filesystem](layer-volume-or-shared-filesystem.md)
- [Making, finding and limiting volumes](layer-volumes.md)
- [Layers as directories](layers-as-directories.md)
- [Running on Linux 6.1](old-kernels.md)
- [Whose overlay is it?](overlay-owner.md)
- [The overlay registry](overlay-registry.md)
- [Pausing writers instead of freezing a volume](pausing-writers.md)
- [Point-in-time capture, and avoiding the freeze](point-in-time-capture.md)
- [Making a layer read-only under running jobs](read-only-switch.md)
- [Real free space in a mount](real-free-space.md)
- [Upgrading layers of format 1](upgrading-layers.md)
- [A fork with an owner process is volatile](volatile-layers.md)

### Mounts and jobs

- [Control sockets across a worker's replacement](control-socket-handover.md)
- [An unmount asks the kernel for mount ids, and searches processes only for a copy that stays](finding-overlay-copies.md)
- [The latency of a fork](fork-latency.md)
- [What a job costs a host, beside 500 others](host-cost.md)
- [Checking a layer without the tracker before it is deleted](independent-unmount-check.md)
- [A job that shares its path has its own network, processes and per-user files, because build daemons know a tree only by its path](job-isolation.md)
- [Each job masks the whole mount directory, so a fork at a generated path visits no job](job-mount-directory.md)
- [A fork appears where its files were made](job-path.md)
- [What grows with the number of mounts](many-mounts.md)
- [One state machine for a mount](mount-state-machine.md)
- [A mount has one record and one reconciler, and a fork is one commit](one-record-for-each-mount.md)
- [Removing the fork of a killed job](owner-process.md)
- [One idempotency mechanism](request-log.md)
- [Knowing that an overlay is gone](safe-unmount.md)
- [Selecting what a removal removes](selecting-what-to-remove.md)
- [An unmount reads its layer once, after the call](unmount-reads-after-the-call.md)
- [An ended job's usage is in the result of its removal](usage-of-ended-jobs.md)

### Restores and git

- [Advancing a built tree](advance.md)
- [Detached imports and advances after a restore of the catalog](derived-workspaces-after-a-restore.md)
- [A snapshot has no usable path of a linked worktree](disabled-worktree-paths.md)
- [What the fsmonitor cannot see](fsmonitor-blind-spots.md)
- [git at 2M files](git-at-two-million-files.md)
- [Importing a commit at the cost of its size](git-import.md)
- [An imported repository is an ordinary clone](git-ordinary-clone.md)
- [A first `git status` that examines nothing](git-status-in-forks.md)
- [A restore leaves a large git index alone](restore-cost-in-git.md)
- [Restoring under running jobs](restore-in-place.md)
- [Mtimes after a restore](restore-mtimes.md)
- [A restore of chosen paths is a restore to a merged snapshot](restore-of-paths.md)
- [Three modes of mtimes, each with a contract](restore-time-modes.md)
- [A restore as one transaction](restore-transaction.md)

### The control service

- [Catalog rows for 100,000 mounts](catalog-rows.md)
- [Checkpoint latency during collection](checkpoints-during-collection.md)
- [Two daemons with one host id](cloned-hosts.md)
- [Collecting by workspace, with references and frontiers](collection-by-workspace.md)
- [Collecting faster than checkpoints arrive](collection-rate.md)
- [Failures and bounds of the collector, and hosts that never return](collector-limits.md)
- [A limit on compaction, and the slow start of the large catalog](compaction-limit.md)
- [Following the leader, and saying exactly what happened](control-failover.md)
- [Resolving unknown outcomes with sessions](host-sessions.md)
- [Incremental backups](incremental-backups.md)
- [The return of a fleet in which every host has lapsed](lapsed-fleet.md)
- [Fast failover without spurious elections](leader-failover.md)
- [The log's pipeline and storage](log-pipeline.md)
- [One minimum version replaces the fallbacks for old hosts](minimum-host-version.md)
- [Overload control and the applier's row cache](overload-control.md)
- [go.etcd.io/raft instead of hashicorp/raft](raft-library.md)
- [The rejoin guard](rejoin-guard.md)
- [What a restored catalog may believe](restored-catalog.md)
- [Retention policies](retention-policies.md)
- [Selections use indexes, and followers serve listings](selections.md)

### Interfaces and layout

- [How the client decides between unavailable and outcome_unknown](client-error-classes.md)
- [Events are rows of the catalog, which readers fetch with a long poll](events.md)
- [A stateless gateway keeps request ids by letting the catalog decide](gateway-routing.md)
- [Tokens are signed by the cluster's CA, and enforced in three places](gateway-tokens.md)
- [Each host prunes ripgrep with a trigram index of its own](indexed-search.md)
- [Running nodes that outlive the command](local-cluster.md)
- [The MCP server is a client of one mount, whose results fit a model's context](mcp-server.md)
- [Certificates that name a role, and what a handshake costs](mutual-tls.md)
- [The layout of `internal/`](package-layout.md)
- [Files, directories and parts of a diff are read straight from the snapshot](reads-without-a-mount.md)
- [Two SDKs with the Go client's contract](sdk-design.md)

### Measurements

- [The baseline](baseline.md)
- [How the benchmarks measure](benchmark-method.md)
- [The benchmark's tree generator](benchmark-tree-generator.md)
- [What the fixes since 0.2.0 cost](cost-of-the-fixes.md)
- [The design target, and ten times that](design-target.md)
- [Figures from earlier commits](earlier-figures.md)
- [Figures that the manual had before 0.4.0](figures-before-0.4.0.md)
- [Runs on separate machines with a store of four nodes](fleet-runs.md)
- [The run at full size, and what broke first](full-size-run.md)
- [Storms, a burst and a ten-minute store outage with every pack confirmed](store-runs.md)
- [The storm's starting states, and the recorded workload](storm-states-and-recordings.md)
- [The three failures at scale ran on one machine with nothing lost and no wrong answer](three-failures.md)
- [What the last fixes before 0.4.0 cost the main job](cost-of-the-fixes-for-0.4.0.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [The design target: 1,000 daemons and 100,000 mounts](thousand-daemons.md)

### Tests and reviews

- [Assumptions of the host about S3, FUSE, overlayfs and git](assumption-review.md)
- [Assumption review: consensus, catalog, server, collection and backups](assumption-review-control.md)
- [Making CI dependable](ci-phases.md)
- [Every place that deletes a workspace, a layer or a pin, or resolves a name again](deletion-audit.md)
- [Fault campaigns on the final code](fault-campaigns.md)
- [The fault suite](fault-suite.md)
- [Why the fault suite missed twenty faults](fault-suite-gaps.md)
- [Validating histories from separate machines](fault-validation.md)
- [First use, from the manual](first-use.md)
- [Independent review](independent-review.md)
- [An independent campaign on 67a595b lost no checkpoint in 1,144 faults](last-campaign.md)
- [An independent campaign on 0.4.0](independent-campaign.md)
- [Tests that were loosened after a failure, and the validator's exemptions, could hide faults](loosened-tests.md)
- [What 0.4.0 promises beyond 0.3.0, and the limits that it added](promises-of-0.4.0.md)
- [What the spin models check](protocol-models.md)
- [Eight of the testers' 148 reproductions do not pass as written on f4357d8](reruns-of-the-reproductions.md)
- [The journal of 0.2.0 admitted, or left unexplained, about 100 cases of loss, wrong answers, hangs, holes and broken promises](suspected-bugs.md)
- [Tests on a saturated machine](tests-under-load.md)
- [Does a cluster of 0.1.0 survive the upgrade?](upgrade-check.md)
