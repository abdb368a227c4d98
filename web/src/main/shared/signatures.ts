import { ed25519 } from "@noble/curves/ed25519.js";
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
  checkSignature(input, decodeBase64Url(signed.signature), header.kid, keys);
  return JSON.parse(signed.payload);
}

export function checkSignature(
  input: Uint8Array,
  signature: Uint8Array,
  keyId: string,
  keys: Schemas["Key"][],
): void {
  const key = keys.find(({ kid, crv }) => kid === keyId && crv === "Ed25519");
  if (!key) {
    throw new Error(`A package's kid ${keyId} is not a published key`);
  }
  // WebCrypto has Ed25519 only from Chrome 137 and Safari 17 on. zip215 would relax RFC 8032.
  const publicKey = decodeBase64Url(key.x);
  if (
    signature.length !== ed25519.lengths.signature ||
    !ed25519.verify(signature, input, publicKey, { zip215: false })
  ) {
    throw new Error(`A package's signature does not match kid ${key.kid}`);
  }
}
