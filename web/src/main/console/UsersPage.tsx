import { useReducer } from "preact/hooks";
import { Field, Form, type FormValues, Panel } from "../shared/components";
import { formatLabel } from "../shared/format";
import { appendQuery } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { confirmKeptExpiry, ExpiryField, readExpiry, TokenControls, Validity } from "./credentials";
import { IdFilter } from "./IdFilter";
import { PagedQuery } from "./queries";
import { callApi, getSession, hasPermission, sendWrite } from "./session";
import { Table } from "./tables";

const ROLES = ["scheduler", "auditor", "steward", "admin"];

export function UsersPage({ prefix }: { prefix: string }) {
  const [changeCount, recordChange] = useReducer<number, void>((count) => count + 1, 0);

  async function registerUser(values: FormValues): Promise<void> {
    const [userId, role] = [values.getText("userId"), values.getText("role")];
    const { users } = await callApi<Schemas["UserPage"]>(
      appendQuery("/v1/users", { prefix: userId, limit: "1" }),
    );
    const existing = users.find((user) => user.userId === userId && !user.revoked);
    const subject =
      getSession()?.actor === `user:${userId}` ? "your own role" : `the role of ${userId}`;
    if (
      existing &&
      existing.role !== role &&
      !confirm(`Change ${subject} from ${existing.role} to ${role}? The current token ends.`)
    ) {
      return;
    }
    if (confirmKeptExpiry(values, existing)) {
      await sendWrite("/v1/users", { userId, role, expiresAt: readExpiry(values) });
      recordChange();
    }
  }

  return (
    <>
      <h1>Users</h1>
      <div class="panel">
        <IdFilter page="users" label="User id starts with" id={prefix} />
        <PagedQuery<Schemas["UserPage"]>
          key={changeCount}
          path={appendQuery("/v1/users", { prefix, limit: "25" })}
        >
          {(pages) => (
            <Table
              rows={pages.flatMap((page) => page.users)}
              columns={{
                User: (user) => (
                  <>
                    {user.userId} <Validity {...user} />
                  </>
                ),
                Role: ({ role }) => formatLabel(role),
                Token: ({ userId, revoked, expiresAt }) =>
                  !revoked && (
                    <TokenControls
                      key={userId}
                      kind="user"
                      id={userId}
                      expiresAt={expiresAt}
                      onRevoked={recordChange}
                    />
                  ),
              }}
            />
          )}
        </PagedQuery>
      </div>
      {hasPermission("manageAccess") && (
        <Panel title="Register a user or change a role">
          <Form onSubmit={registerUser}>
            <Field label="User" name="userId" required />
            <label>
              Role
              <select name="role">
                {ROLES.map((role) => (
                  <option key={role} value={role}>
                    {formatLabel(role)}
                  </option>
                ))}
              </select>
            </label>
            <ExpiryField />
            <button type="submit" class="primary">
              Register
            </button>
          </Form>
        </Panel>
      )}
    </>
  );
}
