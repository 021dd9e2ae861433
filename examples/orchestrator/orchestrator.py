#!/usr/bin/env python3
"""The orchestrator of main.go with Python's standard library.

Usage: orchestrator.py /ABSOLUTE/REPOSITORY NAME COMMAND...
"""

import http.client
import json
import os
import socket
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

RETRY_DELAYS_SECONDS = (0.1, 0.5, 2.0, 5.0)


class TineError(Exception):
    """A failed call. `code` is an error code of the command line."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code


def send_request(method: str, request: dict[str, Any]) -> dict[str, Any]:
    with closing(http.client.HTTPConnection("tine")) as connection:
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.connect(os.environ.get("TINE_SOCKET", "/run/tine/tine.sock"))
        connection.request("POST", f"/tine.v1.HostService/{method}", json.dumps(request), {"Content-Type": "application/json"})
        response = connection.getresponse()
        reply: dict[str, Any] = json.load(response)
    if response.status != 200:
        raise TineError(response.getheader("Tine-Error-Code") or reply["code"], reply["message"])
    return reply


def send_mutation(method: str, **request: Any) -> dict[str, Any]:
    """Repeats a call with one request id until its outcome is known, so it takes effect at most once."""
    request["request_id"] = str(uuid.uuid4())
    for delay in RETRY_DELAYS_SECONDS:
        try:
            return send_request(method, request)
        except (ConnectionError, http.client.IncompleteRead):
            pass  # The daemon's worker is being replaced.
        except TineError as error:
            if error.code not in ("unavailable", "outcome_unknown"):
                raise
        time.sleep(delay)
    return send_request(method, request)


def run_attempt(base: str, task: str, number: int, command: list[str]) -> tuple[int, str] | None:
    """Returns the count of changed paths and the fork's name, or None if the command failed."""
    name = f"{task}-{number}"
    path = send_mutation("Fork", ref=base, name=name, workspace_options={"labels": {"task": task}})["mount"]["path"]
    job = subprocess.run(command, cwd=path, env={**os.environ, "ATTEMPT": str(number)}, stdout=sys.stderr, check=False)
    send_mutation("Unmount", mount=name, checkpoint=True)
    if job.returncode != 0:
        return None
    return len(send_request("Diff", {"old_ref": base, "new_ref": name})["changes"]), name


def orchestrate_task(repository: str, name: str, *command: str) -> str:
    """Returns the path of the mount that holds the winner."""
    base = "main@" + send_mutation("Import", name="main", path=repository, git=True)["checkpoint"]["sequence"]
    with ThreadPoolExecutor() as pool:
        results = [result for result in pool.map(lambda number: run_attempt(base, name, number, list(command)), (1, 2, 3)) if result]
    if not results:
        sys.exit("no attempt succeeded")
    path: str = send_mutation("Fork", ref=base, name=name)["mount"]["path"]
    send_mutation("Restore", mount=name, ref=min(results)[1])
    send_mutation("Delete", selector=f"task={name}")
    return path


if __name__ == "__main__":
    print(orchestrate_task(*sys.argv[1:]))
