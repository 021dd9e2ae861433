// Gives each call its request id, its timeout and its retries.
import { createHash, randomUUID } from "node:crypto";

import {
  create,
  type DescMessage,
  fromBinary,
  type MessageInitShape,
  type MessageShape,
  toBinary,
} from "@bufbuild/protobuf";

import { decodeJson, encodeBinary, encodeJson, fillRequiredFields, type Result } from "./codec.js";
import { InternalError, OutcomeUnknownError, UnavailableError } from "./errors.js";
import * as pb from "./generated/tine/v1/host_pb.js";
import { Retrier } from "./retries.js";
import { Deadline, sleep } from "./timeouts.js";
import type { RequestHeaders, Transport } from "./transport.js";

export type { Result };

// The daemon may take this long after its own deadline to say how a call ended, which makes most timeouts definite.
const responseGraceMs = 500;
// The intervals between GetProgress calls, with and without onProgress.
const displayIntervalMs = 100;
const pollIntervalMs = 1000;
const uploadMessageBytes = 256 << 10;

export interface CallOptions {
  /** Ends the call with UnavailableError, or with OutcomeUnknownError if it may have taken effect. */
  signal?: AbortSignal;
  /** Receives the progress of a long call about ten times a second. */
  onProgress?: (progress: pb.GetProgressResponse) => void;
}

export interface Method<Input extends DescMessage, Output extends DescMessage> {
  name: string;
  input: Input;
  output: Output;
}

export interface Traits {
  isMutating: boolean;
  /** Whether the call runs for as long as GetProgress advances. The daemon gives the others a deadline. */
  reportsProgress: boolean;
}

export type SourceReader = (signal: AbortSignal) => AsyncIterable<Uint8Array> | Iterable<Uint8Array>;

interface Call<Value> extends Traits, CallOptions {
  requestId: string;
  attempt: (headers: RequestHeaders, signal: AbortSignal) => Promise<Value>;
}

/** Returns a UUIDv7. To resolve a call after your own crash, store one before the call, and repeat it with that. */
export function newRequestId(): string {
  const timestamp = Date.now().toString(16).padStart(12, "0");
  return `${timestamp.slice(0, 8)}-${timestamp.slice(8)}-7${randomUUID().slice(15)}`;
}

function formatMilliseconds(durationMs: number): string {
  return String(Math.max(Math.floor(durationMs), 1));
}

export class Caller {
  constructor(
    readonly transport: Transport,
    readonly timeoutMs: number,
  ) {}

  async call<Input extends DescMessage, Output extends DescMessage>(
    method: Method<Input, Output>,
    traits: Traits,
    request: MessageInitShape<Input>,
    options: CallOptions,
  ): Promise<Result<MessageShape<Output>>> {
    let { requestId = "" } = request as { requestId?: string };
    const { ref = "", advanceTo } = request as { ref?: string; advanceTo?: string };
    // The host may have to import the commit of a fork.
    if (method.name === "Fork" && (advanceTo || ref.includes("@git:"))) traits = { ...traits, reportsProgress: true };
    const idHeaders: RequestHeaders = {};
    if (method.input.field.requestId && !requestId) {
      requestId = newRequestId();
      request = { ...request, requestId };
      idHeaders["tine-generated-id"] = "1"; // No other host can have seen it.
    }
    const body = encodeJson(method.input, request);
    const attempt = (headers: RequestHeaders, signal: AbortSignal) =>
      this.transport.sendUnary(method.name, body, { ...headers, ...idHeaders }, signal);
    const text = await this.#sendWithTimeout({ ...options, ...traits, requestId, attempt });
    return fillRequiredFields(method.output, decodeJson(method.output, text));
  }

  async *iteratePages<Page extends { nextPageToken: string }>(
    firstPageToken: string | undefined,
    getPage: (pageToken: string) => Promise<Page>,
  ): AsyncGenerator<Page, void> {
    let pageToken = firstPageToken ?? "";
    do {
      const page = await getPage(pageToken);
      pageToken = page.nextPageToken;
      yield page;
    } while (pageToken);
  }

  async upload(
    request: MessageInitShape<typeof pb.UploadRequestSchema>,
    readSource: SourceReader,
    options: CallOptions,
  ): Promise<Result<pb.ImportResponse>> {
    const requestId = request.requestId || newRequestId();
    const firstMessage = encodeBinary(pb.UploadRequestSchema, { ...request, requestId });
    async function* encodeMessages(signal: AbortSignal) {
      yield firstMessage;
      for await (const chunk of readSource(signal)) {
        for (let offset = 0; offset < chunk.length; offset += uploadMessageBytes) {
          const data = chunk.subarray(offset, offset + uploadMessageBytes);
          yield toBinary(pb.UploadRequestSchema, create(pb.UploadRequestSchema, { data }));
        }
      }
    }
    const attempt = async (headers: RequestHeaders, signal: AbortSignal) => {
      let response: pb.ImportResponse | undefined;
      for await (const message of this.transport.sendStream("Upload", encodeMessages(signal), headers, signal)) {
        response = fromBinary(pb.ImportResponseSchema, message);
      }
      if (!response) throw new InternalError("the response of Upload has no message");
      return fillRequiredFields(pb.ImportResponseSchema, response);
    };
    return this.#sendWithTimeout({ ...options, isMutating: true, reportsProgress: true, requestId, attempt });
  }

