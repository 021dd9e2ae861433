# `test/upgrade/run.sh` stopped after the servers' upgrade, and could not take 0.2.0

A model tester found this. CI does not run the script, because it needs the history.

It called the new `tine run` on a daemon of 0.1.0, which now gives `unsupported` where a field was silently ignored. It now uses the command line of each host's own release.
It also assumed a setting and a rejected worker upgrade that only 0.1.0 has, and gave the old recipes a source without its history.
