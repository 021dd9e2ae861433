"""Makes one attempt of a call in the Connect protocol, with JSON messages."""

import contextlib
import json
import struct
import time
from collections.abc import Generator, Iterable, Iterator
from dataclasses import dataclass
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPResponse, IncompleteRead
from typing import Any

from ._connections import Target
from ._timeouts import Deadline
from .errors import TineError, UnavailableError, _create_error

_ENVELOPE_PREFIX = struct.Struct(">BI")
_END_STREAM_FLAG = 2
_CONNECT_CODES_BY_STATUS = {401: "unauthenticated", 403: "permission_denied", 404: "unimplemented"}
# The code and the message's prefix for an error of the daemon's HTTP layer, which no handler has seen.
_REJECTIONS_BY_CONNECT_CODE = {
    "unimplemented": ("unsupported", "the daemon does not offer this call on this socket: "),
    "invalid_argument": ("unsupported", "the daemon is older than this client, or a value is out of range: "),
    "permission_denied": ("permission_denied", ""),
    "unauthenticated": ("permission_denied", ""),
    "resource_exhausted": ("limit_exceeded", ""),
}


@dataclass
class AttemptError(Exception):
    """A failed attempt. Any other exception ends the call."""

    error: TineError
    is_reply: bool = False
    has_connected: bool = True
    is_final: bool = False
    """Whether the reply also holds for earlier attempts."""
    progress_time: float | None = None
    """When the wait that the daemon's deadline ended had last advanced."""


class Transport:
    """Sends to one target until that fails, and then to the next."""

    def __init__(self, targets: list[Target]) -> None:
        self.targets = targets
        self._current_index = 0

    def send_unary(self, method: str, body: bytes, headers: dict[str, str], deadline: Deadline) -> dict[str, Any]:
        with self._exchange(method, [body], {**headers, "Content-Length": str(len(body))}, deadline) as response:
            reply: dict[str, Any] = json.loads(response.read())
            return reply

    def send_stream(
        self, method: str, messages: Iterable[bytes], headers: dict[str, str], deadline: Deadline
    ) -> Generator[dict[str, Any], None, None]:
        headers = {**headers, "Content-Type": "application/connect+json", "Transfer-Encoding": "chunked"}
        with self._exchange(method, _encode_chunks(messages), headers, deadline) as response:
            while True:
                flags, size = _ENVELOPE_PREFIX.unpack(_read_exactly(response, _ENVELOPE_PREFIX.size))
                message = json.loads(_read_exactly(response, size))
                if flags & _END_STREAM_FLAG:
                    break
                yield message
            if message.get("error"):
                metadata = {name.lower(): values[0] for name, values in message.get("metadata", {}).items()}
                raise _decode_error(message["error"], metadata)
            response.read()

    @contextlib.contextmanager
    def _exchange(
        self, method: str, body: Iterable[bytes], headers: dict[str, str], deadline: Deadline
    ) -> Iterator[HTTPResponse]:
        """Yields a response with status 200, which the caller reads to its end."""
        index = self._current_index
        target = self.targets[index]
        try:
            connection = target.acquire_connection(deadline.get_remaining_seconds())
        except OSError as cause:
            self._skip_target(index)
            raise AttemptError(target.classify_dial_error(cause), has_connected=False) from cause
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(connection.close)
            try:
                with deadline.limit_socket(connection.sock):
                    path = f"{target.path_prefix}/tine.v1.HostService/{method}"
                    headers = {"Content-Type": "application/json", **target.headers, **headers}
                    is_sent = _write_request(connection, path, headers, body)
                    with connection.getresponse() as response:
                        if response.status == HTTPStatus.SERVICE_UNAVAILABLE:
                            self._skip_target(index)
                        if response.status != HTTPStatus.OK:
                            raise _read_error(response)
                        yield response
            except (OSError, HTTPException, json.JSONDecodeError) as cause:
                self._skip_target(index)
                reason = "no progress within the timeout" if deadline.has_expired() else repr(cause)
                raise AttemptError(UnavailableError(f"no response from {target.description}: {reason}")) from cause
            if is_sent:
                cleanup.pop_all()
                target.release_connection(connection)

    def _skip_target(self, index: int) -> None:
        if self._current_index == index:
            self._current_index = (index + 1) % len(self.targets)


def _write_request(connection: HTTPConnection, path: str, headers: dict[str, str], body: Iterable[bytes]) -> bool:
    """Returns False if the peer stopped reading the body. Its response may then have the reason."""
    connection.putrequest("POST", path, skip_host=True)
    for name, value in headers.items():
        connection.putheader(name, value)
    connection.endheaders()
    for part in body:
        try:
            connection.send(part)
        except TimeoutError:
            raise
        except OSError:
            return False
    return True


def _encode_chunks(messages: Iterable[bytes]) -> Iterator[bytes]:
    """If messages raises, the last chunk is missing, so the host sees a broken stream and not its end."""
    for message in messages:
        envelope = _ENVELOPE_PREFIX.pack(0, len(message)) + message
        yield b"%x\r\n%b\r\n" % (len(envelope), envelope)
    yield b"0\r\n\r\n"


def _read_exactly(response: HTTPResponse, size: int) -> bytes:
    data = response.read(size)
    if len(data) < size:
        raise IncompleteRead(data, size - len(data))
    return data


def _read_error(response: HTTPResponse) -> AttemptError:
    error = {"code": _CONNECT_CODES_BY_STATUS.get(response.status, ""), "message": f"HTTP status {response.status}"}
    body = response.read()
    with contextlib.suppress(ValueError, TypeError):  # A load balancer's error is not JSON.
        error.update(json.loads(body))
    return _decode_error(error, {name.lower(): value for name, value in response.getheaders()})


def _decode_error(error: dict[str, str], metadata: dict[str, str]) -> AttemptError:
    connect_code, message = error.get("code", ""), error.get("message", "")
    code = metadata.get("tine-error-code")
    if not code:
        if connect_code not in _REJECTIONS_BY_CONNECT_CODE:
            return AttemptError(UnavailableError(f"no response from a daemon: {message}"))
        code, prefix = _REJECTIONS_BY_CONNECT_CODE[connect_code]
        message = prefix + message
    # A gateway rejects these by the token, before it reads the request.
    is_unadmitted = connect_code == "unauthenticated" or (connect_code, code) == (
        "resource_exhausted",
        "limit_exceeded",
    )
    age = metadata.get("tine-progress-age-ms", "")
    return AttemptError(
        _create_error(code, message),
        is_reply=True,
        is_final=code != "unavailable" and not is_unadmitted,
        progress_time=time.monotonic() - int(age) / 1000 if age.isdecimal() else None,
    )
