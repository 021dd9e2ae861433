# A request over 1 MiB gets HTTP 429 instead of `invalid_argument`

## How it showed

A model tester found it. A JSON request of 2 MB got `resource_exhausted`, which HTTP clients retry.

## Cause

Connect rejects it before any interceptor runs, with a code of its own.

## Fix

The body's reader fails first, with an error that Connect passes on. The gzip decoder has the same
limit, and Connect's own is off. The first fix kept that, so a unary gRPC request and a compressed body that expands
past the limit still got `resource_exhausted`.

## Alternatives and wrong guesses

Checking `Content-Length` would miss chunked and HTTP/2 requests.

## The same mistake elsewhere

A stream's request got `internal`, and is converted where it is received.

## Cost

None.

## Tests

`TestOversizedRequestAndUnknownFieldAreRejected` in `test/e2e`. The tester's reproduction passes now.
