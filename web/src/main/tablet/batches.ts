import type { Schemas } from "../shared/schemas";

const MAX_ACTION_COUNT = 1000;

/** Holds 200 actions with short notes, and takes at most 12 s at 50 kbit/s. */
const INITIAL_BYTES = 96 * 1024;
const MAX_BYTES = 2 * 1024 * 1024;
const FAST_EXCHANGE_MS = 2000;

export interface Batch {
  actions: Schemas["Action"][];
  byteCount: number;
}

/** Adapts the size of one sync's uploads, in bytes of JSON before compression, to the link. */
export class BatchLimit {
  #limitBytes = INITIAL_BYTES;
  #ceilingBytes = MAX_BYTES;

  /** Includes the first action whatever its size. */
  selectBatch(pending: Schemas["Action"][]): Batch {
    const batch: Batch = { actions: [], byteCount: 0 };
    for (const action of pending.slice(0, MAX_ACTION_COUNT)) {
      const actionBytes = new TextEncoder().encode(JSON.stringify(action)).length;
      if (batch.actions.length > 0 && batch.byteCount + actionBytes > this.#limitBytes) {
        break;
      }
      batch.actions.push(action);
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
