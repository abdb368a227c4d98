import type { Schemas } from "../shared/schemas";

export type MemberPackage = Schemas["PackagePayload"];

/** The cluster's time at the last download, and the device's clock just before that request. */
export interface ClockReference {
  systemTimeMs: number;
  deviceTimeMs: number;
}

const CLOCK_TOLERANCE_MS = 60_000;

function decodeBase64Url(text: string): Uint8Array<ArrayBuffer> {
  const bytes = atob(text.replaceAll("-", "+").replaceAll("_", "/"));
  return Uint8Array.from(bytes, (byte) => byte.charCodeAt(0));
}

/** Returns the payload if the cluster signed it for `deviceId`, and throws otherwise. */
export async function verifyPackage(
  signed: Schemas["SignedPackage"],
  keys: Schemas["Key"][],
  deviceId: string,
): Promise<MemberPackage> {
  const header = JSON.parse(new TextDecoder().decode(decodeBase64Url(signed.protected)));
  // RFC 7515 requires refusing a critical extension that the verifier does not implement.
  if (header.alg !== "EdDSA" || header.b64 !== false || JSON.stringify(header.crit) !== '["b64"]') {
    throw new Error("A package's protected header must have alg EdDSA, b64 false and crit [b64]");
  }
  const key = keys.find(({ kid, crv }) => kid === header.kid && crv === "Ed25519");
  if (!key) {
    throw new Error(`A package's kid ${header.kid} is not a published key`);
  }
  const isAuthentic = await crypto.subtle.verify(
    "Ed25519",
    await crypto.subtle.importKey("raw", decodeBase64Url(key.x), "Ed25519", false, ["verify"]),
    decodeBase64Url(signed.signature),
    new TextEncoder().encode(`${signed.protected}.${signed.payload}`),
  );
  if (!isAuthentic) {
    throw new Error(`A package's signature does not match kid ${key.kid}`);
  }
  const payload: MemberPackage = JSON.parse(signed.payload);
  if (payload.deviceId !== deviceId) {
    throw new Error(`A package was issued to device ${payload.deviceId}, not ${deviceId}`);
  }
  return payload;
}

/** Estimates the cluster's time from the time elapsed, so that a constant clock error cancels. */
export function estimateSystemTime(reference: ClockReference, deviceTimeMs: number): number {
  return reference.systemTimeMs + Math.max(0, deviceTimeMs - reference.deviceTimeMs);
}

/** Returns why `item` has become stale since its download, or null if it has not. */
export function explainAging(
  item: Pick<Schemas["Staleness"], "stale" | "staleAt">,
  payload: Pick<MemberPackage, "expiresAt">,
  reference: ClockReference,
  deviceTimeMs: number,
): string | null {
  const nowMs = estimateSystemTime(reference, deviceTimeMs);
  if (deviceTimeMs < reference.deviceTimeMs - CLOCK_TOLERANCE_MS) {
    return "This tablet's clock was set back, so the age of this package is unknown.";
  }
  if (nowMs >= Date.parse(payload.expiresAt)) {
    return "This package has expired.";
  }
  if (!item.stale && nowMs > Date.parse(item.staleAt)) {
    return "This package's data is older than its feeds allow; newer results may exist.";
  }
  return null;
}
