import { fromBinary } from "@bufbuild/protobuf";
import { type BundleHeader, verifyEntry, verifyManifest, verifyRenewal } from "./bundles";
import { type MemberPackage, verifyPackage } from "./packages";
import type { ActiveSession, Download, PackageSummary, StoredPackage } from "./state";
import { Wire } from "./wire";

function readIdentityVersion({ signed }: StoredPackage): number {
  try {
    return (
      "protected" in signed
        ? JSON.parse(signed.payload)
        : fromBinary(Wire.PackageSchema, signed.payload)
    ).identityVersion;
  } catch {
    // A damaged package fails its verification, and is never shown.
    return 0;
  }
}

export function summarizePackages(download?: Download): PackageSummary[] {
  return (download?.packages ?? []).map((stored) => {
    const { memberId, packageId, memberName } = stored;
    return { memberId, packageId, memberName, identityVersion: readIdentityVersion(stored) };
  });
}

/** Returns those that pass, with the times of their last renewal. */
export async function verifyStoredPackages({
  download,
  deviceId,
}: Pick<ActiveSession, "download" | "deviceId">): Promise<MemberPackage[]> {
  const { packages = [], bundleHeaders, bundleHeader, renewal, keys = [] } = download ?? {};
  const renewEntry = renewal && (await verifyRenewal(renewal, keys, deviceId).catch(() => null));
  const manifests = new Map<BundleHeader, Promise<Wire.Manifest>>();
  async function verifyStored({ signed, headerId }: StoredPackage) {
    if ("protected" in signed) {
      return verifyPackage(signed, keys, deviceId);
    }
    const header = headerId ? bundleHeaders?.[headerId] : bundleHeader;
    if (!header) {
      throw new Error("A package has no manifest");
    }
    const manifest = manifests.get(header) ?? verifyManifest(header, keys, deviceId);
    manifests.set(header, manifest);
    const issued = await verifyEntry(signed, await manifest);
    return renewEntry?.(signed) ?? issued;
  }
  const outcomes = await Promise.allSettled(packages.map(verifyStored));
  return outcomes.flatMap((outcome) => (outcome.status === "fulfilled" ? outcome.value : []));
}
