# A mount could never be saved again if its interrupted restore was a day old

Found by a model tester, in 4 of 4 runs. A host died during a restore, and returned after the servers' `request_retention`. The mount was writable and `status` showed nothing,
but every checkpoint failed with "use a new id", about the id of the old restore.

The daemon confirms the head under the intent's request id, and the catalog rejected that id as expired. The intent stayed, and blocked every save. The same followed if another call had used the id meanwhile.

The head alone tells whether the restore has published. So after either rejection the daemon confirms and publishes with no id, as an autosave does. It stores no new id: a caller who repeats the old one
while the intent exists still gets its result, and later the catalog's advice to read the log. `status` now warns while an intent has outlasted a failure, with the cause and `tine rescue`.

It costs one more call, only after such a rejection. Tests: `TestRestoreIsFinishedAfterItsRequestIDHasExpired` and `TestRestoreIsFinishedAfterAnotherCallHasTakenItsRequestID`.
