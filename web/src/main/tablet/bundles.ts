import { fromBinary } from "@bufbuild/protobuf";
import type { Schemas } from "../shared/schemas";
import { checkSignature } from "../shared/signatures";
import { checkDevice, type MemberPackage } from "./packages";
import { convertPackage, Wire } from "./wire";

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
