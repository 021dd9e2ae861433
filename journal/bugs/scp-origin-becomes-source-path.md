# A push from a fork went into the follower's mirror

**Found** by a model tester, with an scp-like URL that has `%20` in its path. The fork's `origin` was the mirror, and `git push` succeeded without reaching the server.

**Cause.** The import dropped every URL that a narrow pattern or a list of five schemes did not match, and silently put the source's path in its place.

**Fix.** Any scp-like path, any scheme and a remote helper with a URL are kept, without credentials. A relative path is resolved against the source. An address that may still hold a secret, such as one with an `@` in its path
or a command of `ext::`, leaves `origin` with no URL, so a push fails, and the import warns. An upload follows the same rule.

**Cost.** A fork of such a source can no longer fetch from the source's path.

**Test.** `TestNoSecretOfTheSourceIsImported`, whose cases for dropped addresses expected the source's path.
