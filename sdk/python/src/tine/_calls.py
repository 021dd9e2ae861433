"""Gives each call its request id, its timeout and its retries."""

import base64
import contextlib
import dataclasses
import hashlib
import secrets
import time
import uuid
from collections.abc import Callable, Generator, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, Generic, Protocol, TypeVar

from ._codec import decode_message, encode_request
from ._retries import Retrier
from ._timeouts import Deadline, ProgressDeadline
from ._transport import AttemptError, Transport
from .errors import InvalidArgumentError, OutcomeUnknownError, UnavailableError
from .messages import GetProgressRequest, GetProgressResponse, ImportResponse, UploadRequest

# The daemon may take this long after its own deadline to say how a call ended, which makes most timeouts definite.
_RESPONSE_GRACE_SECONDS = 0.5
UPLOAD_MESSAGE_BYTES = 256 << 10


class _Page(Protocol):
    next_page_token: str


Response = TypeVar("Response")
Element = TypeVar("Element")
Page = TypeVar("Page", bound=_Page)
_Attempt = Callable[[dict[str, str], Deadline], dict[str, Any]]


@dataclass(frozen=True)
class Method(Generic[Response]):
    name: str
    response_type: type[Response]
    is_mutating: bool = False
    reports_progress: bool = False
    """Whether the call runs for as long as GetProgress advances. The daemon gives the others a deadline."""


def new_request_id() -> str:
    """Returns a UUIDv7. To resolve a call after your own crash, store one before the call, and repeat it with that."""
    timestamp = time.time_ns() // 1_000_000
    return str(uuid.UUID(int=timestamp << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62)))


def _format_milliseconds(seconds: float) -> str:
    return str(min(max(int(seconds * 1000), 1), 9_999_999_999))  # Connect allows ten digits.


