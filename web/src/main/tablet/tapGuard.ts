/** Longer than the time from aiming at a button to tapping it. */
const GUARD_DURATION_MS = 1000;
/** Less than half the height of a button, so a smaller move leaves a tap on the same one. */
const MAX_UNGUARDED_MOVE_PX = 20;

/** Returns an offset that scrolling does not change. */
function measureOffset(element: HTMLElement): number {
  const parent = element.offsetParent;
  return element.offsetTop + (parent instanceof HTMLElement ? measureOffset(parent) : 0);
}

/**
 * Makes a button ignore taps for a moment after a change of the content, such as a drug that a sync
 * has added, has moved it, or after it has appeared in the tray. The tap was aimed at another one.
 */
export function guardMovedButtons(): void {
  const offsets = new WeakMap<HTMLElement, number>();
  new MutationObserver(() => {
    for (const button of Array.from(document.querySelectorAll("button"))) {
      const previous = offsets.get(button);
      const offset = measureOffset(button);
      offsets.set(button, offset);
      const hasMoved =
        previous === undefined
          ? button.closest(".notice-tray")
          : Math.abs(offset - previous) > MAX_UNGUARDED_MOVE_PX;
      if (hasMoved && !button.matches(":active, .app-bar *")) {
        button.animate({ pointerEvents: ["none", "none"] }, GUARD_DURATION_MS);
      }
    }
  }).observe(document.body, { childList: true, characterData: true, subtree: true });
}
