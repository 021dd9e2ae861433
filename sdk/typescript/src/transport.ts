// Makes one attempt of a call in the Connect protocol.
import http from "node:http";
import type { Socket } from "node:net";
import { buffer } from "node:stream/consumers";

import { createError, describeError, getSystemCode } from "./error_codes.js";
import { PermissionDeniedError, type TineError, UnavailableError } from "./errors.js";
import type { Target } from "./targets.js";
import { NoProgressError } from "./timeouts.js";

const dialTimeoutMs = 3000;
const handshakeTimeoutMs = 10_000;
const keepAliveDelayMs = 5000;
const envelopePrefixBytes = 5;
const endStreamFlag = 2;
const connectCodesByStatus = new Map([
  [401, "unauthenticated"],
  [403, "permission_denied"],
  [404, "unimplemented"],
]);
// The code and the message's prefix for an error of the daemon's HTTP layer, which no handler has seen.
const rejectionsByConnectCode = new Map<string | undefined, [string, string]>([
  ["unimplemented", ["unsupported", "the daemon does not offer this call on this socket: "]],
  ["invalid_argument", ["unsupported", "the daemon is older than this client, and rejects the request: "]],
  ["permission_denied", ["permission_denied", ""]],
  ["unauthenticated", ["permission_denied", ""]],
  ["resource_exhausted", ["limit_exceeded", ""]],
]);

export type RequestHeaders = Record<string, string>;

interface ConnectError {
  code?: string;
  message?: string;
}

interface Reply {
  /** Whether the reply also holds for earlier attempts. */
  isFinal: boolean;
  /** When the wait that the daemon's deadline ended had last advanced. */
  progressTime?: number;
}

/** A failed attempt. Any other error ends the call. */
export class AttemptError extends Error {
  constructor(
    readonly error: TineError,
    readonly hasConnected = true,
    readonly reply?: Reply,
  ) {
    super(error.message);
  }
}

/** Sends to one target until that fails, and then to the next. */
export class Transport {
  #currentIndex: number;

  constructor(readonly targets: Target[]) {
    this.#currentIndex = Math.floor(Math.random() * targets.length);
  }

  async sendUnary(method: string, body: Buffer, headers: RequestHeaders, signal: AbortSignal): Promise<string> {
    const allHeaders = { ...headers, "content-type": "application/json", "content-length": String(body.length) };
    return (await buffer(this.#exchange(method, [body], allHeaders, signal))).toString();
  }

  /** Sends and yields binary messages. */
  async *sendStream(
    method: string,
    messages: AsyncIterable<Uint8Array> | Iterable<Uint8Array>,
    headers: RequestHeaders,
    signal: AbortSignal,
  ): AsyncGenerator<Uint8Array, void> {
    const allHeaders = { ...headers, "content-type": "application/connect+proto" };
    let chunks: Buffer[] = [];
    let bufferedSize = 0;
    let requiredSize = envelopePrefixBytes;
    let end: { error?: ConnectError; metadata?: Record<string, string[]> } | undefined;
    for await (const chunk of this.#exchange(method, encodeEnvelopes(messages), allHeaders, signal)) {
      chunks.push(chunk);
      bufferedSize += chunk.length;
      if (bufferedSize < requiredSize) continue;
      let rest = Buffer.concat(chunks);
      while (rest.length >= (requiredSize = getEnvelopeSize(rest))) {
        const message = rest.subarray(envelopePrefixBytes, requiredSize);
        if (rest.readUInt8() & endStreamFlag) end = JSON.parse(message.toString()) as typeof end;
        else yield message;
        rest = rest.subarray(requiredSize);
      }
      chunks = [rest];
      bufferedSize = rest.length;
    }
    if (!end) throw new AttemptError(new UnavailableError(`the response of ${method} has ended early`));
    if (end.error) {
      const metadata = Object.entries(end.metadata ?? {}).map(
        ([name, [value]]) => [name.toLowerCase(), value] as const,
      );
      throw decodeError(end.error, Object.fromEntries(metadata));
    }
  }

  /** Yields the body of a response with status 200. An error of body is thrown as it is. */
  async *#exchange(
    method: string,
    body: AsyncIterable<Uint8Array> | Iterable<Uint8Array>,
    headers: RequestHeaders,
    signal: AbortSignal,
  ): AsyncGenerator<Buffer, void> {
    const index = this.#currentIndex;
    const target = this.targets[index] as Target;
    const skipTarget = () => {
      if (this.#currentIndex === index) this.#currentIndex = (index + 1) % this.targets.length;
    };
    const request = http.request({
      ...target.options,
      method: "POST",
      path: `${target.pathPrefix}/tine.v1.HostService/${method}`,
      headers: { ...target.options.headers, ...headers },
      signal,
    });
    const connection = trackConnection(request, target);
    let bodyFailure: { error: unknown } | undefined;
    // After an error of body the host must see a broken stream, and not its end.
    writeBody(request, body).catch((error: unknown) => {
      bodyFailure = { error };
      request.destroy();
    });
    try {
      const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
        request.on("response", resolve).on("error", reject);
      });
      if (response.statusCode === 503) skipTarget();
      if (response.statusCode !== 200) throw await readError(response);
      yield* response as AsyncIterable<Buffer>;
    } catch (error) {
      if (bodyFailure) throw bodyFailure.error;
      if (error instanceof AttemptError) throw error;
      const cause: unknown = signal.aborted ? signal.reason : error;
      // Only the gateway that runs a call knows its progress, so a cancellation must not move the other calls' polls.
      if (!signal.aborted || cause instanceof NoProgressError) skipTarget();
      throw new AttemptError(classifyError(target, connection, cause), connection.isEstablished);
    } finally {
      if (!request.writableFinished) request.destroy();
    }
  }
}

