"""Runs one scenario of test/sdk with the installed Python SDK. Usage: driver.py SCENARIO ARGUMENT..."""

import io
import os
import sys
import tarfile
import time
import uuid
from collections.abc import Callable, Iterator
from datetime import datetime, timedelta, timezone
from pathlib import Path
from unittest import TestCase

import tine

checks = TestCase()


def make_call(method: str, timeout_ms: str) -> None:
    """Prints the code, the output and the error's request id."""
    output = ""
    try:
        with tine.Client(timeout=int(timeout_ms) / 1000) as client:
            if method == "Fork":
                output = str(client.fork(ref="main").mount.checkpoint.sequence)
            elif method == "CreateCheckpoint":
                client.create_checkpoint()
            elif method == "GetHostStatus":
                client.get_host_status()
            elif method == "Upgrade":
                client.upgrade()
            elif method == "StreamPatch":
                for data in client.stream_patch():
                    output += data.decode()
            elif method == "ListEvents":
                for page in client.watch():
                    output += page.cursor
        print(f"ok|{output}|")
    except tine.TineError as error:
        assert type(error).code == error.code, type(error)
        print(f"{error.code}|{output}|{error.request_id}")


def check_features(source: str) -> None:
    client = tine.Client()
    assert uuid.UUID(tine.new_request_id()).version == 7
    first_page = next(client.watch())
    imported = client.import_source(name="source", path=source)
    assert len(imported.warnings) == 1, imported.warnings
    assert imported.checkpoint.created_at is not None
    assert abs(datetime.now(timezone.utc) - imported.checkpoint.created_at) < timedelta(hours=1)

    entries = {entry.name: entry for entry in client.iter_directory(ref="source", page_size=1)}
    assert list(entries) == ["large", "link", "text", "\udcff"], entries
    assert entries["link"].target == "\udcff"
    large = Path(source, "large").read_bytes()
    assert b"".join(client.stream_file(ref="source", file_path="large")) == large
    assert b"".join(client.stream_file(ref="source", file_path="\udcff", offset=1, max_bytes=3)) == b"xac"
    unfinished = client.stream_file(ref="source", file_path="large")
    assert large.startswith(next(unfinished))
    unfinished.close()
    with tarfile.open(fileobj=io.BytesIO(b"".join(client.stream_archive(ref="source")))) as archive:
        assert archive.getmember("./large").size == len(large)
    with checks.assertRaises(tine.NotFoundError):
        list(client.stream_file(ref="source", file_path="absent"))

    options = tine.WorkspaceOptions(keep_last=2**53 + 1, ttl=timedelta(days=2, milliseconds=500))
    forked = client.fork(ref="source", name="job", workspace_options=options)
    with checks.assertRaises(ZeroDivisionError), client.unmount_on_exit(forked.mount) as mount:
        client.write_file(mount="job", file_path="text", data=b"appended\n", append=True)
        Path(mount.path, "\udcfe").write_text("new\n")
        assert [change.path for change in client.get_full_status(mount="job", page_size=1).changes] == [
            "text",
            "\udcfe",
        ]
        with checks.assertRaises(tine.UnsavedChangesError):
            client.unmount(mount="job")
        raise ZeroDivisionError
    workspace = next(workspace for workspace in client.iter_workspaces(page_size=1) if workspace.name == "job")
    assert (workspace.keep_last, workspace.ttl, workspace.holder) == (options.keep_last, options.ttl, None), workspace
    assert client.update_workspace(name="job", protected=True).workspace.protected
    assert not client.update_workspace(name="job", protected=False).workspace.protected
    assert [checkpoint.sequence for checkpoint in client.iter_checkpoints(name="job", page_size=1)] == [1, 0]
    changes = client.diff_all(old_ref="source", new_ref="job", file_paths=["\udcfe", "text"], page_size=1).changes
    assert [change.path for change in changes] == ["text", "\udcfe"]
    assert b"+appended\n" in b"".join(client.stream_patch(old_ref="source", new_ref="job"))

    kinds: list[str] = []
    pages = client.watch(cursor=first_page.cursor, name_patterns=["job"])
    while "unmounted" not in kinds:
        kinds += [event.kind for event in next(pages).events]
    assert kinds[:5] == ["created", "checkpoint", "mounted", "checkpoint", "unmounted"], kinds
    check_errors(client, large)


def check_errors(client: tine.Client, large: bytes) -> None:
    request_id = tine.new_request_id()
    with checks.assertRaises(tine.AlreadyExistsError):
        client.fork(ref="source", name="job", request_id=request_id)
    client.delete(name="job")  # The rejection stays the id's result after its cause has gone.
    with checks.assertRaises(tine.AlreadyExistsError):
        client.fork(ref="source", name="job", request_id=request_id)

    def read_failing_source() -> Iterator[bytes]:
        yield bytes(1024)  # That is a complete, empty archive.
        time.sleep(0.5)  # A host that does not wait for the end of the stream imports it meanwhile.
        raise OSError("the source has failed")

    invalid_calls: list[Callable[[], object]] = [
        lambda: client.fork(ref="\udcff"),
        lambda: client.list_workspaces(page_size=-1),
        lambda: client.diff(file_paths="text"),
        lambda: client.delete(older_than=5),  # type: ignore[arg-type]
        lambda: client.upload(tine.UploadRequest(name="bad name"), lambda: [large] * 20),
        lambda: client.upload(tine.UploadRequest(name="partial"), read_failing_source),
    ]
    for call in invalid_calls:
        checks.assertRaises(tine.InvalidArgumentError, call)
    checks.assertRaises(tine.NotFoundError, client.list_checkpoints, name="partial")


def check_control_socket() -> None:
    with tine.Client(socket=os.environ["CONTROL_SOCKET"]) as client:
        path = Path(client.get_status().mount.path, "src/file")
        path.write_text("edited\n")
        assert client.create_checkpoint(labels={"turn": "1"}).checkpoint.labels == {"turn": "1"}
        assert b"".join(client.stream_file(ref="@1", file_path="src/file")) == b"edited\n"
        client.restore(ref="@0")
        assert path.read_text() == "original\n"
        checks.assertRaises(tine.NotFoundError, client.restore, ref="@1", file_paths=["absent"])
        client.restore(ref="@1", file_paths=["src/file"])
        assert path.read_text() == "edited\n"
        client.restore(ref="@0", file_paths=["src"])
        checks.assertRaises(tine.PermissionDeniedError, client.list_checkpoints, name="main")


def list_workspaces() -> None:
    """Prints "ok", "untrusted" or the error's code."""
    try:
        tine.Client().list_workspaces()
        print("ok")
    except tine.TineError as error:
        print("untrusted" if "not trusted" in str(error) else error.code)


if __name__ == "__main__":
    scenarios: dict[str, Callable[..., None]] = {
        "call": make_call,
        "features": check_features,
        "control": check_control_socket,
        "list": list_workspaces,
    }
    scenarios[sys.argv[1]](*sys.argv[2:])
