# `tine dev down` could return while the grace watchdog of a killed host was still running

`TestDownLeavesOnlyDataAndUpRestoresMounts` found that process once, in a full run at a load of about 150.

The watchdog has a session of its own, and exits at its next check after the overlays have gone. Nothing waited for it.
`down` now sends it SIGTERM, which makes it seal what is left, and waits up to 15 s for its exit.

The test is unchanged. I did not make the failure repeat.
