import { fromBinary } from "@bufbuild/protobuf";
import type { Schemas } from "../shared/schemas";
import { checkSignature } from "../shared/signatures";
import { checkDevice, type MemberPackage } from "./packages";
import { applyRenewal, convertPackage, Wire } from "./wire";

const SIGNING_PREFIX = new TextEncoder().encode("cireda.sync.v1.Manifest\0");

/** What the entries of a bundle share. */
export interface BundleHeader {
  manifest: Uint8Array;
  keyId: string;
  signature: Uint8Array;
}

export interface BundleEntry {
  payload: Uint8Array;
  versions: Uint8Array[];
}

export interface Bundle {
  header: BundleHeader;
  entries: BundleEntry[];
}

function joinBytes(parts: Uint8Array[]): Uint8Array<ArrayBuffer> {
  return Uint8Array.from(parts.flatMap((part) => [...part]));
}

async function computeDigest(bytes: Uint8Array): Promise<Uint8Array> {
  return new Uint8Array(await crypto.subtle.digest("SHA-256", bytes.slice()));
}

export async function computeHeldDigests(held: Uint8Array[]): Promise<bigint[]> {
  const digests = await Promise.all(held.map(computeDigest));
  return digests.map((digest) => new DataView(digest.buffer).getBigUint64(0, true));
}

/**
 * Returns `wire` with all content in plain form; `held` is what the request's digests named. Each
 * part is a copy, because storing a view would store the whole reply.
 */
export function expandBundle(wire: Wire.PackageBundle, held: Uint8Array[]): Bundle {
  const expandContent = ({ form }: Wire.Content) =>
    form.case === "plain"
      ? form.value.slice()
      : (form.case === "heldIndex" && held[form.value]) || new Uint8Array();
  return {
    header: {
      manifest: wire.manifest.slice(),
      keyId: wire.keyId,
      signature: wire.signature.slice(),
    },
    entries: wire.entries.map(({ payload, versions }) => ({
      payload: payload.slice(),
      versions: versions.map(expandContent),
    })),
  };
}

/** Returns the manifest if the cluster signed it for `deviceId`, and throws otherwise. */
export async function verifyManifest(
  header: BundleHeader,
  keys: Schemas["Key"][],
  deviceId: string,
): Promise<Wire.Manifest> {
  checkSignature(
    joinBytes([SIGNING_PREFIX, header.manifest]),
    header.signature,
    header.keyId,
    keys,
  );
  const manifest = fromBinary(Wire.ManifestSchema, header.manifest);
  checkDevice(manifest, deviceId);
  return manifest;
}

/** A renewal, with the packages that its request listed. */
export interface SignedRenewal extends BundleHeader {
  renewed: { packageId: string; contentTag: string }[];
}

/** Returns a function that gives a verified entry's renewed payload, if `renewal` has it. */
export async function verifyRenewal(
  renewal: SignedRenewal,
  keys: Schemas["Key"][],
  deviceId: string,
) {
  const manifest = await verifyManifest(renewal, keys, deviceId);
  const parts = renewal.renewed.flatMap(({ packageId, contentTag }) => {
    const suffix = new Uint8Array(9);
    new DataView(suffix.buffer).setBigUint64(1, BigInt(contentTag), true);
    return [new TextEncoder().encode(packageId), suffix];
  });
  const digest = await computeDigest(joinBytes(parts));
  if (!digest.every((byte, index) => byte === manifest.renewedDigest[index])) {
    throw new Error("A renewal does not match its signature");
  }
  return ({ payload, versions }: BundleEntry): MemberPackage | undefined => {
    const { packageId, contentTag } = fromBinary(Wire.PackageSchema, payload);
    const flags =
      manifest.renewals[
        renewal.renewed.findIndex(
          (item) => item.packageId === packageId && item.contentTag === String(contentTag),
        )
      ];
    return flags && convertPackage(manifest, applyRenewal(payload, flags), versions);
  };
}

/** Returns the payload if `manifest` lists `entry`, and throws otherwise. */
export async function verifyEntry(
  { payload, versions }: BundleEntry,
  manifest: Wire.Manifest,
): Promise<MemberPackage> {
  const digest = await computeDigest(
    joinBytes(await Promise.all([payload, ...versions].map(computeDigest))),
  );
  if (
    !manifest.packageDigests.some((listed) => digest.every((byte, index) => byte === listed[index]))
  ) {
    throw new Error("A package does not match its signature");
  }
  return convertPackage(manifest, payload, versions);
}
