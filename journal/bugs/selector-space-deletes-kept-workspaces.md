# `delete --selector 'tier != keep'` deleted the workspaces with `tier=keep`

**Found** by a model tester, who wrote the selector with spaces. The command exited with 0, and every unmounted workspace was gone.

**Cause.** The parser trimmed the key but not the value. No label equals `" keep"`, so the negation matched everything.

**Fix.** A deletion and a listing reject a value with white space at either end. They also reject a negated value that starts with `=` or a quote, since `tier!==keep` and `tier!="keep"` had the same effect.
The check precedes the log, so logged commands keep their effect. Trimming would have guessed: a label's value may end with a space.

**Cost.** A label with such a value can be selected only by its key.

**Test.** `TestSelectorWithAMistakeOfSyntaxSelectsNothing`. The tester's reproduction passes.
