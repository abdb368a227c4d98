import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import type { BrowserContext, Page } from "playwright-core";
import { derivePassphraseKey } from "../main/shared/sealing";
import type { ActiveState, TabletState } from "../main/tablet/state";
import { lockState, unlockState } from "../main/tablet/transitions";

export const PASSPHRASE = "four unrelated test words";
const STATE_TIMEOUT_MS = 90_000;

/** Submits `PASSPHRASE` whenever a tab of `context` asks for one, until `stopUnlocking`. */
export async function unlockAutomatically(context: BrowserContext): Promise<void> {
  await context.addInitScript((passphrase) => {
    const submitted = new WeakSet<HTMLFormElement>();
    new MutationObserver(() => {
      const form = document.querySelector<HTMLInputElement>("input[name=passphrase]")?.form;
      if (form && !submitted.has(form) && !localStorage.getItem("test-unlocks-manually")) {
        submitted.add(form);
        for (const input of Array.from(form.querySelectorAll("input"))) {
          input.value = passphrase;
        }
        form.requestSubmit();
      }
    }).observe(document, { childList: true, subtree: true });
  }, PASSPHRASE);
}

export function stopUnlocking(tablet: Page): Promise<void> {
  return tablet.evaluate(() => localStorage.setItem("test-unlocks-manually", "true"));
}

/** Returns the database's record, after replacing it with `replacement` if that is given. */
function exchangeRecord(tablet: Page, replacement?: TabletState): Promise<TabletState | undefined> {
  return tablet.evaluate(
    async (record) => {
      const awaitResult = <T>(request: IDBRequest<T>) =>
        new Promise<T>((resolve) =>
          request.addEventListener("success", () => resolve(request.result)),
        );
      const database = await awaitResult(indexedDB.open("cireda-tablet"));
      // Playwright transfers a Map only as its entries.
      if (record) {
        database
          .transaction("state", "readwrite")
          .objectStore("state")
          .put({ ...record, plainData: new Map(record.plainData) }, "tablet");
      }
      const stored = await awaitResult(
        database.transaction("state").objectStore("state").get("tablet"),
      );
      database.close();
      return stored && { ...stored, plainData: [...stored.plainData] };
    },
    replacement as Pick<TabletState, "plainData"> | undefined,
  );
}

/** Returns the stored state, with everything decrypted that its current clinician can read. */
export async function readState(tablet: Page) {
  const stored = await exchangeRecord(tablet);
  return stored?.session.status === "locked"
    ? unlockState(stored, await derivePassphraseKey(PASSPHRASE, stored.passphraseSalt))
    : stored;
}

/** Polls the database's record, as it is stored, until it passes `isExpected`. */
export async function waitForState(
  tablet: Page,
  isExpected: (state: TabletState) => boolean,
): Promise<void> {
  for (const deadlineMs = Date.now() + STATE_TIMEOUT_MS; ; await setTimeout(100)) {
    const state = await exchangeRecord(tablet);
    if (state && isExpected(state)) {
      return;
    }
    assert(Date.now() < deadlineMs, `the stored state did not pass ${isExpected}`);
  }
}

export async function editState(tablet: Page, edit: (state: ActiveState) => void): Promise<void> {
  const state = (await readState(tablet)) as ActiveState;
  edit(state);
  await exchangeRecord(tablet, lockState(state));
}
