# Sixteen idle connections block a control socket

## How it showed

A model tester found it. Of 24 concurrent checkpoints from one Go client, 8 hung until their timeout.

## Cause

The limit of 16 connections counted those that a client kept for reuse.

## Fix

A socket takes 64 connections. While more than 16 are open, each response closes its connection, so at most 16 stay idle
after a call. An HTTP/2 connection has 16 streams in place of 64, which keeps the total.

## Alternatives and wrong guesses

Closing an idle connection from the server's side races with the client's next request. No keep-alive at all would break
simple clients that reuse one connection.

## The same mistake elsewhere

The main socket has no such limit.

## Cost

Up to 48 more descriptors for a busy socket.

## Tests

`TestIdleConnectionsBlockNoControlSocket` in `test/e2e`. The tester's reproduction passes now.
