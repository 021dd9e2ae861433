// The client's configuration, and the methods that make several calls.
import type { MessageInitShape } from "@bufbuild/protobuf";

import { Caller, type CallOptions, type Result, type SourceReader } from "./calls.js";
import { InvalidArgumentError, LimitExceededError, UnavailableError } from "./errors.js";
import { Service } from "./generated/service.js";
import type * as pb from "./generated/tine/v1/host_pb.js";
import { maxDelayMs } from "./retries.js";
import { createGatewayTargets, createSocketTarget, findSocket } from "./targets.js";
import { sleep } from "./timeouts.js";
import { Transport } from "./transport.js";
import { uploadPath } from "./uploads.js";

// This batches the events of a busy selection into at most 20 calls a second.
const minEventIntervalMs = 50;
const maxTimeoutMs = 1_000_000_000;

export interface ClientOptions {
  /** A daemon's socket or a job's control socket. The default is that of the command line. */
  socket?: string;
  /**
   * The URL of a gateway, or several that are separated by commas. It replaces socket.
   * The default is TINE_ENDPOINT, unless socket is set.
   */
  endpoint?: string;
  /** The token for endpoint. The default is TINE_TOKEN. */
  token?: string;
  /** The only CAs to trust. The default is TINE_CA_FILE, or else the system's and the token's. */
  caFile?: string;
  /** How long a call may run without progress. The default is a minute. */
  timeoutMs?: number;
}

/**
 * A pool of connections to one daemon, or to gateways. Idle connections do not keep the process alive.
 *
 * A mutating request without a request id gets a random one, and is sent again with that id if the connection breaks.
 * A failed call throws a TineError.
 */
export class Client extends Service {
  /** Whether the client calls a gateway, whose hosts do not share this machine's paths. */
  readonly usesGateway: boolean;

  /** Checks the configuration. The first call connects. */
  constructor({ socket, endpoint, token, caFile, timeoutMs = 60_000 }: ClientOptions = {}) {
    if (!(timeoutMs > 0 && timeoutMs <= maxTimeoutMs)) {
      throw new InvalidArgumentError(`timeoutMs is ${timeoutMs}, expected above 0 and at most ${maxTimeoutMs}`);
    }
    const { TINE_ENDPOINT = "", TINE_TOKEN = "", TINE_CA_FILE = "" } = process.env;
    const urls = endpoint || (socket ? "" : TINE_ENDPOINT);
    const targets = urls
      ? createGatewayTargets(urls, token || TINE_TOKEN, caFile || TINE_CA_FILE)
      : [createSocketTarget(socket || findSocket())];
    super(new Caller(new Transport(targets), timeoutMs));
    this.usesGateway = urls !== "";
  }

  /** Closes the idle connections. */
  close(): void {
    for (const { options } of this.caller.transport.targets) {
      for (const socket of Object.values(options.agent.freeSockets).flat()) socket?.destroy();
    }
  }

  [Symbol.dispose](): void {
    this.close();
  }

  /**
   * Saves a directory or a git commit as the next checkpoint of a workspace, which it creates if needed.
   * Through a gateway the path is still one of this machine, and the client uploads the source.
   */
  override importSource(
    request: MessageInitShape<typeof pb.ImportRequestSchema> = {},
    options: CallOptions = {},
  ): Promise<Result<pb.ImportResponse>> {
    return this.usesGateway ? uploadPath(this.caller, request, options) : super.importSource(request, options);
  }

  /**
   * Imports the bytes of readSource: a tar archive or, with request.git, a pack. request has no data.
   * After a broken connection it calls readSource again, which must start from the beginning.
   */
  upload(
    request: MessageInitShape<typeof pb.UploadRequestSchema>,
    readSource: SourceReader,
    options: CallOptions = {},
  ): Promise<Result<pb.ImportResponse>> {
    return this.caller.upload(request, readSource, options);
  }

  /** Is diff with the changes of every page. */
  async diffAll(
    request: MessageInitShape<typeof pb.DiffRequestSchema>,
    options: CallOptions = {},
  ): Promise<pb.DiffResponse> {
    const { pages, lastPage } = await this.#readPages(request.pageToken, (pageToken) =>
      this.diff({ ...request, pageToken }, options),
    );
    return { ...lastPage, changes: pages.flatMap((page) => page.changes) };
  }

  /** Is getStatus with the changes and excluded changes of every page. Its other fields are the last page's. */
  async getFullStatus(
    request: MessageInitShape<typeof pb.GetStatusRequestSchema> = {},
    options: CallOptions = {},
  ): Promise<Result<pb.GetStatusResponse>> {
    const { pages, lastPage } = await this.#readPages(request.pageToken, (pageToken) =>
      this.getStatus({ ...request, pageToken }, options),
    );
    const changes = pages.flatMap((page) => page.changes);
    return { ...lastPage, changes, excludedChanges: pages.flatMap((page) => page.excludedChanges) };
  }

  /**
   * Yields pages of events, each event once and in order, until the signal aborts. Store a page's cursor to resume
   * after it. A page may be empty. Without a cursor in request, the first page is empty and marks the present.
   *
   * After its first page, watch outlasts any outage that is shorter than the timeout. FailedPreconditionError means
   * that the cursor cannot be continued.
   */
  async *watch(
    request: MessageInitShape<typeof pb.ListEventsRequestSchema> = {},
    options: CallOptions = {},
  ): AsyncGenerator<pb.ListEventsResponse, void> {
    let { cursor = "" } = request;
    let retryExpiryTime = 0;
    for (;;) {
      const startTime = performance.now();
      let page: pb.ListEventsResponse;
      try {
        page = await this.listEvents({ ...request, cursor }, options);
      } catch (error) {
        if (options.signal?.aborted) return;
        const isTransient = error instanceof UnavailableError || error instanceof LimitExceededError;
        if (!isTransient || performance.now() > retryExpiryTime) throw error;
        await sleep(maxDelayMs, options.signal);
        continue;
      }
      const { hasMore } = page;
      cursor = page.cursor;
      yield page;
      if (!hasMore) await sleep(startTime + minEventIntervalMs - performance.now(), options.signal);
      retryExpiryTime = performance.now() + this.caller.timeoutMs;
    }
  }

  async #readPages<Page extends { nextPageToken: string }>(
    firstPageToken: string | undefined,
    getPage: (pageToken: string) => Promise<Page>,
  ): Promise<{ pages: Page[]; lastPage: Page }> {
    const pages: Page[] = [];
    for await (const page of this.caller.iteratePages(firstPageToken, getPage)) pages.push(page);
    return { pages, lastPage: pages.at(-1) as Page };
  }
}
