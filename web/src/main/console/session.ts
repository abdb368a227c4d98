import { ApiError, sendRequest } from "../shared/http";

/** Session storage confines the token to one tab and drops it when the tab closes. */
const TOKEN_KEY = "cireda-console-token";

export function getToken(): string | null {
  return sessionStorage.getItem(TOKEN_KEY);
}

export function saveToken(token: string): void {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** Deletes the token and any draft. */
export function clearSession(): void {
  sessionStorage.clear();
}

/** The event that asks for the sign-in form. */
export const TOKEN_REFUSED_EVENT = "tokenrefused";

export function callApi<Reply>(
  path: string,
  body?: object | string,
  idempotencyKey?: string,
): Promise<Reply> {
  const token = getToken();
  return sendRequest<Reply>(path, token, body, idempotencyKey).catch((error) => {
    if (error instanceof ApiError && error.status === 401 && token === getToken()) {
      sessionStorage.removeItem(TOKEN_KEY);
      dispatchEvent(new Event(TOKEN_REFUSED_EVENT));
    }
    throw error;
  });
}

/** A write that may or may not have been applied. */
export class UnknownOutcomeError extends Error {
  constructor(cause: unknown) {
    super("Outcome unknown: the request may have been applied. It is safe to repeat.", { cause });
  }
}

/** The `Idempotency-Key` of each write that has had no final reply, by its path and body. */
const pendingKeys = new Map<string, string>();

/** Posts an idempotent write. Any failure but `UnknownOutcomeError` applied nothing. */
export async function sendWrite(path: string, body: object | string): Promise<void> {
  const content = JSON.stringify([path, body]);
  const idempotencyKey = pendingKeys.get(content) ?? crypto.randomUUID();
  pendingKeys.set(content, idempotencyKey);
  try {
    await callApi(path, body, idempotencyKey);
    pendingKeys.delete(content);
  } catch (error) {
    if (error instanceof ApiError && error.status < 500 && ![408, 429].includes(error.status)) {
      pendingKeys.delete(content);
    }
    const isRefusal = error instanceof ApiError && (error.status < 500 || error.status === 503);
    throw isRefusal ? error : new UnknownOutcomeError(error);
  }
}
