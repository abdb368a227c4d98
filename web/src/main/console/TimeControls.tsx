import { useEffect, useState } from "preact/hooks";
import { Field, Form } from "../shared/components";
import type { Schemas } from "../shared/schemas";
import { formatEditsPath, loadEdits } from "./edits";
import { formatRoute, navigateTo } from "./routes";
import { callApi } from "./session";
import { loadFacts } from "./Timeline";
import { parseTypedTime } from "./times";

interface Props {
  memberId: string;
  /** An RFC 3339 time, or "" for now. */
  asOf: string;
  /** An RFC 3339 time, or "" for any. */
  validAt: string;
}

/** Today's date means now, because the end of the day is not yet a system time. */
async function parseAsOf(text: string): Promise<string> {
  const end = parseTypedTime(text, "end");
  const nowMs = Date.parse((await callApi<Schemas["SourceList"]>("/v1/sources")).asOf);
  const isToday =
    !text.includes(":") &&
    Date.parse(parseTypedTime(text, "start")) <= nowMs &&
    nowMs < Date.parse(end);
  return isToday ? "" : end;
}

export function TimeControls({ memberId, asOf, validAt }: Props) {
  const [arrivals, setArrivals] = useState<string[]>([]);
  useEffect(() => {
    // The timeline reports a failure of this read; here it only leaves the slider out.
    loadEdits(formatEditsPath(memberId))
      .then((edits) => loadFacts(memberId, { history: "true" }, edits))
      .then(
        (facts) => setArrivals([...new Set(facts.map((fact) => fact.joinedAt))].reverse()),
        () => setArrivals([]),
      );
  }, [memberId]);
  const position = asOf
    ? arrivals.findLastIndex((time) => Date.parse(time) <= Date.parse(asOf))
    : arrivals.length;

  return (
    <div class="panel time-controls">
      <Form
        key={`${asOf} ${validAt}`}
        onSubmit={async ({ getText }) =>
          navigateTo("members", memberId, {
            asOf: await parseAsOf(getText("asOf")),
            validAt: parseTypedTime(getText("validAt"), "end"),
          })
        }
      >
        <Field
          label="Known as of (system time)"
          name="asOf"
          defaultValue={asOf}
          placeholder="Now"
        />
        <Field
          label="True at (valid time)"
          name="validAt"
          defaultValue={validAt}
          placeholder="Any, or 2027-01-05 09:00"
        />
        <button type="submit">Apply</button>
        {(asOf || validAt) && <a href={formatRoute("members", memberId)}>Back to now</a>}
      </Form>
      {arrivals.length > 0 && (
        <label>
          Step through arrivals
          <input
            type="range"
            max={arrivals.length}
            value={position}
            aria-valuetext={asOf || "Now"}
            onChange={({ currentTarget }) =>
              navigateTo("members", memberId, {
                asOf: arrivals[currentTarget.valueAsNumber] ?? "",
                validAt,
              })
            }
          />
        </label>
      )}
    </div>
  );
}
