// The browser's part of the authorization code flow with PKCE. A node redeems the code.
import { sha256 } from "@noble/hashes/sha2.js";
import { base64urlnopad, utf8 } from "@scure/base";
import { useEffect, useState } from "preact/hooks";
import { Form } from "./components";
import { ApiError, retryRequest, sendRequest } from "./http";
import type { Schemas } from "./schemas";

const FLOW_KEY = "cireda-oidc-flow";

/** Present from a sign-out until the next sign-in, since the provider's session may have survived. */
const SIGNED_OUT_KEY = "cireda-oidc-signed-out";

type Subject = Pick<Schemas["ProviderSignIn"], "kind" | "deviceId">;

function generateSecret(): string {
  return base64urlnopad.encode(crypto.getRandomValues(new Uint8Array(32)));
}

function fetchProvider(): Promise<Schemas["Provider"]> {
  return sendRequest("/v1/oidc", null);
}

async function startFlow(subject: Subject): Promise<void> {
  const provider = await fetchProvider();
  const authorizationUrl =
    subject.kind === "device" ? provider.tabletAuthorizationUrl : provider.authorizationUrl;
  const state = generateSecret();
  const request = {
    ...subject,
    redirectUri: `${location.origin}/${subject.kind === "device" ? "tablet" : "console"}/`,
    codeVerifier: generateSecret(),
    nonce: generateSecret(),
  };
  sessionStorage.setItem(FLOW_KEY, JSON.stringify({ state, request }));
  const query = new URLSearchParams({
    state,
    nonce: request.nonce,
    redirect_uri: request.redirectUri,
    code_challenge: base64urlnopad.encode(sha256(utf8.decode(request.codeVerifier))),
    code_challenge_method: "S256",
    ...((subject.kind === "device" || localStorage.getItem(SIGNED_OUT_KEY)) && {
      prompt: "login",
      max_age: "0",
    }),
  });
  location.assign(`${authorizationUrl}&${query}`);
}

/** Completes the flow if the provider has redirected here. A rejection has a message for the user. */
export async function takeProviderRedirect(): Promise<Schemas["ProviderSession"] | null> {
  const query = new URLSearchParams(location.search);
  if (!query.has("state")) {
    return null;
  }
  history.replaceState(null, "", location.pathname);
  const flow = JSON.parse(sessionStorage.getItem(FLOW_KEY) ?? "null");
  sessionStorage.removeItem(FLOW_KEY);
  if (flow?.state !== query.get("state")) {
    throw new Error("This tab did not start the sign-in. Start it again.");
  }
  if (!query.has("code")) {
    throw new Error(`The identity provider refused the sign-in: ${query.get("error")}`);
  }
  localStorage.removeItem(SIGNED_OUT_KEY);
  return sendRequest("/v1/oidc/sessions", null, { ...flow.request, code: query.get("code") });
}

/** Keeps the provider's cookie from signing in whoever next uses this browser. */
export async function signOutAtProvider(): Promise<void> {
  localStorage.setItem(SIGNED_OUT_KEY, "true");
  const { logoutUrl } = await retryRequest(fetchProvider);
  if (logoutUrl) {
    location.assign(logoutUrl);
  }
}

/** Renders nothing unless the cluster has an identity provider. */
export function SingleSignOnButton(subject: Subject) {
  const [isOffered, setOffered] = useState(false);
  useEffect(() => {
    const checkProvider = () =>
      fetchProvider().then(
        ({ authorizationUrl }) => setOffered(!!authorizationUrl),
        (error) =>
          setOffered(error instanceof ApiError && error.problem.code === "providerUnavailable"),
      );
    void checkProvider();
    addEventListener("online", checkProvider);
    return () => removeEventListener("online", checkProvider);
  }, []);
  return isOffered ? (
    <Form layout="stack" onSubmit={() => startFlow(subject)}>
      <button type="submit" class="primary">
        Use your organization's account
      </button>
      <p class="muted">Or enter a token:</p>
    </Form>
  ) : null;
}