  /** After a broken connection it repeats the request, and yields only the new part of the stream. */
  async *stream<Input extends DescMessage>(
    method: Method<Input, DescMessage>,
    request: MessageInitShape<Input>,
    options: CallOptions,
  ): AsyncGenerator<Uint8Array, void> {
    const body = encodeBinary(method.input, request);
    const deadline = new Deadline(this.timeoutMs, options.signal);
    const retrier = this.#createRetrier({ isMutating: false, requestId: "" }, deadline.signal);
    const output = new ResumingFilter();
    try {
      for (;;) {
        try {
          output.restart();
          for await (const message of this.transport.sendStream(method.name, [body], {}, deadline.signal)) {
            deadline.pause(); // The consumer's time does not count.
            const data = output.skipRepeated((fromBinary(method.output, message) as pb.StreamPatchResponse).data);
            if (data.length > 0) yield data;
            deadline.restart();
          }
          output.checkComplete();
          return;
        } catch (failure) {
          await retrier.waitOrThrow(failure);
        }
      }
    } finally {
      deadline.stop();
    }
  }

  async #sendWithTimeout<Value>(call: Call<Value>): Promise<Value> {
    if (call.signal?.aborted)
      throw new UnavailableError("the call's signal has aborted", { cause: call.signal.reason });
    try {
      return await (call.reportsProgress ? this.#sendWhileAdvancing(call) : this.#sendWithDeadline(call));
    } catch (error) {
      if (error instanceof OutcomeUnknownError) error.requestId = call.requestId;
      throw error;
    }
  }

  async #sendWhileAdvancing<Value>(call: Call<Value>): Promise<Value> {
    const deadline = new Deadline(this.timeoutMs + responseGraceMs, call.signal);
    const polling = new AbortController();
    const polled = this.#pollProgress(call, deadline, polling.signal);
    polled.catch(() => undefined); // An error of onProgress is thrown below.
    const headers = { "tine-idle-timeout-ms": formatMilliseconds(this.timeoutMs) };
    try {
      return await this.#createRetrier(call, deadline.signal).repeatAttempt(() =>
        call.attempt(headers, deadline.signal),
      );
    } finally {
      polling.abort();
      await polled.finally(() => deadline.stop());
    }
  }

  async #pollProgress({ requestId, onProgress }: Call<unknown>, deadline: Deadline, signal: AbortSignal) {
    const intervalMs = Math.min(onProgress ? displayIntervalMs : pollIntervalMs, this.timeoutMs / 4);
    let previous = create(pb.GetProgressResponseSchema);
    while (await sleep(intervalMs, signal)) {
      const body = encodeJson(pb.GetProgressRequestSchema, { requestId });
      // The call itself reports a failure.
      const text = await this.transport.sendUnary("GetProgress", body, {}, signal).catch(() => undefined);
      if (text === undefined) continue;
      const current = decodeJson(pb.GetProgressResponseSchema, text);
      // The counts start again with a new worker, so any change is progress.
      if (current.itemCount !== previous.itemCount || current.byteCount !== previous.byteCount) deadline.restart();
      previous = current;
      onProgress?.(current);
    }
  }

  /** Repeats a call that the daemon's deadline ends while it advances, until the timeout after its progress. */
  async #sendWithDeadline<Value>(call: Call<Value>): Promise<Value> {
    let unknownOutcome: OutcomeUnknownError | undefined;
    let expiryTime = performance.now() + this.timeoutMs;
    const getRemainingMs = () => expiryTime - performance.now();
    for (;;) {
      const deadline = new Deadline(getRemainingMs() + responseGraceMs, call.signal);
      const retrier = this.#createRetrier(call, deadline.signal);
      try {
        return await retrier.repeatAttempt(() =>
          call.attempt({ "connect-timeout-ms": formatMilliseconds(getRemainingMs()) }, deadline.signal),
        );
      } catch (error) {
        if (error instanceof OutcomeUnknownError && call.requestId) unknownOutcome = error;
        else if (!(error instanceof UnavailableError)) throw error;
        expiryTime = (retrier.progressTime ?? -Infinity) + this.timeoutMs;
        // An UnavailableError of a later attempt says nothing about an earlier one.
        if (call.signal?.aborted || getRemainingMs() <= this.timeoutMs / 10) throw unknownOutcome ?? error;
      } finally {
        deadline.stop();
      }
    }
  }

  #createRetrier({ isMutating, requestId }: { isMutating: boolean; requestId: string }, signal: AbortSignal): Retrier {
    const hasOtherGateway = this.transport.targets.length > 1;
    return new Retrier(signal, { isMutating, hasRequestId: requestId !== "", hasOtherGateway });
  }
}

/** Skips the start of a repeated stream, if that equals what it has passed. */
class ResumingFilter {
  readonly #passedHash = createHash("sha256");
  #skippedHash = createHash("sha256");
  #passedSize = 0;
  #pendingSize = 0;

  restart(): void {
    this.#skippedHash = createHash("sha256");
    this.#pendingSize = this.#passedSize;
  }

  skipRepeated(data: Uint8Array): Uint8Array {
    const skipped = data.subarray(0, this.#pendingSize);
    const rest = data.subarray(skipped.length);
    this.#skippedHash.update(skipped);
    this.#pendingSize -= skipped.length;
    const hasSkippedAll = skipped.length > 0 && this.#pendingSize === 0;
    if (hasSkippedAll && !this.#skippedHash.copy().digest().equals(this.#passedHash.copy().digest())) {
      throw createMovedRefError();
    }
    this.#passedHash.update(rest);
    this.#passedSize += rest.length;
    return rest;
  }

  checkComplete(): void {
    if (this.#pendingSize > 0) throw createMovedRefError();
  }
}

function createMovedRefError(): UnavailableError {
  return new UnavailableError(
    "the connection broke, and a ref has moved since: the output is incomplete, so start again",
  );
}
