import { ApiError, retryRequest, sendRequest } from "./http";
import type { Schemas } from "./schemas";

/**
 * Local storage has an item, under this prefix and a digest, for each token that was in a link and
 * so is in the browser's history. Its value is `IN_USE`, `SIGNED_OUT`, or the token itself while
 * its revocation is unconfirmed.
 */
const KEY_PREFIX = "cireda-linked-token:";
/** The tablet's current token, if it was in a link. The browser's history has it too. */
const TABLET_TOKEN_KEY = "cireda-tablet-linked-token";
const IN_USE = "inUse";
const SIGNED_OUT = "signedOut";

async function computeKey(token: string): Promise<string> {
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(token));
  return KEY_PREFIX + btoa(String.fromCharCode(...new Uint8Array(digest)));
}

async function redeemCode(code: string): Promise<Schemas["Redemption"]> {
  const idempotencyKey = crypto.randomUUID();
  return retryRequest(() =>
    sendRequest<Schemas["Redemption"]>(
      "/v1/sign-in-codes/redemptions",
      null,
      { code },
      idempotencyKey,
    ),
  ).catch((cause) => {
    const isRefused = cause instanceof ApiError && [400, 401].includes(cause.status);
    throw new Error(
      isRefused
        ? "The link was already used, has expired or is not valid. Ask for a new one."
        : "The connection failed; open the link again.",
      { cause },
    );
  });
}

/**
 * Removes a sign-in link from the address bar and returns its credentials, or null without one.
 * `deviceId` is empty for a user. A rejection has a message for the user.
 */
export async function takeSignInLink(): Promise<{ token: string; deviceId: string } | null> {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const code = parameters.get("code");
  const token = parameters.get("token");
  if (code !== null || token !== null) {
    history.replaceState(null, "", location.pathname);
  }
  if (code !== null) {
    const redemption = await redeemCode(code);
    return { token: redemption.token, deviceId: redemption.kind === "device" ? redemption.id : "" };
  }
  if (token === null) {
    return null;
  }
  const key = await computeKey(token);
  if ((localStorage.getItem(key) ?? IN_USE) !== IN_USE) {
    throw new Error("The link ended with a sign-out. Ask for a new one.");
  }
  localStorage.setItem(key, IN_USE);
  return { token, deviceId: parameters.get("device") ?? "" };
}

/**
 * Call at a sign-out. Revokes `token` if a link has left it in this browser's history, without
 * waiting for the server.
 */
export async function endLinkedToken(token: string): Promise<void> {
  const key = await computeKey(token);
  if (localStorage.getItem(key) === IN_USE) {
    localStorage.setItem(key, token);
    void sendPendingRevocations();
  }
}

/** Call when the tablet signs in with `token`, or signs out. Ends the link of the replaced token. */
export async function replaceTabletToken(token?: string): Promise<void> {
  const previous = localStorage.getItem(TABLET_TOKEN_KEY);
  if (previous && previous !== token) {
    await endLinkedToken(previous);
  }
  if (token && localStorage.getItem(await computeKey(token)) === IN_USE) {
    localStorage.setItem(TABLET_TOKEN_KEY, token);
  } else {
    localStorage.removeItem(TABLET_TOKEN_KEY);
  }
}

/** Resends the revocations of earlier sign-outs. Call at the start and on reconnection. */
export async function sendPendingRevocations(): Promise<void> {
  for (const [key, token] of Object.entries<string>(localStorage)) {
    if (key.startsWith(KEY_PREFIX) && token !== IN_USE && token !== SIGNED_OUT) {
      const isFinal = await retryRequest(() =>
        sendRequest("/v1/session/revocation", token, {}),
      ).then(
        () => true,
        (error) =>
          error instanceof ApiError &&
          (error.problem.code === "unauthenticated" || error.problem.code === "forbidden"),
      );
      if (isFinal) {
        localStorage.setItem(key, SIGNED_OUT);
      }
    }
  }
}
