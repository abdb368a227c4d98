import type { Schemas } from "../shared/schemas";
import { verifySignature } from "../shared/signatures";

export type MemberPackage = Schemas["PackagePayload"];

/** Verifies a JWS, which is how release 0.1.0 stored packages, and returns its payload. */
export async function verifyPackage(
  signed: Schemas["SignedPackage"],
  keys: Schemas["Key"][],
  deviceId: string,
): Promise<MemberPackage> {
  const payload = await verifySignature(signed, keys);
  checkDevice(payload, deviceId);
  return payload;
}

export function checkDevice(payload: { deviceId: string }, deviceId: string): void {
  if (payload.deviceId !== deviceId) {
    throw new Error(`A package was issued to device ${payload.deviceId}, not ${deviceId}`);
  }
}
