import type { Schemas } from "../shared/schemas";

const CLOCK_TOLERANCE_MS = 60_000;
/** Three missed syncs. */
const UNKNOWN_LAG_MS = 15 * 60_000;
/** An expired package is flagged but still useful, until nobody can be relying on it. */
const EXPIRED_RETENTION_MS = 7 * 86_400_000;
/** The error of a clock that has been set by hand, perhaps in another time zone. */
const CORRECTION_TOLERANCE_MS = 86_400_000;
const STORAGE_KEY = "cireda-tablet-age";

/** The cluster's time at the last download, and the device's clock just before that request. */
export interface ClockReference {
  systemTimeMs: number;
  deviceTimeMs: number;
}

export interface ClockReading {
  /** The highest age of the download that was ever read, so that a package never gets younger. */
  ageMs: number;
  systemTimeMs: number;
  /** As `systemTimeMs`, but without a jump that may only have corrected a slow clock. */
  certainTimeMs: number;
  wasSetBack: boolean;
}

/**
 * Estimates the cluster's time from the time elapsed, so that a constant clock error cancels. A
 * clock that was reset yields its last reading, and the result follows each of `unsentTimes`, so
 * that no action is dated before an earlier one.
 */
export function estimateSystemTime(
  reference: ClockReference,
  deviceTimeMs: number,
  reading: Pick<ClockReading, "systemTimeMs">,
  unsentTimes: string[],
): number {
  const elapsedMs = deviceTimeMs - reference.deviceTimeMs;
  return unsentTimes.reduce(
    (timeMs, unsentTime) => Math.max(timeMs, Date.parse(unsentTime) + 1),
    elapsedMs < 0 ? reading.systemTimeMs : reference.systemTimeMs + elapsedMs,
  );
}

export function readClock(
  reference: ClockReference,
  deviceTimeMs: number,
  storage: Pick<Storage, "getItem" | "setItem">,
): ClockReading {
  const elapsedMs = deviceTimeMs - reference.deviceTimeMs;
  const savedAgeMs = JSON.parse(storage.getItem(STORAGE_KEY) ?? "{}")[reference.systemTimeMs] ?? 0;
  const ageMs = Math.max(elapsedMs, savedAgeMs);
  storage.setItem(STORAGE_KEY, JSON.stringify({ [reference.systemTimeMs]: ageMs }));
  const systemTimeMs = reference.systemTimeMs + ageMs;
  const mayBeCorrected =
    reference.deviceTimeMs < reference.systemTimeMs &&
    deviceTimeMs + CORRECTION_TOLERANCE_MS >= reference.systemTimeMs;
  return {
    ageMs,
    systemTimeMs,
    certainTimeMs: mayBeCorrected ? Math.min(systemTimeMs, deviceTimeMs) : systemTimeMs,
    wasSetBack: elapsedMs < ageMs - CLOCK_TOLERANCE_MS,
  };
}

export function isExpired(
  payload: { expiresAt: string },
  clock: Pick<ClockReading, "systemTimeMs">,
): boolean {
  return clock.systemTimeMs >= Date.parse(payload.expiresAt);
}

export function isPastRetention(payload: { expiresAt: string }, clock: ClockReading): boolean {
  return clock.certainTimeMs >= Date.parse(payload.expiresAt) + EXPIRED_RETENTION_MS;
}

/** Returns why `item` has become stale since its download, or null if it has not. */
export function explainAging(
  item: Pick<Schemas["Staleness"], "stale" | "staleAt"> & { reassessAt?: string },
  payload: { expiresAt: string; systemTime?: string },
  clock: Omit<ClockReading, "certainTimeMs">,
): string | null {
  if (isExpired(payload, clock)) {
    return "This package has expired.";
  }
  if (clock.wasSetBack) {
    return "This tablet's clock was set back, so the age of this package is unknown.";
  }
  if (Date.parse(payload.systemTime ?? "") < clock.systemTimeMs - clock.ageMs) {
    return "This package has changed, and the new one has not arrived yet.";
  }
  if (item.reassessAt && clock.systemTimeMs >= Date.parse(item.reassessAt)) {
    return "The advice may have changed since the download, for example because an order has started.";
  }
  const staleAtMs = Date.parse(item.staleAt);
  if (item.stale && staleAtMs <= clock.systemTimeMs - clock.ageMs) {
    // staleAt is that of a feed that was behind at the download, and says nothing of the others.
    return clock.ageMs > UNKNOWN_LAG_MS
      ? "Every other feed may also have fallen behind since the download."
      : null;
  }
  if (clock.systemTimeMs > staleAtMs) {
    return "This package's data is older than its feeds allow; newer results may exist.";
  }
  return null;
}
