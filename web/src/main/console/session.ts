import { base64 } from "@scure/base";
import { ApiError, isFinalRefusal, retryRequest, sendRequest } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { generateKey, sealValue, unsealValue } from "../shared/sealing";
import { endLinkedToken } from "../shared/signInLinks";

/** Session storage confines the token to one tab and drops it when the tab closes. */
const SESSION_KEY = "cireda-console-sealed-session";

/** The browser's files keep deleted session storage, so a cookie that ends with it has its key. */
const KEY_COOKIE = "cireda-console-key";
const KEY_COOKIE_ATTRIBUTES = "Path=/console; Secure; SameSite=Strict";

type StoredSession = Schemas["Session"] & {
  token: string;
  /** Present after single sign-on. */
  provider?: { refreshToken?: string; refreshAtMs: number };
};

/** The event that asks for the sign-in form. Its `detail` is true unless the user signed out. */
export const SESSION_ENDED_EVENT = "sessionended";

const ROLES_BY_PERMISSION = {
  readAudit: ["admin", "auditor"],
  correctData: ["admin", "steward"],
  readCharts: ["admin", "auditor", "steward"],
  manageAccess: ["admin"],
  scheduleVisits: ["admin", "scheduler"],
  changeRules: ["admin"],
};

type IssuedToken = Omit<Schemas["ProviderSession"], "id">;

function findKey(): string | undefined {
  return new RegExp(`${KEY_COOKIE}=([^;]+)`).exec(document.cookie)?.[1];
}

export function getSession(): StoredSession | undefined {
  return unsealValue<StoredSession>(
    base64.decode(sessionStorage.getItem(SESSION_KEY) ?? ""),
    findKey(),
    SESSION_KEY,
  );
}

function saveSession(
  { actor, role }: Schemas["Session"],
  { token, refreshToken, expiresInSeconds }: IssuedToken,
): void {
  const key = findKey() ?? generateKey();
  setKeyCookie(key);
  const provider =
    expiresInSeconds === undefined
      ? undefined
      : { refreshToken, refreshAtMs: Date.now() + (expiresInSeconds * 1000) / 2 };
  sessionStorage.setItem(
    SESSION_KEY,
    base64.encode(sealValue<StoredSession>({ actor, role, token, provider }, key, SESSION_KEY)),
  );
}

function setKeyCookie(value: string): void {
  // biome-ignore lint/suspicious/noDocumentCookie: the Cookie Store API is asynchronous.
  document.cookie = `${KEY_COOKIE}=${value}; ${KEY_COOKIE_ATTRIBUTES}`;
}

/** Replaces a token of single sign-on after half of its lifetime. The provider may refuse that. */
export async function refreshSession(): Promise<void> {
  const session = getSession();
  const { refreshToken, refreshAtMs = 0 } = session?.provider ?? {};
  if (!session || !refreshToken || Date.now() < refreshAtMs) {
    return;
  }
  const isCurrent = () => getSession()?.token === session.token;
  try {
    const issued = await sendRequest<IssuedToken>("/v1/oidc/refreshes", null, {
      token: session.token,
      refreshToken,
    });
    if (isCurrent()) {
      saveSession(session, { refreshToken, ...issued });
    }
  } catch (error) {
    if (isFinalRefusal(error) && isCurrent()) {
      endSession();
    }
  }
}

/** Ends the sessions of all tabs, by deleting their key. */
export function endAllSessions(): void {
  setKeyCookie("; Max-Age=0");
  endSession(false);
}

/** Rejects unless the token is a user's. Ends the link of the session that it replaces. */
export async function startSession(issued: IssuedToken): Promise<void> {
  const { token } = issued;
  const session = await retryRequest(() => sendRequest<Schemas["Session"]>("/v1/session", token));
  const previous = getSession();
  if (previous && previous.token !== token) {
    await endLinkedToken(previous.token);
  }
  saveSession(session, issued);
}

function endSession(isRefused = true): void {
  sessionStorage.removeItem(SESSION_KEY);
  dispatchEvent(new CustomEvent(SESSION_ENDED_EVENT, { detail: isRefused }));
}

export function hasPermission(permission: keyof typeof ROLES_BY_PERMISSION): boolean {
  return ROLES_BY_PERMISSION[permission].includes(getSession()?.role ?? "");
}

export function sendAsUser<Reply>(path: string, body?: object | string, idempotencyKey?: string) {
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

/** The idempotency key of each write that has had no final reply, by its path and body. */
const pendingWrites = new Map<string, string>();

/** The paths and bodies of the writes that have not succeeded since an attempt with an unknown outcome. */
const uncertainWrites = new Set<string>();

/** Call once the user has moved on. An equal write is then a new one, which no node may take for a repeat. */
export function clearPendingWrites(): void {
  pendingWrites.clear();
}

/** Posts an idempotent write. Any failure but `UnknownOutcomeError` applied nothing. */
export async function sendWrite<Reply = void>(path: string, body: object | string): Promise<Reply> {
  const content = JSON.stringify([path, body]);
  const idempotencyKey = pendingWrites.get(content) ?? crypto.randomUUID();
  pendingWrites.set(content, idempotencyKey);
  try {
    const reply = await sendAsUser<Reply>(path, body, idempotencyKey);
    clearPendingWrites();
    uncertainWrites.delete(content);
    return reply;
  } catch (error) {
    if (error instanceof ApiError && isFinalRefusal(error)) {
      pendingWrites.delete(content);
      if (uncertainWrites.has(content)) {
        error.message += " (An earlier attempt got no reply, and may have been applied.)";
      }
      throw error;
    }
    if (!(error instanceof ApiError && (error.status < 500 || error.status === 503))) {
      uncertainWrites.add(content);
    }
    // A busy node's refusal of a repeat says nothing about the earlier attempts.
    throw uncertainWrites.has(content) ? new UnknownOutcomeError(error) : error;
  }
}
