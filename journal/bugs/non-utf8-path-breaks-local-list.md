# One mount path that is not UTF-8 breaks `list --local`

## How it showed

A model tester found it. A fork below a symlink to a directory with a Latin-1 name was mounted, but neither its response
nor any local listing could be encoded.

## Cause

Only the request's text was checked, not the path that it resolves to.

## Fix

A resolved mount path that is not UTF-8 is `invalid_argument`, before anything is created. A mount that an earlier
release made there must be removed by name.

## Alternatives and wrong guesses

Replacing the bytes in responses would report a path that does not exist, and the JSON record would bring the mount back
elsewhere.

## The same mistake elsewhere

Control sockets get the same check. Job paths and the paths that imports record already had one.

## Cost

None.

## Tests

`TestMountPathThatIsNotUTF8IsRejected` in `test/recipes`. The tester's reproduction passes now.
