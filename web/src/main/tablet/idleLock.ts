const IDLE_TIMEOUT_MS = 10 * 60_000;
const CHECK_INTERVAL_MS = 5000;

/** Calls `onIdle` after 10 minutes without input, which may have passed while the device slept. */
export function watchIdleTime(onIdle: () => void): void {
  const readClocks = () => ({ wallMs: Date.now(), monotonicMs: performance.now() });
  let lastInput = readClocks();

  function checkIdleTime(): void {
    // The monotonic clock can stop during sleep, and the wall clock can be set back.
    const idleMs = Math.max(
      Math.abs(Date.now() - lastInput.wallMs),
      performance.now() - lastInput.monotonicMs,
    );
    if (idleMs >= IDLE_TIMEOUT_MS) {
      lastInput = readClocks();
      onIdle();
    }
  }

  function recordInput(): void {
    checkIdleTime();
    lastInput = readClocks();
  }

  for (const type of ["pointerdown", "keydown", "input", "wheel"]) {
    addEventListener(type, recordInput, { capture: true, passive: true });
  }
  document.addEventListener("visibilitychange", checkIdleTime);
  setInterval(checkIdleTime, CHECK_INTERVAL_MS);
}
