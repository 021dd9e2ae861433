# Three leads of a model tester that were read, and left unchanged

| Lead | Why nothing was changed |
|---|---|
| After a call with the request id `a/options`, `import --keep-last 5 --request-id a` saves, sets no option, and is `invalid_argument` | The import derives that id for its options. The error says that the import is saved and names the id, and `tine set` finishes the job. Another derivation would make the repetition of an earlier release's import set its options again, which can trim a history |
| A deposed leader's collector could report a corrupt tree that its successor has merely collected | Its cycle ends with its term, or at its next view, and a client leaves a leader that it knows to be deposed. A log line, or the count of a dry run, can be wrong. It deletes nothing of such a workspace. This was not run |
| A checkpoint that is repeated after a power loss saves the layer without its unsynced writes | The first try published nothing, or the repetition returns that. The repetition saves what the mount has, as a new request would, and the guarantees say that a power loss drops unsynced writes. This was not run |
