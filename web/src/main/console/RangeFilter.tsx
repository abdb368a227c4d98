import type { ComponentChildren } from "preact";
import { Field, Form, type FormValues } from "../shared/components";
import { formatTime } from "../shared/format";
import { parseTypedTime } from "./times";

interface Props {
  /** RFC 3339 times, or "" for no bound. */
  since?: string;
  until?: string;
  onFilter(range: { since: string; until: string }, values: FormValues): void;
  /** Further fields. */
  children: ComponentChildren;
}

/** Narrows a list to a range of system times. */
export function RangeFilter({ since = "", until = "", onFilter, children }: Props) {
  return (
    <Form
      onSubmit={(values) =>
        onFilter(
          {
            since: parseTypedTime(values.getText("since"), "start"),
            until: parseTypedTime(values.getText("until"), "end"),
          },
          values,
        )
      }
    >
      {children}
      <Field
        label="From"
        name="since"
        defaultValue={formatTime(since)}
        placeholder="YYYY-MM-DD [hh:mm]"
      />
      <Field
        label="Through"
        name="until"
        defaultValue={formatTime(until)}
        placeholder="YYYY-MM-DD [hh:mm]"
      />
      <button type="submit">Filter</button>
    </Form>
  );
}
