import { useState } from "preact/hooks";
import { Badge, Field, Form, type FormValues } from "../shared/components";
import { ApiError, appendQuery } from "../shared/http";
import { sendWrite } from "./session";

/** Posts `{[field]: text}` to `path`. The row then stays in its list, so nothing shifts. */
export function ResolutionForm(props: {
  path: string;
  query?: Record<string, string>;
  field: string;
  label: string;
}) {
  const [isResolved, setResolved] = useState(false);

  async function resolveItem({ getText }: FormValues) {
    const path = props.query ? appendQuery(props.path, props.query) : props.path;
    await sendWrite(path, { [props.field]: getText(props.field) }).catch((error) => {
      throw error instanceof ApiError
        ? new Error(`Your ${props.field} was not saved: ${error.message}`)
        : error;
    });
    sessionStorage.removeItem(props.path);
    setResolved(true);
  }

  return isResolved ? (
    <span role="status">
      <Badge tone="success">Resolved</Badge>
    </span>
  ) : (
    <div
      class="resolution"
      onInput={({ target }) =>
        sessionStorage.setItem(props.path, (target as HTMLInputElement).value)
      }
    >
      <Form onSubmit={resolveItem}>
        <Field
          label={props.label}
          name={props.field}
          defaultValue={sessionStorage.getItem(props.path) ?? ""}
          required
        />
        <button type="submit">Resolve</button>
      </Form>
    </div>
  );
}
