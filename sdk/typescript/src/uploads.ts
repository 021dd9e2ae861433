// Turns an import of a path on this machine into an upload to a gateway.
import { spawn } from "node:child_process";
import { realpath, stat } from "node:fs/promises";
import { resolve as resolvePath } from "node:path";
import { buffer, text } from "node:stream/consumers";

import { create, type MessageInitShape } from "@bufbuild/protobuf";

import type { Caller, CallOptions, Result } from "./calls.js";
import { encodeJson } from "./codec.js";
import { describeError } from "./error_codes.js";
import { FailedPreconditionError, InvalidArgumentError, NotFoundError, UnsupportedError } from "./errors.js";
import * as pb from "./generated/tine/v1/host_pb.js";

/** These would make git read another repository than the named one. git exports some to its hooks. */
const REPOSITORY_VARIABLES = [
  "GIT_DIR",
  "GIT_WORK_TREE",
  "GIT_COMMON_DIR",
  "GIT_OBJECT_DIRECTORY",
  "GIT_SHALLOW_FILE",
  "GIT_GRAFT_FILE",
];

export async function uploadPath(
  caller: Caller,
  request: MessageInitShape<typeof pb.ImportRequestSchema>,
  options: CallOptions,
): Promise<Result<pb.ImportResponse>> {
  encodeJson(pb.ImportRequestSchema, request); // That validates it.
  const { path, ...fields } = request;
  if (!path) throw new InvalidArgumentError("the import has no path");
  const status = await stat(path).catch((cause: unknown) => {
    throw new NotFoundError(`find the import's path: ${describeError(cause)}`, { cause });
  });
  if (!status.isDirectory()) throw new InvalidArgumentError(`the import's path ${path} is not a directory`);
  const upload = create(pb.UploadRequestSchema, { ...fields, $typeName: undefined });
  return (upload.git ? uploadCommit : uploadDirectory)(caller, path, upload, options);
}

async function uploadDirectory(caller: Caller, path: string, upload: pb.UploadRequest, options: CallOptions) {
  const savedTypes = ["(", "-type", "f", "-o", "-type", "d", "-o", "-type", "l", ")"];
  const names = await buffer(readOutput(path, ["find", ".", ...savedTypes, "-print0"], options.signal));
  const skippedNames = await text(readOutput(path, ["find", ".", "!", ...savedTypes, "-print0"], options.signal));
  const command = ["tar", "--format=pax", "--no-recursion", "-cf", "-", "--null", "-T", "-"];
  upload.sourcePath = resolvePath(path);
  upload.resolvedSourcePath = await realpath(path);
  const response = await caller.upload(upload, (signal) => readOutput(path, command, signal, names), options);
  const skipped = skippedNames.split("\0").slice(0, -1);
  if (skipped.length > 0) {
    const example = JSON.stringify(skipped[0]);
    response.warnings.push(`${skipped.length} sockets, FIFOs or devices are not saved, such as ${example}`);
  }
  return response;
}

async function uploadCommit(caller: Caller, path: string, upload: pb.UploadRequest, options: CallOptions) {
  const runGit = async (...gitArguments: string[]) =>
    (await text(readOutput(path, ["git", ...gitArguments], options.signal))).trim();
  const revision = upload.revision || "HEAD";
  const findCommit = async () => {
    const layout = await runGit("rev-parse", "--is-inside-work-tree", "--show-cdup", "--git-dir");
    if (!layout.startsWith("true\n\n") && !layout.endsWith("\n.")) {
      throw new Error("expected a bare repository or the top of a worktree"); // git has found one above path.
    }
    return runGit("rev-parse", "--is-shallow-repository", "--verify", "--end-of-options", `${revision}^{commit}`);
  };
  const output = await findCommit().catch((cause: unknown) => {
    throw new NotFoundError(`find the commit to import in ${path}: ${describeError(cause)}`, { cause });
  });
  const [isShallow, commit = ""] = output.split("\n");
  if (isShallow === "true") {
    throw new UnsupportedError(
      `${path} is a shallow clone, and an import through a gateway needs the whole history: ` +
        "run `git fetch --unshallow`, or import on a host",
    );
  }
  // git fetches from the first URL, and an empty one resets the list. The one that -c appends makes the key exist.
  const urls = await runGit("-c", "remote.origin.url=", "config", "--null", "--get-all", "remote.origin.url");
  const originUrls = urls.split("\0").slice(0, -2);
  const originUrl = originUrls[originUrls.lastIndexOf("") + 1] ?? "";
  upload.originUrl = originUrl.replace(/^(https?:\/\/)[^/]*@/i, "$1"); // That removes credentials.
  upload.sourcePath = resolvePath(path);
  upload.revision = commit;
  upload.revisionRef = await runGit("rev-parse", "--symbolic-full-name", "--verify", "--end-of-options", revision);
  upload.headBranch = await runGit("branch", "--show-current");
  const command = ["git", "pack-objects", "--revs", "--stdout", "--delta-base-offset", "-q"];
  return caller.upload(upload, (signal) => readOutput(path, command, signal, `${commit}\n`), options);
}

/** Yields the standard output of command, and throws FailedPreconditionError if it then fails. */
async function* readOutput(directory: string, command: string[], signal?: AbortSignal, input: Buffer | string = "") {
  const [program = "", ...programArguments] = command;
  const inherited = Object.entries(process.env).filter(([name]) => !REPOSITORY_VARIABLES.includes(name));
  const env = { ...Object.fromEntries(inherited), TAR_OPTIONS: "", COPYFILE_DISABLE: "1" }; // Both would change tar's members.
  const child = spawn(program, programArguments, { cwd: directory, env, signal });
  let errorText = "";
  const appendError = (message: string) => (errorText = (errorText + message).slice(0, 500));
  child.on("error", (error) => appendError(error.message));
  child.stderr.setEncoding("utf8").on("data", appendError);
  child.stdin.on("error", () => undefined).end(input); // The exit status reports an early exit.
  const exited = new Promise<number | null>((resolve) => child.once("close", resolve));
  try {
    yield* child.stdout as AsyncIterable<Buffer>;
    const status = await exited;
    if (status !== 0) {
      throw new FailedPreconditionError(`${program} exited with status ${String(status)}: ${errorText.trim()}`);
    }
  } finally {
    child.kill();
  }
}
