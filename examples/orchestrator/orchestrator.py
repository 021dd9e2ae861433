#!/usr/bin/env python3
"""The orchestrator of main.go with the Python SDK.

Usage: orchestrator.py /ABSOLUTE/REPOSITORY NAME COMMAND...
"""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import tine


def run_attempt(client: tine.Client, base: str, task: str, number: int, command: list[str]) -> tuple[int, str] | None:
    """Returns the count of changed paths and the fork's name, or None if the command failed."""
    name = f"{task}-{number}"
    forked = client.fork(ref=base, name=name, workspace_options=tine.WorkspaceOptions(labels={"task": task}))
    with client.unmount_on_exit(forked.mount) as mount:
        environment = {**os.environ, "ATTEMPT": str(number)}
        job = subprocess.run(command, cwd=mount.path, env=environment, stdout=sys.stderr, check=False)
    if job.returncode != 0:
        return None
    return len(client.diff_all(old_ref=base, new_ref=name).changes), name


def orchestrate_task(client: tine.Client, repository: str, name: str, command: list[str]) -> str:
    """Returns the path of the mount that holds the winner."""
    base = f"main@{client.import_source(name='main', path=repository, git=True).checkpoint.sequence}"
    with ThreadPoolExecutor() as pool:
        attempts = [pool.submit(run_attempt, client, base, name, number, command) for number in (1, 2, 3)]
    results = [result for attempt in attempts if (result := attempt.result())]
    if not results:
        sys.exit("no attempt succeeded")
    path = client.fork(ref=base, name=name).mount.path
    client.restore(mount=name, ref=min(results)[1])
    client.delete(selector=f"task={name}")
    return path


if __name__ == "__main__":
    with tine.Client() as tine_client:
        print(orchestrate_task(tine_client, sys.argv[1], sys.argv[2], sys.argv[3:]))
