import { useEffect, useState } from "preact/hooks";
import { Field, Form } from "../shared/components";
import { formatRoute, navigateTo } from "./routes";
import { formatFactsPath, loadFacts } from "./Timeline";
import { parseTypedTime } from "./times";

interface Props {
  memberId: string;
  /** An RFC 3339 time, or "" for now. */
  asOf: string;
  /** An RFC 3339 time, or "" for any. */
  validAt: string;
}

export function TimeControls({ memberId, asOf, validAt }: Props) {
  const [arrivals, setArrivals] = useState<string[]>([]);
  useEffect(() => {
    // The timeline reports a failure of this read; here it only leaves the slider out.
    loadFacts(formatFactsPath(memberId, { history: "true" })).then(
      (facts) => setArrivals([...new Set(facts.map((fact) => fact.systemTime))].reverse()),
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
        onSubmit={({ getText }) =>
          navigateTo("members", memberId, {
            asOf: parseTypedTime(getText("asOf")),
            validAt: parseTypedTime(getText("validAt")),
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
