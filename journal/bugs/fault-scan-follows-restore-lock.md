# The fault suite took a restore's own git locks for missing files

`TestCrashAtEveryStep/worker-crash` failed once in a full run: a rescue lacked `.git/packed-refs.lock`, which the scan of its mount had as "listed but absent".

A worker had crashed in a restore, and another host took the workspace before the rollback. The fenced mount rightly kept the restore's staging directory, and with it the three locks that a restore now takes.
Each is a dangling symlink to that directory's name. The scan followed them, and the validator knew only of the directory. The rescue was right to leave them out, and nothing was lost.

The scan now lists such a symlink below the directory that it names. So the validator accepts a lock exactly where it accepts that directory, and reports it anywhere else.
The failure needs a takeover between that crash and the restart, and was not reproduced. The saved history has its one violation, and none once those three entries are in the new form.
