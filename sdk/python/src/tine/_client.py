"""The client's configuration, and the methods that make several calls."""

import contextlib
import os
import time
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence

from ._calls import Caller, Method
from ._connections import SocketTarget, create_gateway_targets, find_socket
from ._retries import MAX_DELAY_SECONDS
from ._service import Service
from ._transport import Transport
from ._uploads import GatewayCaller
from .errors import InvalidArgumentError, LimitExceededError, UnavailableError
from .messages import (
    DiffRequest,
    DiffResponse,
    GetStatusRequest,
    GetStatusResponse,
    ImportResponse,
    ListEventsResponse,
    Mount,
    UploadRequest,
)

# This batches the events of a busy selection into at most 20 calls a second.
_MIN_EVENT_INTERVAL_SECONDS = 0.05
_MAX_TIMEOUT_SECONDS = 1_000_000


class Client(Service):
    """A pool of connections to one daemon, or to gateways. Any number of threads may share it.

    A mutating request without a request id gets a random one, and is sent again with that id if the connection breaks.
    A failed call raises a TineError.
    """

    def __init__(
        self,
        *,
        socket: str | os.PathLike[str] = "",
        endpoint: str = "",
        token: str = "",
        ca_file: str | os.PathLike[str] = "",
        timeout: float = 60,
    ) -> None:
        """Checks the configuration. The first call connects.

        :param socket: A daemon's socket or a job's control socket. The default is that of the command line.
        :param endpoint: The URL of a gateway, or several that are separated by commas. It replaces socket.
            The default is TINE_ENDPOINT, unless socket is set.
        :param token: The token for endpoint. The default is TINE_TOKEN.
        :param ca_file: The only CAs to trust. The default is TINE_CA_FILE, or else the system's and the token's.
        :param timeout: The seconds for which a call may run without progress.
        """
        if not 0 < timeout <= _MAX_TIMEOUT_SECONDS:
            raise InvalidArgumentError(f"timeout is {timeout}, expected above 0 and at most {_MAX_TIMEOUT_SECONDS} s")
        if not socket:
            endpoint = endpoint or os.environ.get("TINE_ENDPOINT", "")
        self.uses_gateway = bool(endpoint)
        """Whether the client calls a gateway, whose hosts do not share this machine's paths."""
        if endpoint:
            token = token or os.environ.get("TINE_TOKEN", "")
            targets = create_gateway_targets(endpoint, token, os.fspath(ca_file) or os.environ.get("TINE_CA_FILE", ""))
            self._caller = GatewayCaller(Transport(targets), timeout)
        else:
            self._caller = Caller(Transport([SocketTarget(os.fspath(socket) or find_socket())]), timeout)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the idle connections."""
        for target in self._caller.transport.targets:
            target.close()

    @contextlib.contextmanager
    def unmount_on_exit(self, mount: Mount, *, discard_excluded: bool = False) -> Iterator[Mount]:
        """Saves and unmounts mount when the block ends, also after an exception."""
        try:
            yield mount
        finally:
            self.unmount(mount=mount.mount_id or mount.path, checkpoint=True, discard_excluded=discard_excluded)

    def upload(self, request: UploadRequest, read_source: Callable[[], Iterable[bytes]]) -> ImportResponse:
        """Imports the bytes of read_source: a tar archive or, with request.git, a pack. request has no data.

        After a broken connection it calls read_source again, which must start from the beginning.
        """

        def generate_data() -> Generator[bytes, None, None]:
            yield from read_source()

        return self._caller.upload(request, generate_data)

    def diff_all(
        self, *, old_ref: str, new_ref: str, file_paths: Sequence[str] = (), stat: bool = False, page_size: int = 0
    ) -> DiffResponse:
        """Is diff with the changes of every page."""
        paths = self._caller.copy_sequence("file_paths", file_paths)
        request = DiffRequest(old_ref=old_ref, new_ref=new_ref, file_paths=paths, stat=stat, page_size=page_size)
        pages = list(self._caller.iter_pages(Method("Diff", DiffResponse), request))
        pages[-1].changes = [change for page in pages for change in page.changes]
        return pages[-1]

    def get_full_status(self, *, mount: str = "", page_size: int = 0) -> GetStatusResponse:
        """Is get_status with the changes and excluded changes of every page. Its other fields are the last page's."""
        request = GetStatusRequest(mount=mount, page_size=page_size)
        pages = list(self._caller.iter_pages(Method("GetStatus", GetStatusResponse), request))
        pages[-1].changes = [change for page in pages for change in page.changes]
        pages[-1].excluded_changes = [change for page in pages for change in page.excluded_changes]
        return pages[-1]

    def watch(
        self, *, cursor: str = "", name_patterns: Sequence[str] = (), selector: str = ""
    ) -> Iterator[ListEventsResponse]:
        """Yields pages of events without end, each event once and in order. Store a page's cursor to resume after it.

        A page may be empty. Without cursor, the first page is empty and marks the present. After its first page,
        watch outlasts any outage that is shorter than the timeout. FailedPreconditionError means that the cursor
        cannot be continued.
        """
        retry_expiry_time = 0.0
        while True:
            start_time = time.monotonic()
            try:
                page = self.list_events(cursor=cursor, name_patterns=name_patterns, selector=selector)
            except (UnavailableError, LimitExceededError):
                if time.monotonic() > retry_expiry_time:
                    raise
                time.sleep(MAX_DELAY_SECONDS)
                continue
            cursor, has_more = page.cursor, page.has_more
            yield page
            if not has_more:
                time.sleep(max(start_time + _MIN_EVENT_INTERVAL_SECONDS - time.monotonic(), 0))
            retry_expiry_time = time.monotonic() + self._caller.timeout
