import type { Schemas } from "../shared/schemas";
import { verifySignature } from "../shared/signatures";

export type MemberPackage = Schemas["PackagePayload"];

/** Returns the payload if the cluster signed it for `deviceId`, and throws otherwise. */
export async function verifyPackage(
  signed: Schemas["SignedPackage"],
  keys: Schemas["Key"][],
  deviceId: string,
): Promise<MemberPackage> {
  const payload = await verifySignature(signed, keys);
  if (payload.deviceId !== deviceId) {
    throw new Error(`A package was issued to device ${payload.deviceId}, not ${deviceId}`);
  }
  return payload;
}
