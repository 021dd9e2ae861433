// The orchestrator of main.go with the TypeScript SDK.
// Usage: node orchestrator.mts /ABSOLUTE/REPOSITORY NAME COMMAND... (before Node.js 22.18, compile it with tsc first)
import { spawn } from "node:child_process";
import { once } from "node:events";

import { Client } from "@nuvola-labs/tine";

const [repository = "", task = "", program = "", ...programArguments] = process.argv.slice(2);
const client = new Client();

/** Returns the fork's name and its count of changed paths, or undefined if the command failed. */
async function runAttempt(base: string, number: number): Promise<{ name: string; changeCount: number } | undefined> {
  const name = `${task}-${number}`;
  const { mount } = await client.fork({ ref: base, name, workspaceOptions: { labels: { task } } });
  const env = { ...process.env, ATTEMPT: String(number) };
  const job = spawn(program, programArguments, { cwd: mount.path, env, stdio: ["ignore", 2, 2] });
  try {
    await once(job, "exit");
  } finally {
    await client.unmount({ mount: mount.mountId, checkpoint: true });
  }
  if (job.exitCode !== 0) return undefined;
  const { changes } = await client.diffAll({ oldRef: base, newRef: name });
  return { name, changeCount: changes.length };
}

const { checkpoint } = await client.importSource({ name: "main", path: repository, git: true });
const base = `main@${checkpoint.sequence}`;
const results = await Promise.all([1, 2, 3].map((number) => runAttempt(base, number)));
const [winner] = results.filter((result) => result !== undefined).sort((a, b) => a.changeCount - b.changeCount);
if (!winner) throw new Error("no attempt succeeded");
const { mount } = await client.fork({ ref: base, name: task });
await client.restore({ mount: task, ref: winner.name });
await client.delete({ selector: `task=${task}` });
console.log(mount.path);
