import { sendRequest } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { verifyEntry, verifyManifest } from "./bundles";
import { type MemberPackage, verifyPackage } from "./packages";
import type { SyncReply } from "./protocol";
import type { ActiveSession, Download } from "./state";

const KEY_MAX_AGE_MS = 12 * 3_600_000;

async function verifyBundle({ bundle }: SyncReply, keys: Schemas["Key"][], deviceId: string) {
  if (!bundle) {
    return { packages: [] };
  }
  const { header, entries } = bundle;
  const manifest = await verifyManifest(header, keys, deviceId);
  const packages = entries.map(async (signed) => {
    const { memberId, packageId, member } = await verifyEntry(signed, manifest);
    return { memberId, packageId, memberName: member.name || memberId, signed };
  });
  return { packages: await Promise.all(packages), bundleHeader: header };
}

/** Fetches the keys if they are old enough to hide a revocation, or may have been rotated. */
export function verifyDownload(
  { download: previous, deviceId }: ActiveSession,
  reply: SyncReply,
  deviceTimeMs: number,
): Promise<Download> {
  const systemTimeMs = Date.parse(reply.systemTime);
  const verifyWithKeys = async (keys: Schemas["Key"][], keysFetchedAtMs: number) => ({
    keys,
    keysFetchedAtMs,
    clock: { systemTimeMs, deviceTimeMs },
    visitsOmittedFrom: reply.visitsOmittedFrom,
    ...(await verifyBundle(reply, keys, deviceId)),
  });
  const verifyWithNewKeys = async () => {
    const { keys } = await sendRequest<Schemas["KeySet"]>("/.well-known/jwks.json", null).catch(
      (cause) => {
        throw new Error("The signing keys could not be downloaded", { cause });
      },
    );
    return verifyWithKeys(keys, systemTimeMs);
  };
  return !previous || systemTimeMs - previous.keysFetchedAtMs > KEY_MAX_AGE_MS
    ? verifyWithNewKeys()
    : verifyWithKeys(previous.keys, previous.keysFetchedAtMs).catch(verifyWithNewKeys);
}

/** Returns those that pass. */
export async function verifyStoredPackages({
  download,
  deviceId,
}: ActiveSession): Promise<MemberPackage[]> {
  const { packages = [], bundleHeader, keys = [] } = download ?? {};
  const manifest =
    bundleHeader && (await verifyManifest(bundleHeader, keys, deviceId).catch(() => null));
  const outcomes = await Promise.allSettled(
    packages.map(({ signed }) =>
      "protected" in signed
        ? verifyPackage(signed, keys, deviceId)
        : manifest && verifyEntry(signed, manifest),
    ),
  );
  return outcomes.flatMap((outcome) => (outcome.status === "fulfilled" && outcome.value) || []);
}
