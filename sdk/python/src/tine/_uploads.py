"""Turns an import of a path on this machine into an upload to a gateway."""

import dataclasses
import os
import re
import subprocess
import tempfile
from collections.abc import Generator
from typing import Any, cast

from ._calls import UPLOAD_MESSAGE_BYTES, Caller, Method, Response
from .errors import FailedPreconditionError, InvalidArgumentError, NotFoundError, UnsupportedError
from .messages import ImportRequest, ImportResponse, UploadRequest

# These would make git read another repository than the named one. git exports some to its hooks.
_REPOSITORY_VARIABLES = {
    "GIT_DIR",
    "GIT_WORK_TREE",
    "GIT_COMMON_DIR",
    "GIT_OBJECT_DIRECTORY",
    "GIT_SHALLOW_FILE",
    "GIT_GRAFT_FILE",
}


class GatewayCaller(Caller):
    def call(self, method: Method[Response], request: Any) -> Response:
        if isinstance(request, ImportRequest):
            return cast(Response, self._upload_path(request))
        return super().call(method, request)

    def _upload_path(self, request: ImportRequest) -> ImportResponse:
        values = {field.name: getattr(request, field.name) for field in dataclasses.fields(request)}
        path = values.pop("path")
        if not path:
            raise InvalidArgumentError("the import has no path")
        if not os.path.exists(path):
            raise NotFoundError(f"the import's path {path!r} does not exist")
        if not os.path.isdir(path):
            raise InvalidArgumentError(f"the import's path {path!r} is not a directory")
        upload = UploadRequest(**values)
        return self._upload_commit(path, upload) if request.git else self._upload_directory(path, upload)

    def _upload_directory(self, path: str, upload: UploadRequest) -> ImportResponse:
        saved_types = ["(", "-type", "f", "-o", "-type", "d", "-o", "-type", "l", ")"]
        names = _read_text(path, ["find", ".", *saved_types, "-print0"])
        skipped = _read_text(path, ["find", ".", "!", *saved_types, "-print0"]).split("\0")[:-1]
        command = ["tar", "--format=pax", "--no-recursion", "-cf", "-", "--null", "-T", "-"]
        paths = os.path.abspath(path), os.path.realpath(path)
        if not re.search("[\udc80-\udcff]", "".join(paths)):  # A request cannot have a path that is not UTF-8.
            upload.source_path, upload.resolved_source_path = paths
        response = self.upload(upload, lambda: _read_output(path, command, names))
        if skipped:
            response.warnings.append(f"{len(skipped)} sockets, FIFOs or devices are not saved, such as {skipped[0]!r}")
        return response

    def _upload_commit(self, path: str, upload: UploadRequest) -> ImportResponse:
        revision = upload.revision or "HEAD"
        parse = ["git", "rev-parse", "--verify"]
        try:
            layout = _read_text(path, ["git", "rev-parse", "--is-inside-work-tree", "--show-cdup", "--git-dir"])
            if not layout.startswith("true\n\n") and not layout.endswith("\n."):  # git has found one above path.
                raise FailedPreconditionError("expected a bare repository or the top of a worktree")
            command = [*parse, "--is-shallow-repository", "--end-of-options", revision + "^{commit}"]
            is_shallow, upload.revision = _read_text(path, command).split()
        except FailedPreconditionError as error:
            raise NotFoundError(f"find the commit to import in {path!r}: {error}") from error
        if is_shallow == "true":
            raise UnsupportedError(
                f"{path!r} is a shallow clone, and an import through a gateway needs the whole history: "
                "run `git fetch --unshallow`, or import on a host"
            )
        upload.revision_ref = _read_text(path, [*parse, "--symbolic-full-name", "--end-of-options", revision])
        upload.head_branch = _read_text(path, ["git", "branch", "--show-current"])
        origin_url = _read_origin_url(path)
        upload.origin_url = re.sub(r"(?i)^(https?://)[^/]*@", r"\1", origin_url)  # That removes credentials.
        upload.source_path = os.path.abspath(path)
        command = ["git", "pack-objects", "--revs", "--stdout", "--delta-base-offset", "-q"]
        return self.upload(upload, lambda: _read_output(path, command, upload.revision + "\n"))


def _read_origin_url(directory: str) -> str:
    """Returns the URL that git fetches from: the first one after the last empty one, which resets the list."""
    # The value that -c appends makes the key exist.
    command = ["git", "-c", "remote.origin.url=", "config", "--null", "--get-all", "remote.origin.url"]
    selected = ""
    for url in _read_text(directory, command).split("\0")[:-2]:
        selected = url and (selected or url)
    return selected


def _read_text(directory: str, command: list[str]) -> str:
    return os.fsdecode(b"".join(_read_output(directory, command))).removesuffix("\n")


def _read_output(directory: str, command: list[str], input_text: str = "") -> Generator[bytes, None, None]:
    """Yields the standard output of command, and raises FailedPreconditionError if it then fails."""
    with tempfile.TemporaryFile() as input_file, tempfile.TemporaryFile() as error_file:
        input_file.write(os.fsencode(input_text))
        input_file.seek(0)
        environment = {name: value for name, value in os.environ.items() if name not in _REPOSITORY_VARIABLES}
        environment |= {"TAR_OPTIONS": "", "COPYFILE_DISABLE": "1"}  # Both would change tar's members.
        try:
            process = subprocess.Popen(
                command, cwd=directory, stdin=input_file, stdout=subprocess.PIPE, stderr=error_file, env=environment
            )
        except OSError as error:
            raise FailedPreconditionError(f"run {command[0]} in {directory!r}: {error}") from error
        with process:  # Leaving early closes the pipe, which ends the process.
            while process.stdout and (data := process.stdout.read(UPLOAD_MESSAGE_BYTES)):
                yield data
        if process.returncode != 0:
            error_file.seek(0)
            error_text = error_file.read(500).decode(errors="replace").strip()
            raise FailedPreconditionError(f"{command[0]} exited with status {process.returncode}: {error_text}")
