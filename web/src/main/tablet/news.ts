import { encodePath } from "../shared/http";
import type { ActiveSession } from "./state";

const MAX_POLL_SECONDS = 50;
const REPLY_TIMEOUT_MS = 70_000;
/** Tablets that lose their connections together return over this period. It doubles with each failure. */
const FIRST_RECONNECT_DELAY_MS = 4000;
const MAX_RECONNECT_DELAY_MS = 30_000;

/** Keeps a long poll open that tells when a sync would bring a critical alert, a recall or a changed visit. */
export class NewsListener {
  #token: string | undefined;
  #downloadTime = "";
  #controller = new AbortController();

  /** Whether the last two polls have failed, so that a new alert would not be signalled. */
  isInterrupted = false;

  constructor(
    private readonly onNews: () => void,
    private readonly onInterruptionChange: () => void,
  ) {}

  #setInterrupted(isInterrupted: boolean): void {
    if (isInterrupted !== this.isInterrupted) {
      this.isInterrupted = isInterrupted;
      this.onInterruptionChange();
    }
  }

  /** Listens for news after the last download of `session`. Each download is signalled at most once. */
  setSession(session?: ActiveSession): void {
    const downloadTime = session?.download?.systemTime ?? "";
    const token = downloadTime && !session?.worksOffline ? session?.token : undefined;
    // Aborting a poll closes its connection, so it outlasts a newer download.
    const mustRestart =
      token !== this.#token ||
      (this.#controller.signal.aborted && downloadTime !== this.#downloadTime);
    this.#token = token;
    this.#downloadTime = downloadTime;
    if (mustRestart) {
      this.#controller.abort();
      const controller = new AbortController();
      this.#controller = controller;
      if (session && token) {
        // A browser has few connections per server, so only one tab polls.
        void navigator.locks.request("cireda-tablet-news", () =>
          this.#pollNews(session, controller),
        );
      }
    }
  }

  async #pollNews({ deviceId, token }: ActiveSession, controller: AbortController): Promise<void> {
    const { signal } = controller;
    let maxDelayMs = FIRST_RECONNECT_DELAY_MS;
    while (!signal.aborted) {
      const after = this.#downloadTime;
      const reply = await fetch(encodePath`/v1/devices/${deviceId}/news`, {
        method: "POST",
        headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
        body: JSON.stringify({
          after,
          // An early reply shows that the interruption has ended.
          waitSeconds: this.isInterrupted ? 1 : MAX_POLL_SECONDS - Math.floor(Math.random() * 10),
        }),
        signal: AbortSignal.any([signal, AbortSignal.timeout(REPLY_TIMEOUT_MS)]),
      })
        .then((response) => response.json())
        .catch(() => null);
      if (!signal.aborted) {
        this.#setInterrupted(
          typeof reply?.news !== "boolean" &&
            (this.isInterrupted || maxDelayMs > FIRST_RECONNECT_DELAY_MS),
        );
      }
      const hasNews = reply?.news === true || reply?.code === "unauthenticated";
      if (hasNews && after === this.#downloadTime) {
        controller.abort();
        return this.onNews();
      }
      if (typeof reply?.news === "boolean") {
        maxDelayMs = FIRST_RECONNECT_DELAY_MS;
      } else if (!signal.aborted) {
        const delayMs = Math.random() * maxDelayMs;
        maxDelayMs = Math.min(2 * maxDelayMs, MAX_RECONNECT_DELAY_MS);
        await new Promise((resolve) => {
          setTimeout(resolve, delayMs);
          signal.addEventListener("abort", resolve);
        });
      }
    }
  }
}