class Caller:
    def __init__(self, transport: Transport, timeout: float) -> None:
        self.transport = transport
        self.timeout = timeout

    @staticmethod
    def copy_sequence(name: str, values: Sequence[Element]) -> list[Element]:
        if isinstance(values, str):
            raise InvalidArgumentError(f"{name} is the str {values!r}, expected a sequence of them")
        return list(values)

    def call(self, method: Method[Response], request: Any) -> Response:
        if method.name == "Fork" and (request.advance_to or "@git:" in request.ref):  # The host may have to import.
            method = dataclasses.replace(method, reports_progress=True)
        id_headers = {}
        if getattr(request, "request_id", None) == "":
            request = dataclasses.replace(request, request_id=new_request_id())
            id_headers["Tine-Generated-Id"] = "1"  # No other host can have seen it.
        body = encode_request(request)
        return self._send_with_timeout(
            method,
            getattr(request, "request_id", ""),
            lambda headers, deadline: self.transport.send_unary(method.name, body, headers | id_headers, deadline),
        )

    def iter_pages(self, method: Method[Page], request: Any) -> Iterator[Page]:
        while True:
            page = self.call(method, request)
            request = dataclasses.replace(request, page_token=page.next_page_token)
            yield page
            if not request.page_token:
                return

    def upload(self, request: UploadRequest, read_source: Callable[[], Generator[bytes, None, None]]) -> ImportResponse:
        request = dataclasses.replace(request, request_id=request.request_id or new_request_id())
        first_message = encode_request(request)

        def encode_messages(source: Iterator[bytes]) -> Iterator[bytes]:
            yield first_message
            try:
                for data in source:
                    for offset in range(0, len(data), UPLOAD_MESSAGE_BYTES):
                        yield b'{"data":"%b"}' % base64.b64encode(data[offset : offset + UPLOAD_MESSAGE_BYTES])
            except OSError as error:  # The transport would take it for a broken connection.
                raise InvalidArgumentError(f"read the upload's source: {error}") from error

        def send_attempt(headers: dict[str, str], deadline: Deadline) -> dict[str, Any]:
            with contextlib.closing(read_source()) as source:
                (reply,) = self.transport.send_stream("Upload", encode_messages(source), headers, deadline)
                return reply

        method = Method("Upload", ImportResponse, is_mutating=True, reports_progress=True)
        return self._send_with_timeout(method, request.request_id, send_attempt)

    def stream(self, method_name: str, request: object) -> Generator[bytes, None, None]:
        """After a broken connection it repeats the request, and yields only the new part of the stream."""
        body = encode_request(request)
        deadline = Deadline(self.timeout)
        retrier = self._create_retrier(deadline, is_mutating=False, request_id="")
        yielded_hash, yielded_size = hashlib.sha256(), 0
        while True:
            skipped_hash, pending_size = hashlib.sha256(), yielded_size
            try:
                with contextlib.closing(self.transport.send_stream(method_name, [body], {}, deadline)) as messages:
                    for message in messages:
                        data = base64.b64decode(message.get("data", ""))
                        skipped, data = data[:pending_size], data[pending_size:]
                        skipped_hash.update(skipped)
                        pending_size -= len(skipped)
                        if skipped and pending_size == 0 and skipped_hash.digest() != yielded_hash.digest():
                            raise _create_moved_ref_error()
                        yielded_hash.update(data)
                        yielded_size += len(data)
                        if data:
                            yield data
                        deadline.restart()
            except AttemptError as failure:
                retrier.wait_or_raise(failure)
                continue
            if pending_size > 0:
                raise _create_moved_ref_error()
            return

    def _send_with_timeout(self, method: Method[Response], request_id: str, attempt: _Attempt) -> Response:
        send = self._send_while_advancing if method.reports_progress else self._send_with_deadline
        try:
            return decode_message(method.response_type, send(method.is_mutating, request_id, attempt))
        except OutcomeUnknownError as error:
            error.request_id = request_id
            raise

    def _send_while_advancing(self, is_mutating: bool, request_id: str, attempt: _Attempt) -> dict[str, Any]:
        def get_progress(deadline: Deadline) -> GetProgressResponse | None:
            body = encode_request(GetProgressRequest(request_id=request_id))
            try:
                return decode_message(GetProgressResponse, self.transport.send_unary("GetProgress", body, {}, deadline))
            except AttemptError:
                return None  # The call itself reports the failure.

        with ProgressDeadline(self.timeout + _RESPONSE_GRACE_SECONDS, get_progress) as deadline:
            retrier = self._create_retrier(deadline, is_mutating, request_id)
            while True:
                try:
                    return attempt({"Tine-Idle-Timeout-Ms": _format_milliseconds(self.timeout)}, deadline)
                except AttemptError as failure:
                    retrier.wait_or_raise(failure)

    def _send_with_deadline(self, is_mutating: bool, request_id: str, attempt: _Attempt) -> dict[str, Any]:
        """Repeats a call that the daemon's deadline ends while it advances, until the timeout after its progress."""
        unknown_outcome = None
        expiry_time = time.monotonic() + self.timeout
        while True:
            deadline = Deadline(expiry_time - time.monotonic() + _RESPONSE_GRACE_SECONDS)
            retrier = self._create_retrier(deadline, is_mutating, request_id)
            try:
                while True:
                    try:
                        remaining = _format_milliseconds(expiry_time - time.monotonic())
                        return attempt({"Connect-Timeout-Ms": remaining}, deadline)
                    except AttemptError as failure:
                        retrier.wait_or_raise(failure)
            except (OutcomeUnknownError, UnavailableError) as error:
                if isinstance(error, OutcomeUnknownError):
                    if not request_id:
                        raise
                    unknown_outcome = error
                expiry_time = 0 if retrier.progress_time is None else retrier.progress_time + self.timeout
                if expiry_time - time.monotonic() <= self.timeout / 10:
                    # An UnavailableError of a later attempt says nothing about an earlier one.
                    result = unknown_outcome or error
                    raise result from result.__cause__

    def _create_retrier(self, deadline: Deadline, is_mutating: bool, request_id: str) -> Retrier:
        has_other_gateway = len(self.transport.targets) > 1
        return Retrier(
            deadline, is_mutating=is_mutating, has_request_id=bool(request_id), has_other_gateway=has_other_gateway
        )


def _create_moved_ref_error() -> UnavailableError:
    return UnavailableError("the connection broke, and a ref has moved since: the output is incomplete, so start again")
