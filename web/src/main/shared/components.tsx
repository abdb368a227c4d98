import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import {
  DISMISSAL_REASONS,
  explainVerdict,
  formatFactName,
  formatFactValue,
  formatLabel,
  formatTime,
} from "./format";
import type { Schemas } from "./schemas";

type Tone = "neutral" | "success" | "info" | "warning" | "critical";

const SECURITY_LABELS = new Map([
  ["R", "restricted"],
  ["V", "very restricted"],
  ["42CFRPart2", "42 CFR Part 2"],
]);

interface Parent {
  children: ComponentChildren;
}

export function Badge({ tone = "neutral", children }: Parent & { tone?: Tone }) {
  return <span class={`badge ${tone}`}>{children}</span>;
}

/** Shows that a source has marked `fact` as confidential. */
export function ConfidentialityBadge({ fact }: { fact: Pick<Schemas["Fact"], "securityLabels"> }) {
  const labels = fact.securityLabels?.map((code) => SECURITY_LABELS.get(code) ?? code) ?? [];
  return labels.length === 0 ? null : (
    <Badge tone="critical">Confidential: {labels.join(", ")}</Badge>
  );
}

export function FactText({ fact }: { fact: Schemas["Fact"] }) {
  return (
    <>
      {formatFactName(fact)} <strong>{formatFactValue(fact)}</strong>
      {!!fact.securityLabels?.length && " "}
      <ConfidentialityBadge fact={fact} />
    </>
  );
}

export function Notice({ tone, children }: Parent & { tone: Tone }) {
  return (
    <div class={`notice ${tone}`} role={tone === "critical" ? "alert" : "status"}>
      {children}
    </div>
  );
}

export function Panel({ title, children }: Parent & { title: string }) {
  return (
    <section class="panel" aria-label={title}>
      <h2>{title}</h2>
      {children}
    </section>
  );
}

export function Time({ value }: { value: string }) {
  return (
    <time dateTime={value} title={value}>
      {formatTime(value)}
    </time>
  );
}

const OUTCOME_TONES = { applied: "success", conflict: "warning", rejected: "critical" } as const;

export function VerdictText({ verdict }: { verdict: Schemas["Verdict"] }) {
  return (
    <span>
      <Badge tone={OUTCOME_TONES[verdict.outcome]}>{formatLabel(verdict.outcome)}</Badge>{" "}
      {explainVerdict(verdict)}
    </span>
  );
}

export function ActionNotes({ action }: { action: Schemas["Action"] }) {
  return (
    <>
      {action.overrideReason && (
        <p class="note">
          Reason: {DISMISSAL_REASONS.get(action.overrideReason) ?? action.overrideReason}
        </p>
      )}
      {action.note && <p class="note">Note: {action.note}</p>}
    </>
  );
}

interface FieldProps {
  label: string;
  name: string;
  type?: "text" | "password" | "date" | "datetime-local";
  defaultValue?: string;
  placeholder?: string;
  required?: boolean;
}

/** A note of this many UTF-16 units stays below the server's limit of 16 KiB. */
const MAX_FIELD_LENGTH = 4000;

export function Field({ label, type = "text", ...attributes }: FieldProps) {
  return (
    <label>
      {label}
      <input
        type={type as "text"}
        autocomplete="off"
        maxLength={MAX_FIELD_LENGTH}
        {...attributes}
      />
    </label>
  );
}

export function Choice(props: {
  name: string;
  value: string;
  options: string[];
  labels?: Record<string, string>;
}) {
  return (
    <label>
      {formatLabel(props.name)}
      <select name={props.name}>
        {props.options.map((option) => (
          <option key={option} value={option} selected={option === props.value}>
            {props.labels?.[option] ?? formatLabel(option)}
          </option>
        ))}
      </select>
    </label>
  );
}

export interface FormValues {
  /** Returns the trimmed value, or "" if the form has none. */
  getText(name: string): string;
  getAll(name: string): string[];
}

interface FormProps extends Parent {
  onSubmit(values: FormValues): unknown;
  onInput?(): void;
  layout?: "row" | "stack";
}

/**
 * Disables its controls while `onSubmit` runs, and shows its failure without losing the input. The
 * failure stays until the next input, or until it is tapped.
 */
export function Form({ onSubmit, onInput, layout = "row", children }: FormProps) {
  const [isBusy, setBusy] = useState(false);
  const [error, setError] = useState<Error | null>(null);

  async function submitForm(event: SubmitEvent) {
    event.preventDefault();
    const data = new FormData(event.target as HTMLFormElement, event.submitter);
    setBusy(true);
    setError(null);
    try {
      await onSubmit({
        getText: (name) => String(data.get(name) ?? "").trim(),
        getAll: (name) => data.getAll(name).map(String),
      });
    } catch (failure) {
      setError(failure as Error);
    }
    setBusy(false);
  }

  return (
    <form
      onSubmit={submitForm}
      onInput={() => {
        setError(null);
        onInput?.();
      }}
    >
      <fieldset class={layout} disabled={isBusy}>
        {children}
      </fieldset>
      {error && (
        // biome-ignore lint/a11y: any input in the form also removes it.
        <div class="form-error" onClick={() => setError(null)}>
          <Notice tone="critical">{error.message}</Notice>
        </div>
      )}
    </form>
  );
}
