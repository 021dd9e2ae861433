"""Opens and pools HTTP/1.1 connections to a Unix socket or to gateways."""

import base64
import json
import os
import random
import re
import select
import socket
import ssl
import threading
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import SplitResult, urlsplit

from .errors import InvalidArgumentError, PermissionDeniedError, TineError, UnavailableError

_SYSTEM_SOCKET = "/run/tine/tine.sock"
_DEV_SOCKET = "/var/lib/tine-dev/nodes/host0/tine.sock"
_MAX_SOCKET_PATH_BYTES = 107
_MAX_IDLE_CONNECTION_COUNT = 64
_DIAL_TIMEOUT_SECONDS = 3.0
_HANDSHAKE_TIMEOUT_SECONDS = 10.0
# With these a gateway whose machine has stopped is noticed after 10 s of silence.
_KEEPALIVE_OPTIONS = {"TCP_KEEPIDLE": 5, "TCP_KEEPINTVL": 1, "TCP_KEEPCNT": 5}


def find_socket() -> str:
    if path := os.environ.get("TINE_SOCKET"):
        return path
    return _DEV_SOCKET if not os.path.exists(_SYSTEM_SOCKET) and os.path.exists(_DEV_SOCKET) else _SYSTEM_SOCKET


class Target:
    """An address with its idle connections. It is thread-safe."""

    description: str
    path_prefix = ""
    headers: dict[str, str]

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._idle_connections: list[HTTPConnection] = []
        self._process_id = os.getpid()

    def acquire_connection(self, timeout: float) -> HTTPConnection:
        if self._process_id != os.getpid():  # After os.fork the connections and the lock are the parent's.
            Target.__init__(self)
        with self._lock:
            while self._idle_connections:
                connection = self._idle_connections.pop()
                poller = select.poll()
                poller.register(connection.sock, select.POLLIN)
                if not poller.poll(0):  # An idle connection is readable only if the peer has closed it.
                    return connection
                connection.close()
        connection = HTTPConnection("tine")
        connection.auto_open = False
        connection.sock = self._open_socket(timeout)
        return connection

    def release_connection(self, connection: HTTPConnection) -> None:
        with self._lock:
            if connection.sock is not None and len(self._idle_connections) < _MAX_IDLE_CONNECTION_COUNT:
                self._idle_connections.append(connection)
            else:
                connection.close()

    def close(self) -> None:
        with self._lock:
            while self._idle_connections:
                self._idle_connections.pop().close()

    def _open_socket(self, timeout: float) -> socket.socket:
        raise NotImplementedError

    def classify_dial_error(self, error: Exception) -> TineError:
        raise NotImplementedError


class SocketTarget(Target):
    def __init__(self, path: str) -> None:
        super().__init__()
        if len(os.fsencode(path)) > _MAX_SOCKET_PATH_BYTES:
            raise InvalidArgumentError(f"socket {path!r}: a socket's path is limited to {_MAX_SOCKET_PATH_BYTES} bytes")
        self._path = path
        self.description = f"the host daemon at {path}"
        self.headers = {"Host": "tine"}

    def _open_socket(self, timeout: float) -> socket.socket:
        opened = socket.socket(socket.AF_UNIX)
        try:
            opened.settimeout(timeout)
            opened.connect(self._path)
        except BaseException:
            opened.close()
            raise
        return opened

    def classify_dial_error(self, error: Exception) -> TineError:
        message = f"cannot reach {self.description}: {error}"
        if isinstance(error, PermissionError):
            return PermissionDeniedError(f"{message}; run as root or as a member of the socket's group")
        return UnavailableError(f"{message}; start one with `tine host` or `tine dev up`, or set TINE_SOCKET")


class GatewayTarget(Target):
    def __init__(self, url: SplitResult, token: str, context: ssl.SSLContext) -> None:
        super().__init__()
        self._address = (url.hostname, url.port or 443)
        self._context = context
        self.description = f"the gateway at {url.geturl()}"
        self.path_prefix = url.path.rstrip("/")
        self.headers = {"Host": url.netloc, "Authorization": f"Bearer {token}"}

    def _open_socket(self, timeout: float) -> socket.socket:
        with socket.create_connection(self._address, min(timeout, _DIAL_TIMEOUT_SECONDS)) as opened:
            opened.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            opened.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for name, value in _KEEPALIVE_OPTIONS.items():
                if hasattr(socket, name):
                    opened.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
            opened.settimeout(min(timeout, _HANDSHAKE_TIMEOUT_SECONDS))
            return self._context.wrap_socket(opened, server_hostname=self._address[0])  # It detaches opened.

    def classify_dial_error(self, error: Exception) -> TineError:
        if isinstance(error, ssl.SSLCertVerificationError):
            return PermissionDeniedError(
                f"{self.description} is not trusted: use a token of its cluster, or set TINE_CA_FILE: {error}"
            )
        return UnavailableError(f"no response from {self.description}: {error}")


def create_gateway_targets(endpoint: str, token: str, ca_file: str) -> list[Target]:
    """Returns the gateways in a random order, which spreads clients over them."""
    urls = [_parse_endpoint(_trim_setting(text)) for text in endpoint.split(",")]
    token = _trim_setting(token)
    if not token:
        raise PermissionDeniedError("a gateway needs a token: set TINE_TOKEN")
    context = _create_tls_context(token, ca_file)
    random.SystemRandom().shuffle(urls)
    return [GatewayTarget(url, token, context) for url in urls]


def _trim_setting(text: str) -> str:
    """Removes what an editor or `$(cat FILE)` may leave around a value."""
    return text.strip("\ufeff \t\r\n")


def _parse_endpoint(text: str) -> SplitResult:
    message = f"endpoint {text!r}: expected a URL such as https://HOST:7420"
    try:
        url = urlsplit(text)
        if url.scheme == "https" and url.hostname and url.port != 0:
            return url
    except ValueError as error:
        raise InvalidArgumentError(message) from error
    raise InvalidArgumentError(message)


def _create_tls_context(token: str, ca_file: str) -> ssl.SSLContext:
    """Trusts only the CAs in ca_file, or without one the system's and the token's issuer (x5c of RFC 7515)."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        if not re.fullmatch(r"[\w.-]+", token, re.ASCII):
            raise ValueError("it has a character that is not base64url")
        issuer = base64.b64decode(json.loads(base64.urlsafe_b64decode(token.partition(".")[0] + "=="))["x5c"][0])
        if not ca_file:
            context.load_verify_locations(cadata=issuer)
    except (ValueError, LookupError, TypeError, ssl.SSLError) as error:
        raise PermissionDeniedError(
            "the token is not one that `tine token create` printed, or is incomplete"
        ) from error
    if not ca_file:
        context.load_default_certs()
        return context
    try:
        context.load_verify_locations(cadata=Path(ca_file).read_text("ascii", errors="ignore"))
    except (OSError, ValueError) as error:
        raise InvalidArgumentError(f"read the gateway's CA from the PEM file {ca_file}: {error}") from error
    return context
