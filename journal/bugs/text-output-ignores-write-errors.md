# `tine diff` exits with 0 although its list could not be written

## How it showed

A model tester found it. With stdout on a full disk, a script took the empty output for no change.

## Cause

The functions that print text return no error.

## Fix

`printResult` keeps the first error of stdout while they run, and returns it.

## The same mistake elsewhere

All results in text form go through `printResult`. JSON, patches and archives already reported the error.

## Cost

None.

## Tests

`TestTextOutputReportsAWriteError` in `cmd/tine`. The tester's reproduction passes now.
