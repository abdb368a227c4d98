import type { OutboxEntry } from "./outbox";

const MAX_ACTION_COUNT = 1000;

/** Holds 200 actions with short notes, and takes at most 12 s at 50 kbit/s. */
const INITIAL_BYTES = 96 * 1024;
const MAX_BYTES = 2 * 1024 * 1024;
const FAST_EXCHANGE_MS = 2000;

export interface Batch {
  entries: OutboxEntry[];
  byteCount: number;
}

/** Adapts the size of one sync's uploads, in bytes of JSON before compression, to the link. */
export class BatchLimit {
  #limitBytes = INITIAL_BYTES;
  #ceilingBytes = MAX_BYTES;

  /** Includes the first action whatever its size. */
  selectBatch(pending: OutboxEntry[]): Batch {
    const batch: Batch = { entries: [], byteCount: 0 };
    for (const entry of pending.slice(0, MAX_ACTION_COUNT)) {
      const actionBytes = new TextEncoder().encode(
        entry.sealedAction?.ciphertext ?? JSON.stringify(entry.action),
      ).length;
      const previous = batch.entries.at(-1);
      // A renumbering while locked leaves a gap behind the actions that still await their verdicts.
      const followsGap = previous && entry.action.sequence > previous.action.sequence + 1;
      if (followsGap || (previous && batch.byteCount + actionBytes > this.#limitBytes)) {
        break;
      }
      batch.entries.push(entry);
      batch.byteCount += actionBytes;
    }
    return batch;
  }

  recordSuccess({ byteCount }: Batch, durationMs: number): void {
    if (durationMs < FAST_EXCHANGE_MS) {
      this.#limitBytes = Math.min(Math.max(2 * byteCount, this.#limitBytes), this.#ceilingBytes);
    }
  }

  recordFailure({ byteCount }: Batch): void {
    this.#ceilingBytes = byteCount / 2;
    this.#limitBytes = byteCount / 4;
  }
}
