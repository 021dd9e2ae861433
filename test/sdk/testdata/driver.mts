// Runs one scenario of test/sdk with the installed TypeScript SDK. Usage: node driver.mjs SCENARIO ARGUMENT...
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { buffer, text } from "node:stream/consumers";

import * as tine from "@nuvola-labs/tine";

async function collectItems<Item>(items: AsyncIterable<Item>): Promise<Item[]> {
  const collected: Item[] = [];
  for await (const item of items) collected.push(item);
  return collected;
}

/** Prints the code, the output and the error's request id. */
async function makeCall(method: string, timeoutMs: string) {
  let output = "";
  try {
    const client = new tine.Client({ timeoutMs: Number(timeoutMs) });
    if (method === "Fork") output = String((await client.fork({ ref: "main" })).mount.checkpoint?.sequence);
    if (method === "CreateCheckpoint") await client.createCheckpoint();
    if (method === "GetHostStatus") await client.getHostStatus();
    if (method === "Upgrade") await client.upgrade();
    if (method === "StreamPatch") for await (const data of client.streamPatch()) output += Buffer.from(data).toString();
    if (method === "ListEvents") for await (const page of client.watch()) output += page.cursor;
    console.log(`ok|${output}|`);
  } catch (error) {
    assert(error instanceof tine.TineError, String(error));
    assert.notEqual(error.name, "TineError");
    console.log(`${error.code}|${output}|${error.requestId}`);
  }
}

/** Aborts a checkpoint that advances without end, and prints as makeCall does. */
async function abortCall() {
  const controller = new AbortController();
  const options = { signal: controller.signal, onProgress: () => controller.abort("the reason") };
  const error: unknown = await new tine.Client().createCheckpoint({}, options).catch((caught: unknown) => caught);
  assert(error instanceof tine.TineError);
  console.log(`${error.code}|${String(error.cause)}|${error.requestId}`);
}

async function checkFeatures(source: string) {
  using client = new tine.Client();
  assert.match(tine.newRequestId(), /^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/);
  const { cursor } = await client.listEvents();
  assert.equal((await client.importSource({ name: "source", path: source })).warnings.length, 1);

  const entries = await collectItems(client.iterateDirectory({ ref: "source", pageSize: 1 }));
  assert.deepEqual(
    entries.map((entry) => entry.name),
    ["large", "link", "text", "\uFFFD"],
  );
  const filePathBytes = entries[3]?.nameBytes;
  assert.deepEqual(filePathBytes, Uint8Array.of(0xff));
  const large = await readFile(`${source}/large`);
  assert(large.equals(await buffer(client.streamFile({ ref: "source", filePath: "large" }))));
  assert.equal(await text(client.streamFile({ ref: "source", filePathBytes, offset: 1n, maxBytes: 3n })), "xac");
  for await (const data of client.streamFile({ ref: "source", filePath: "large" })) {
    assert(large.subarray(0, data.length).equals(data));
    break;
  }
  assert((await buffer(client.streamArchive({ ref: "source" }))).includes(large));
  await assert.rejects(buffer(client.streamFile({ ref: "source", filePath: "absent" })), tine.NotFoundError);

  const workspaceOptions = { keepLast: 2n ** 53n + 1n, ttl: tine.durationFromMs(172_800_500) };
  const { mount } = await client.fork({ ref: "source", name: "job", workspaceOptions });
  await client.writeFile({ mount: "job", filePath: "text", data: Buffer.from("appended\n"), append: true });
  await writeFile(Buffer.concat([Buffer.from(`${mount.path}/`), Uint8Array.of(0xfe)]), "new\n");
  const listPaths = (changes: tine.Change[]) => changes.map((change) => change.pathBytes ?? change.path);
  const expectedPaths = ["text", Uint8Array.of(0xfe)];
  assert.deepEqual(listPaths((await client.getFullStatus({ mount: "job", pageSize: 1 })).changes), expectedPaths);
  await assert.rejects(client.unmount({ mount: "job" }), tine.UnsavedChangesError);
  await client.unmount({ mount: mount.mountId, checkpoint: true });
  const workspace = (await collectItems(client.iterateWorkspaces({ pageSize: 1 }))).find(({ name }) => name === "job");
  assert.deepEqual({ keepLast: workspace?.keepLast, ttl: workspace?.ttl }, workspaceOptions);
  const checkpoints = await collectItems(client.iterateCheckpoints({ name: "job", pageSize: 1 }));
  assert.deepEqual(
    checkpoints.map((checkpoint) => checkpoint.sequence),
    [1n, 0n],
  );
  const refs = { oldRef: "source", newRef: "job" };
  assert.deepEqual(listPaths((await client.diffAll({ ...refs, pageSize: 1 })).changes), expectedPaths);
  assert.match(await text(client.streamPatch(refs)), /\+appended\n/);

  const kinds: string[] = [];
  const controller = new AbortController();
  for await (const page of client.watch({ cursor, namePatterns: ["job"] }, { signal: controller.signal })) {
    kinds.push(...page.events.map((event) => event.kind));
    if (kinds.includes("unmounted")) controller.abort();
  }
  assert.deepEqual(kinds, ["created", "checkpoint", "mounted", "checkpoint", "unmounted"]);
  await checkErrors(client, large);
}

