import { useState } from "preact/hooks";
import { getSession } from "./session";

/** A draft outlasts a refused token, so its key names its author. */
function getKeyPrefix(): string {
  return `cireda-console-draft:${JSON.stringify(getSession()?.actor)}:`;
}

/** Keeps a value in session storage, so that it survives navigation and reloads. Null deletes it. */
export function useDraft<Draft>(name: string) {
  const [key] = useState(getKeyPrefix() + name);
  const [draft, setDraft] = useState<Draft | null>(() =>
    JSON.parse(sessionStorage.getItem(key) ?? "null"),
  );
  function saveDraft(next: Draft | null) {
    setDraft(next);
    sessionStorage.setItem(key, JSON.stringify(next));
  }
  return [draft, saveDraft] as const;
}

/** Deletes the drafts of the signed-in user. */
export function deleteDrafts(): void {
  for (const key of Object.keys(sessionStorage)) {
    if (key.startsWith(getKeyPrefix())) {
      sessionStorage.removeItem(key);
    }
  }
}
