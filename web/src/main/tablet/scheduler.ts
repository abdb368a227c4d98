import { ApiError } from "../shared/http";

const REFRESH_INTERVAL_MS = 300_000;
const MIN_BACKOFF_MS = 1000;
const MAX_BACKOFF_MS = 120_000;
const MAX_TURN_JITTER_MS = 1000;

export interface SyncStatus {
  isRunning: boolean;
  failure: Error | null;
}

/** Runs one sync at a time: on request, periodically, and with back-off after a failure. */
export class SyncScheduler {
  #timer: ReturnType<typeof setTimeout> | undefined;
  #failureCount = 0;
  #retryAfterEndMs = 0;
  #isRunning = false;
  #isRequested = false;

  constructor(
    private readonly sync: () => Promise<void>,
    private readonly reportStatus: (status: SyncStatus) => void,
  ) {}

  /** Syncs as soon as the running sync and the server's Retry-After allow. */
  requestSync(): void {
    this.#isRequested = true;
    if (!this.#isRunning) {
      this.#scheduleSync(this.#retryAfterEndMs - performance.now());
    }
  }

  #scheduleSync(delayMs: number): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => void this.#runSync(), Math.max(0, delayMs));
  }

  async #runSync(): Promise<void> {
    this.#isRunning = true;
    this.#isRequested = false;
    this.reportStatus({ isRunning: true, failure: null });
    const failure = await this.sync().then(
      () => null,
      (error: Error) => error,
    );
    this.#isRunning = false;
    this.reportStatus({ isRunning: false, failure });
    if (!failure) {
      this.#failureCount = 0;
      this.#scheduleSync(this.#isRequested ? 0 : REFRESH_INTERVAL_MS);
      return;
    }
    const retryAfterMs = failure instanceof ApiError ? failure.retryAfterMs : 0;
    const backoffMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** this.#failureCount++);
    this.#retryAfterEndMs = performance.now() + retryAfterMs;
    // Jitter spreads out the tablets that failed together. After a 429, Retry-After is this tablet's
    // admission turn, which a longer delay would miss.
    const hasTurn = failure instanceof ApiError && failure.status === 429 && retryAfterMs > 0;
    this.#scheduleSync(
      hasTurn
        ? retryAfterMs + Math.random() * Math.min(retryAfterMs / 2, MAX_TURN_JITTER_MS)
        : Math.max(backoffMs, retryAfterMs) * (1 + Math.random() / 2),
    );
  }
}