interface Connection {
  isEstablished: boolean;
  socket?: Socket & { authorizationError?: unknown };
}

/** Records whether the request may have been sent, and bounds the time to connect to a gateway. */
function trackConnection(request: http.ClientRequest, target: Target): Connection {
  const connection: Connection = { isEstablished: false };
  request.once("socket", (socket) => {
    connection.socket = socket;
    connection.isEstablished = !socket.pending;
    if (connection.isEstablished) return;
    if (!target.isGateway) {
      socket.once("connect", () => (connection.isEstablished = true));
      return;
    }
    const startTimer = (timeoutMs: number) =>
      setTimeout(() => request.destroy(new Error(`no connection within ${timeoutMs} ms`)), timeoutMs);
    let timer = startTimer(dialTimeoutMs);
    socket.once("close", () => clearTimeout(timer));
    socket.once("connect", () => {
      socket.setKeepAlive(true, keepAliveDelayMs);
      clearTimeout(timer);
      timer = startTimer(handshakeTimeoutMs);
    });
    socket.once("secureConnect", () => {
      clearTimeout(timer);
      connection.isEstablished = true;
    });
  });
  return connection;
}

async function writeBody(request: http.ClientRequest, body: AsyncIterable<Uint8Array> | Iterable<Uint8Array>) {
  let resume: () => void = () => undefined;
  request.on("drain", () => resume()).on("close", () => resume());
  for await (const part of body) {
    if (request.destroyed) return;
    if (!request.write(part)) await new Promise<void>((resolve) => (resume = resolve));
  }
  request.end();
}

function classifyError(target: Target, connection: Connection, cause: unknown): TineError {
  const reason = describeError(cause);
  if (connection.socket?.authorizationError) {
    const message = `${target.description} is not trusted: use a token of its cluster, or set TINE_CA_FILE: ${reason}`;
    return new PermissionDeniedError(message, { cause });
  }
  if (connection.isEstablished || target.isGateway) {
    return new UnavailableError(`no response from ${target.description}: ${reason}`, { cause });
  }
  const message = `cannot reach ${target.description}: ${reason}`;
  if (getSystemCode(cause) === "EACCES") {
    return new PermissionDeniedError(`${message}; run as root or as a member of the socket's group`, { cause });
  }
  return new UnavailableError(`${message}; start one with \`tine host\` or \`tine dev up\`, or set TINE_SOCKET`, {
    cause,
  });
}

/** Returns the size of the envelope at the start of data, or that of a prefix if data is shorter. */
function getEnvelopeSize(data: Buffer): number {
  return envelopePrefixBytes + (data.length < envelopePrefixBytes ? 0 : data.readUInt32BE(1));
}

async function* encodeEnvelopes(messages: AsyncIterable<Uint8Array> | Iterable<Uint8Array>) {
  for await (const message of messages) {
    const envelope = Buffer.alloc(envelopePrefixBytes + message.length);
    envelope.writeUInt32BE(message.length, 1);
    envelope.set(message, envelopePrefixBytes);
    yield envelope;
  }
}

async function readError(response: http.IncomingMessage): Promise<AttemptError> {
  const status = response.statusCode ?? 0;
  const error: ConnectError = { code: connectCodesByStatus.get(status), message: `HTTP status ${status}` };
  const body = await buffer(response);
  try {
    Object.assign(error, JSON.parse(body.toString()));
  } catch {
    // A load balancer's error is not JSON.
  }
  return decodeError(error, response.headers);
}

function decodeError({ code: connectCode, message = "" }: ConnectError, metadata: http.IncomingHttpHeaders) {
  const header = metadata["tine-error-code"];
  const [code, prefix = ""] = header ? [String(header)] : (rejectionsByConnectCode.get(connectCode) ?? []);
  if (!code) return new AttemptError(new UnavailableError(`no response from a daemon: ${message}`));
  // A gateway rejects these by the token, before it reads the request.
  const isUnadmitted =
    connectCode === "unauthenticated" || (connectCode === "resource_exhausted" && code === "limit_exceeded");
  const ageMs = Number(metadata["tine-progress-age-ms"]);
  return new AttemptError(createError(code, prefix + message), true, {
    isFinal: code !== "unavailable" && !isUnadmitted,
    progressTime: ageMs >= 0 ? performance.now() - ageMs : undefined,
  });
}
