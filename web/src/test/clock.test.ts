import assert from "node:assert/strict";
import { test } from "node:test";
import { estimateSystemTime, isPastRetention, readClock } from "../main/tablet/clock";
import { expectKnownIssue } from "./knownIssue";

const DAY_MS = 86_400_000;

test("the correction of a slow clock erases no package, but elapsed time does", () => {
  const systemTimeMs = Date.parse("2027-01-06T00:00:00Z");
  const payload = { expiresAt: new Date(systemTimeMs + 4 * DAY_MS).toISOString() };
  const isErased = (lagDays: number, advanceDays: number) => {
    const deviceTimeMs = systemTimeMs - lagDays * DAY_MS;
    const clock = readClock({ systemTimeMs, deviceTimeMs }, deviceTimeMs + advanceDays * DAY_MS, {
      getItem: () => null,
      setItem: () => {},
    });
    return isPastRetention(payload, clock);
  };
  assert.deepEqual([isErased(12, 12), isErased(0, 12), isErased(400, 12)], [false, true, true]);
});

test("a clock that is set back dates no action before an unsent one", () => {
  const systemTimeMs = Date.parse("2027-01-06T00:00:00Z");
  const estimateOffsetMs = (elapsedDays: number) =>
    estimateSystemTime(
      { systemTimeMs, deviceTimeMs: systemTimeMs },
      systemTimeMs + elapsedDays * DAY_MS,
      { systemTimeMs: systemTimeMs + 2 * DAY_MS },
      [new Date(systemTimeMs + DAY_MS).toISOString()],
    ) - systemTimeMs;
  assert.deepEqual([-365, 0.5, 3].map(estimateOffsetMs), [2 * DAY_MS, DAY_MS + 1, 3 * DAY_MS]);
});

test(
  "an offline correction of a fast clock dates the next action correctly",
  expectKnownIssue("NW8", "the action's time", () => {
    const systemTimeMs = Date.parse("2027-01-06T00:00:00Z");
    const fastTimeMs = systemTimeMs + 5 * DAY_MS;
    const estimateMs = estimateSystemTime(
      { systemTimeMs, deviceTimeMs: systemTimeMs },
      systemTimeMs + DAY_MS,
      { systemTimeMs: fastTimeMs },
      [new Date(fastTimeMs).toISOString()],
    );
    assert.equal(estimateMs, systemTimeMs + DAY_MS, "the action's time");
  }),
);
