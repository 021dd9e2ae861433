"""Decides whether a failed attempt is repeated, by the rules of the Go client's `send`."""

import time

from ._timeouts import Deadline
from ._transport import AttemptError
from .errors import OutcomeUnknownError

# This bounds the retries after a broken connection. A killed worker is replaced well within it.
_RETRY_WINDOW_SECONDS = 5.0
# A long call outlasts this many replacements of the worker. The call may be what kills it.
_MAX_WINDOW_COUNT = 3
# This bounds the wait for a socket that has no listener, as during a restart of the daemon.
_LISTENER_WINDOW_SECONDS = 2.0
_FIRST_DELAY_SECONDS = 0.005
MAX_DELAY_SECONDS = 0.25


class Retrier:
    """The state of one call's attempts. Create it just before the first."""

    def __init__(self, deadline: Deadline, *, is_mutating: bool, has_request_id: bool, has_other_gateway: bool) -> None:
        self._deadline = deadline
        self._is_mutating = is_mutating
        self._is_repeatable = has_request_id or not is_mutating
        self._was_refused = has_other_gateway
        self._has_connected = False
        self._may_have_run = False
        self._window_count = 0
        self._window_start_time = self._attempt_start_time = time.monotonic()
        self._delay = _FIRST_DELAY_SECONDS
        self.progress_time: float | None = None
        """That of the last reply."""

    def wait_or_raise(self, failure: AttemptError) -> None:
        """Returns when the next attempt is due, or raises the call's error."""
        self._has_connected |= failure.has_connected
        if failure.is_reply:
            self.progress_time = failure.progress_time
            # A rejection of a later attempt says nothing about an earlier one that got no response.
            if failure.is_final or not self._may_have_run:
                raise failure.error from None
        else:
            self._may_have_run = self._has_connected
        now = time.monotonic()
        was_long_attempt = not failure.is_reply and now - self._attempt_start_time > MAX_DELAY_SECONDS
        if self._window_count == 0 or (was_long_attempt and self._window_count < _MAX_WINDOW_COUNT):
            self._window_start_time = now
            self._window_count += 1
        self._was_refused |= isinstance(failure.__cause__, ConnectionRefusedError)
        if now - self._window_start_time < self._get_window_seconds(failure):
            time.sleep(min(self._delay, self._deadline.get_remaining_seconds()))
            if not self._deadline.has_expired():
                self._delay = min(2 * self._delay, MAX_DELAY_SECONDS)
                self._attempt_start_time = time.monotonic()
                return
        if self._may_have_run and self._is_mutating:
            raise OutcomeUnknownError(f"the request may have taken effect: {failure.error}") from failure.__cause__
        raise failure.error from failure.__cause__

    def _get_window_seconds(self, failure: AttemptError) -> float:
        if self._may_have_run:
            return _RETRY_WINDOW_SECONDS if self._is_repeatable else 0
        if isinstance(failure.__cause__, BlockingIOError):  # The listener's backlog is full.
            return _RETRY_WINDOW_SECONDS
        return _LISTENER_WINDOW_SECONDS if self._was_refused else 0
