# What the spin models check

## Problem

The fault suite samples schedules. The lease, publish, collection and rejoin protocols have races that need five or more
events in one order, and a model that cannot fail proves nothing.

## Decision

Four small models instead of one, because their states multiply: the largest default search has 934,000 states, and all searches
with their 30 mutants take 15 s on two cores. Time appears only in `lease.pml`. In the others a lapse may come at any moment, which
is the claim that no promise about data rests on a clock.

The test discovers mutants from the `#ifdef` lines, so none can be left unchecked. A message acts on its receiver and its sender in
one step where a later, separate step stands for its delay; `publish.pml` has a real network of two slots, because late requests are its subject.

## Findings

- **A flaw in the first session protocol.** A host on an old disk was recognised by comparing its synced attempt with the last
  published one. Copy A syncs attempt 2 and never publishes it; the older copy B returns and publishes its own attempt 2; A returns,
  passes the comparison, and reverts B's acknowledged work. Attempt numbers now start with the session (`COUNT_ATTEMPTS_ACROSS_SESSIONS`).
- **Three rules that the protocol's description lacked.** A proposed lapse already refuses renewals, a lapse names the session, and it
  enters the log only in the term that decided it. Without any one, a host writes on after its lapse is logged.
- The fence of the [rejoin guard](rejoin-guard.md) is needed only from five replicas on. Three-replica searches pass without it.

## Failures

- At first `collect.pml` and all its mutants failed at depth 7 or 8, on a variable that a process initialised too late. A failing mutant
  means nothing unless the unmutated model passes under the same bounds, so the test checks every set of bounds that a mutant uses.
- Five replicas with two campaigns have 26 million states and took 223 s on a loaded machine. That search is behind `-long`, and the
  default run checks a part of it, which still exposes both fence mutants.
