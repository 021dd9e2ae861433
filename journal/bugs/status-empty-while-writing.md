# While a large log grew, `status` listed no change at all.

A model tester found this: with a line every 10 ms into a log of 12 MB, 20 of 20 calls returned an empty, incomplete list.

`status` builds a preview of the next checkpoint, and read its files with a checkpoint's checks. One file that changed meanwhile ended the whole preview.

A preview now reads whatever a file holds, cut or padded with zeros to the scanned size, and so lists it as modified. That covers deleted and truncated files too.
The last comparison of an `unmount` keeps the checks. It costs nothing.

`TestPreviewListsFilesThatChangeWhileItReads` shows it. The tester's reproduction passes.
