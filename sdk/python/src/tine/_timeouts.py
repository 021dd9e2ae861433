"""Ends a call that has made no progress for the client's timeout."""

import contextlib
import socket
import threading
import time
from collections.abc import Callable, Iterator

from .messages import GetProgressResponse

_POLL_INTERVAL_SECONDS = 1.0
_MIN_TIMEOUT_SECONDS = 0.001


class Deadline:
    """A time of time.monotonic, after which an operation on the call's socket fails."""

    def __init__(self, timeout: float) -> None:
        self._timeout = timeout
        self._limited_socket: socket.socket | None = None
        self.restart()

    def restart(self) -> None:
        self._expiry_time = time.monotonic() + self._timeout
        if self._limited_socket is not None:
            self._limited_socket.settimeout(self._timeout)

    def get_remaining_seconds(self) -> float:
        return max(self._expiry_time - time.monotonic(), _MIN_TIMEOUT_SECONDS)

    def has_expired(self) -> bool:
        return time.monotonic() >= self._expiry_time

    @contextlib.contextmanager
    def limit_socket(self, connected: socket.socket) -> Iterator[None]:
        connected.settimeout(self.get_remaining_seconds())
        self._limited_socket = connected
        try:
            yield
        finally:
            self._limited_socket = None


class ProgressDeadline(Deadline):
    """A Deadline that restarts whenever get_progress reports other counts. A thread polls while it is entered."""

    def __init__(self, timeout: float, get_progress: Callable[[Deadline], GetProgressResponse | None]) -> None:
        super().__init__(timeout)
        self._get_progress = get_progress
        self._stopped = threading.Event()
        self._lock = threading.Lock()
        self._socket: socket.socket | None = None

    def __enter__(self) -> "ProgressDeadline":
        threading.Thread(target=self._poll_progress, name="tine-progress", daemon=True).start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stopped.set()

    @contextlib.contextmanager
    def limit_socket(self, connected: socket.socket) -> Iterator[None]:
        connected.settimeout(None)
        with self._lock:
            if self.has_expired():
                raise TimeoutError
            self._socket = connected
        try:
            yield
        finally:
            with self._lock:
                self._socket = None

    def _poll_progress(self) -> None:
        previous_counts = (0, 0)
        while not self._stopped.wait(min(_POLL_INTERVAL_SECONDS, self._timeout / 4, self.get_remaining_seconds())):
            if self.has_expired():
                with self._lock, contextlib.suppress(OSError):
                    if self._socket is not None:
                        # SSLSocket.shutdown would drop the TLS state that the calling thread is using.
                        socket.socket.shutdown(self._socket, socket.SHUT_RDWR)
                return
            progress = self._get_progress(Deadline(self.get_remaining_seconds()))
            # The counts start again with a new worker, so any change is progress.
            if progress is not None and (progress.item_count, progress.byte_count) != previous_counts:
                previous_counts = (progress.item_count, progress.byte_count)
                self.restart()
