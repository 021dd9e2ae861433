// Decides whether a failed attempt is repeated, by the rules of the Go client's `send`.
import { getSystemCode } from "./error_codes.js";
import { OutcomeUnknownError } from "./errors.js";
import { sleep } from "./timeouts.js";
import { AttemptError } from "./transport.js";

// This bounds the retries after a broken connection. A killed worker is replaced well within it.
const retryWindowMs = 5000;
// A long call outlasts this many replacements of the worker. The call may be what kills it.
const maxWindowCount = 3;
// This bounds the wait for a socket that has no listener, as during a restart of the daemon.
const listenerWindowMs = 2000;
const firstDelayMs = 5;
export const maxDelayMs = 250;

/** The state of one call's attempts. Create it just before the first. */
export class Retrier {
  /** That of the last reply. */
  progressTime?: number;
  #hasConnected = false;
  #mayHaveRun = false;
  #wasRefused = false;
  #windowCount = 0;
  #windowStartTime = 0;
  #attemptStartTime = performance.now();
  #delayMs = firstDelayMs;

  constructor(
    private readonly signal: AbortSignal,
    private readonly call: { isMutating: boolean; hasRequestId: boolean; hasOtherGateway: boolean },
  ) {}

  async repeatAttempt<Value>(attempt: () => Promise<Value>): Promise<Value> {
    for (;;) {
      try {
        return await attempt();
      } catch (failure) {
        await this.waitOrThrow(failure);
      }
    }
  }

  /** Resolves when the next attempt is due, or throws the call's error. */
  async waitOrThrow(failure: unknown): Promise<void> {
    if (!(failure instanceof AttemptError)) throw failure;
    const { error, reply } = failure;
    this.#hasConnected ||= failure.hasConnected;
    if (reply) {
      this.progressTime = reply.progressTime;
      // A rejection of a later attempt says nothing about an earlier one that got no response.
      if (reply.isFinal || !this.#mayHaveRun) throw error;
    } else {
      this.#mayHaveRun = this.#hasConnected;
    }
    const now = performance.now();
    const wasLongAttempt = !reply && now - this.#attemptStartTime > maxDelayMs;
    if (this.#windowCount === 0 || (wasLongAttempt && this.#windowCount < maxWindowCount)) {
      this.#windowStartTime = now;
      this.#windowCount++;
    }
    const systemCode = getSystemCode(error.cause);
    this.#wasRefused ||= systemCode === "ECONNREFUSED" || this.call.hasOtherGateway;
    if (now - this.#windowStartTime < this.#getWindowMs(systemCode) && (await sleep(this.#delayMs, this.signal))) {
      this.#delayMs = Math.min(2 * this.#delayMs, maxDelayMs);
      this.#attemptStartTime = performance.now();
      return;
    }
    if (this.#mayHaveRun && this.call.isMutating) {
      throw new OutcomeUnknownError(`the request may have taken effect: ${error.message}`, { cause: error.cause });
    }
    throw error;
  }

  #getWindowMs(systemCode: unknown): number {
    if (this.#mayHaveRun) return this.call.hasRequestId || !this.call.isMutating ? retryWindowMs : 0;
    if (systemCode === "EAGAIN") return retryWindowMs; // The listener's backlog is full.
    return this.#wasRefused ? listenerWindowMs : 0;
  }
}
