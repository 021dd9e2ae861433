# An import through a gateway recorded no path for its jobs

**Found** by a model tester. A script in the import had the source's absolute path. The job wrote into the source directory, and its checkpoint lacked the output.

**Cause.** The host sees only its scratch directory, and the clients sent the source's path only for git.

**Fix.** All three clients send a directory's path as given and without symlinks, and the host searches the files for both, as for an import on its socket.
A token gains nothing by it, since `--at` already lets it record any path. An upload still gives no warning about extended attributes.

**Cost.** The search of the small files. A repetition of a request id needs the same path.

**Test.** `TestUploadRecordsThePathThatItsFilesMention`.
