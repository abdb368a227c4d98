import { ApiError, isFinalRefusal, retryRequest, sendRequest } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { endLinkedToken } from "../shared/signInLinks";

/** Session storage confines the token to one tab and drops it when the tab closes. */
const SESSION_KEY = "cireda-console-session";

/** The event that asks for the sign-in form. */
export const SESSION_ENDED_EVENT = "sessionended";

const ROLES_BY_PERMISSION = {
  readAudit: ["admin", "auditor"],
  correctData: ["admin", "steward"],
  changeRules: ["admin"],
};

export function getSession(): (Schemas["Session"] & { token: string }) | null {
  return JSON.parse(sessionStorage.getItem(SESSION_KEY) ?? "null");
}

/** Rejects unless `token` is a user's. Ends the link of the session that it replaces. */
export async function startSession(token: string): Promise<void> {
  const session = await retryRequest(() => sendRequest<Schemas["Session"]>("/v1/session", token));
  const previous = getSession();
  if (previous && previous.token !== token) {
    await endLinkedToken(previous.token);
  }
  sessionStorage.setItem(SESSION_KEY, JSON.stringify({ ...session, token }));
}

export function endSession(): void {
  sessionStorage.removeItem(SESSION_KEY);
  dispatchEvent(new Event(SESSION_ENDED_EVENT));
}

export function hasPermission(permission: keyof typeof ROLES_BY_PERMISSION): boolean {
  return ROLES_BY_PERMISSION[permission].includes(getSession()?.role ?? "");
}

function sendAsUser<Reply>(path: string, body?: object | string, idempotencyKey?: string) {
  const token = getSession()?.token ?? null;
  return sendRequest<Reply>(path, token, body, idempotencyKey).catch((error) => {
    if (error instanceof ApiError && error.status === 401 && token === getSession()?.token) {
      endSession();
    }
    throw error;
  });
}

/** Sends a read. It is repeated, because behind a load balancer another node may answer. */
export function callApi<Reply>(path: string, body?: object | string): Promise<Reply> {
  return retryRequest(() => sendAsUser<Reply>(path, body));
}

/** A write that may or may not have been applied. */
export class UnknownOutcomeError extends Error {
  constructor(cause: unknown) {
    super("Outcome unknown: the request may have been applied. It is safe to repeat.", { cause });
  }
}

/** Each write that has had no final reply, by its path and body. */
const pendingWrites = new Map<string, { idempotencyKey: string; mayBeApplied: boolean }>();

/** Posts an idempotent write. Any failure but `UnknownOutcomeError` applied nothing. */
export async function sendWrite(path: string, body: object | string): Promise<void> {
  const content = JSON.stringify([path, body]);
  const write = pendingWrites.get(content) ?? {
    idempotencyKey: crypto.randomUUID(),
    mayBeApplied: false,
  };
  pendingWrites.set(content, write);
  try {
    await sendAsUser(path, body, write.idempotencyKey);
    pendingWrites.delete(content);
  } catch (error) {
    if (isFinalRefusal(error)) {
      pendingWrites.delete(content);
      throw error;
    }
    // A busy node's refusal of a repeat says nothing about the earlier attempts.
    write.mayBeApplied ||= !(
      error instanceof ApiError &&
      (error.status < 500 || error.status === 503)
    );
    throw write.mayBeApplied ? new UnknownOutcomeError(error) : error;
  }
}
