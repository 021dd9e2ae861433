# After every server has been replaced, hosts dial only the removed ones

A model tester replaced three servers by the runbook. After the next change of leader or `host upgrade`, every mount turned read-only for good.

**Cause.** A client learned only the addresses of leaders, and only in memory. A worker gets `servers` from its supervisor, which read it at its start.

**Fix.** The reply to each renewal lists the members, and the host saves those that it has not configured in `control.json`. It asks them whenever no
configured server leads to a leader. They are only a fallback because the configured addresses may be proxies.

**Cost.** One header in each renewal. If the removed machines drop packets, the first search of a worker takes 5 s longer. A host that was down
for the whole replacement still needs the new `servers`.

**Tests.** `TestClientFollowsTheMembership`, `TestHostRemembersTheCatalogAcrossARestart`. The tester's reproduction passes.