async function checkErrors(client: tine.Client, large: Buffer) {
  const fork = { ref: "source", name: "job", requestId: tine.newRequestId() };
  await assert.rejects(client.fork(fork), tine.AlreadyExistsError);
  await client.delete({ name: "job" }); // The rejection stays the id's result after its cause has gone.
  await assert.rejects(client.fork(fork), tine.AlreadyExistsError);

  const misspelledSelection = { selecter: "task=old", olderThan: { nanos: 1 } };
  for (const call of [
    () => client.fork({ ref: "\udcff" }),
    () => client.listWorkspaces({ pageSize: -1 }),
    () => client.delete(misspelledSelection),
    ...[new Date(), { $ms: 1 }, { $typeName: "google.protobuf.Timestamp", seconds: 1n }].map(
      (olderThan) => () => client.delete({ selector: "task=old", olderThan: olderThan as never }),
    ),
    ...[{}, { seconds: undefined }, { seconds: null, nanos: undefined }].flatMap((duration) => [
      () => client.delete({ selector: "task=old", olderThan: duration as never }),
      () => client.fork({ ref: "source", workspaceOptions: { ttl: duration as never } }),
    ]),
    () => client.fork({ ref: "source", workspaceOptions: { labels: new Map([["keep", "yes"]]) as never } }),
    () => client.listWorkspaces(Promise.resolve({ selector: "task=old" }) as never),
    () => client.upload({ name: "bad name" }, () => Array<Buffer>(20).fill(large)),
  ]) {
    await assert.rejects(call, tine.InvalidArgumentError);
  }
  for (const olderThan of [{ seconds: 0n }, { nanos: 0 }]) await client.listWorkspaces({ olderThan });
  function* readFailingSource() {
    yield Buffer.alloc(1024); // That is a complete, empty archive.
    throw new RangeError("the source has failed");
  }
  await assert.rejects(client.upload({ name: "partial" }, readFailingSource), RangeError);
  await assert.rejects(client.listCheckpoints({ name: "partial" }), tine.NotFoundError);
  await assert.rejects(client.fork({ ref: "source" }, { signal: AbortSignal.abort() }), tine.UnavailableError);
}

async function checkControlSocket() {
  const client = new tine.Client({ socket: process.env.CONTROL_SOCKET });
  const path = `${(await client.getStatus()).mount.path}/src/file`;
  await writeFile(path, "edited\n");
  assert.equal((await client.createCheckpoint({ labels: { turn: "1" } })).checkpoint.labels.turn, "1");
  assert.equal(await text(client.streamFile({ ref: "@1", filePath: "src/file" })), "edited\n");
  await client.restore({ ref: "@0" });
  assert.equal(await readFile(path, "utf8"), "original\n");
  await assert.rejects(client.restore({ ref: "@1", filePaths: ["absent"] }), tine.NotFoundError);
  await client.restore({ ref: "@1", filePaths: ["src/file"] });
  assert.equal(await readFile(path, "utf8"), "edited\n");
  await client.restore({ ref: "@0", filePaths: ["src"] });
  await assert.rejects(client.listCheckpoints({ name: "main" }), tine.PermissionDeniedError);
}

/** Prints "ok", "untrusted" or the error's code. */
async function listWorkspaces() {
  try {
    await new tine.Client().listWorkspaces();
    console.log("ok");
  } catch (error) {
    assert(error instanceof tine.TineError, String(error));
    console.log(error.message.includes("not trusted") ? "untrusted" : error.code);
  }
}

const scenarios: Record<string, (...scenarioArguments: string[]) => Promise<void>> = {
  call: makeCall,
  abort: abortCall,
  features: checkFeatures,
  control: checkControlSocket,
  list: listWorkspaces,
};
const scenario = scenarios[process.argv[2] ?? ""];
assert(scenario);
await scenario(...process.argv.slice(3));
