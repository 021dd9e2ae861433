import { setTimeout as delay } from "node:timers/promises";

export class NoProgressError extends Error {}

/** A signal that aborts with its parent, or once a timeout has passed since the last restart. */
export class Deadline {
  readonly #controller = new AbortController();
  readonly signal: AbortSignal = this.#controller.signal;
  readonly #abortWithParent = () => this.#controller.abort(this.parent?.reason);
  #timer?: NodeJS.Timeout;

  constructor(
    private readonly timeoutMs: number,
    private readonly parent?: AbortSignal,
  ) {
    if (parent?.aborted) this.#abortWithParent();
    parent?.addEventListener("abort", this.#abortWithParent);
    this.restart();
  }

  restart(): void {
    this.pause();
    const expire = () => this.#controller.abort(new NoProgressError("no progress within the timeout"));
    if (!this.signal.aborted) this.#timer = setTimeout(expire, this.timeoutMs);
  }

  pause(): void {
    clearTimeout(this.#timer);
  }

  /** Releases the timer and the listener. */
  stop(): void {
    this.pause();
    this.parent?.removeEventListener("abort", this.#abortWithParent);
  }
}

/** Returns whether the whole duration passed before signal aborted. */
export function sleep(durationMs: number, signal?: AbortSignal): Promise<boolean> {
  return delay(Math.max(durationMs, 0), true, { signal }).catch(() => false);
}
