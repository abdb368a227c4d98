import { Field, Form } from "../shared/components";
import { navigateTo } from "./routes";

/** Narrows `page` by the id in its route. */
export function IdFilter({ page, label, id }: { page: string; label: string; id: string }) {
  return (
    <Form onSubmit={({ getText }) => navigateTo(page, getText("id"))}>
      <Field label={label} name="id" defaultValue={id} placeholder="All" />
      <button type="submit">Filter</button>
    </Form>
  );
}
