import type { Schemas } from "./schemas";

function decodeBase64Url(text: string): Uint8Array<ArrayBuffer> {
  const bytes = atob(text.replaceAll("-", "+").replaceAll("_", "/"));
  if (btoa(bytes).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "") !== text) {
    throw new Error("A package's header, signature or key is not canonical base64url");
  }
  return Uint8Array.from(bytes, (byte) => byte.charCodeAt(0));
}

/** Returns the payload if one of `keys` signed it, and throws otherwise. */
export async function verifySignature(
  signed: Schemas["SignedPackage"],
  keys: Schemas["Key"][],
): Promise<Schemas["PackagePayload"]> {
  const header = JSON.parse(new TextDecoder().decode(decodeBase64Url(signed.protected)));
  // RFC 7515 requires refusing a critical extension that the verifier does not implement.
  if (header.alg !== "EdDSA" || header.b64 !== false || JSON.stringify(header.crit) !== '["b64"]') {
    throw new Error("A package's protected header must have alg EdDSA, b64 false and crit [b64]");
  }
  const input = new TextEncoder().encode(`${signed.protected}.${signed.payload}`);
  await checkSignature(input, decodeBase64Url(signed.signature), header.kid, keys);
  return JSON.parse(signed.payload);
}

export async function checkSignature(
  input: BufferSource,
  signature: BufferSource,
  keyId: string,
  keys: Schemas["Key"][],
): Promise<void> {
  const key = keys.find(({ kid, crv }) => kid === keyId && crv === "Ed25519");
  if (!key) {
    throw new Error(`A package's kid ${keyId} is not a published key`);
  }
  const isAuthentic = await crypto.subtle.verify(
    "Ed25519",
    await crypto.subtle.importKey("raw", decodeBase64Url(key.x), "Ed25519", false, ["verify"]),
    signature,
    input,
  );
  if (!isAuthentic) {
    throw new Error(`A package's signature does not match kid ${key.kid}`);
  }
}
