import type { ComponentChildren } from "preact";
import { Badge, Field, Form, type FormValues } from "../shared/components";
import { ApiError } from "../shared/http";
import { useDraft } from "./drafts";
import { hasPermission } from "./session";

interface Props {
  /** Identifies the item for as long as it is open. */
  draftName: string;
  label: string;
  /** The row stays in its list once it is resolved, so nothing shifts. */
  isResolved: boolean;
  onResolve(text: string, values: FormValues): Promise<void>;
  /** Further controls. */
  children?: ComponentChildren;
}

/** The focus was in the form that `element` replaces. */
function takeLostFocus(element: HTMLElement | null): void {
  if (!document.activeElement?.closest("form, a, button")) {
    element?.focus({ preventScroll: true });
  }
}

export function ResolutionForm({ draftName, label, isResolved, onResolve, children }: Props) {
  const [draft, saveDraft] = useDraft<string>(draftName);

  async function resolveItem(values: FormValues) {
    await onResolve(values.getText("text"), values).catch((error) => {
      throw error instanceof ApiError
        ? new Error(`Your resolution was not saved: ${error.message}`)
        : error;
    });
    saveDraft(null);
  }

  if (isResolved) {
    return (
      <span role="status" tabIndex={-1} ref={takeLostFocus}>
        <Badge tone="success">Resolved</Badge>
      </span>
    );
  }
  return hasPermission("correctData") ? (
    <div class="resolution">
      <Form onSubmit={resolveItem}>
        {children}
        <div onInput={({ target }) => saveDraft((target as HTMLInputElement).value)}>
          <Field label={label} name="text" defaultValue={draft ?? ""} required />
        </div>
        <button type="submit">Resolve</button>
      </Form>
    </div>
  ) : (
    <Badge>Open</Badge>
  );
}
