import { Field, Form } from "../shared/components";
import type { Credentials } from "./protocol";

export function SignInForm(props: {
  deviceId?: string;
  onSignIn(credentials: Credentials): Promise<void>;
}) {
  return (
    <Form
      layout="stack"
      onSubmit={({ getText }) =>
        props.onSignIn({ deviceId: getText("deviceId"), token: getText("token") })
      }
    >
      <Field label="Device id" name="deviceId" defaultValue={props.deviceId} required />
      <Field label="Device token" name="token" type="password" required />
      <button type="submit" class="primary">
        Sign in
      </button>
    </Form>
  );
}
