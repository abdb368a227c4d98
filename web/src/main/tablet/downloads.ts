// A download changes the stored packages in steps, each of which can be the last.
import { fromBinary } from "@bufbuild/protobuf";
import {
  type BundleEntry,
  computeHeldDigests,
  expandBundle,
  verifyEntry,
  verifyManifest,
  verifyRenewal,
} from "./bundles";
import type { openSync } from "./protocol";
import type { ActiveSession, Download, StoredPackage } from "./state";
import { verifyStoredPackages } from "./storedPackages";
import { Wire } from "./wire";

type Holder = Pick<ActiveSession, "download" | "deviceId">;
type OpenSync = Awaited<ReturnType<typeof openSync>>;
type Offer = Awaited<ReturnType<typeof createOffer>>;
export type DownloadStep = (current?: Download) => Download;

/** Lists the held packages. Only those that still verify may be renewed, or lend their content. */
export async function createOffer(holder: Holder) {
  const verifiedIds = new Set((await verifyStoredPackages(holder)).map((item) => item.packageId));
  const entriesByMember = new Map<string, BundleEntry>();
  const held = (holder.download?.packages ?? []).map(
    ({ memberId, packageId, contentTag, signed }) => {
      const isOffered = contentTag && verifiedIds.has(packageId) && "versions" in signed;
      if (isOffered) {
        entriesByMember.set(memberId, signed);
      }
      return { memberId, packageId, contentTag: isOffered ? BigInt(contentTag) : 0n };
    },
  );
  const charts = [...entriesByMember.values()].flatMap(({ payload, versions }) =>
    fromBinary(Wire.PackageSchema, payload).chart ? versions.slice(-1) : [],
  );
  // Damaged keys are one reason why a package does not verify.
  const keySetTag =
    verifiedIds.size === held.length && held.length > 0
      ? BigInt(holder.download?.keySetTag ?? 0)
      : 0n;
  return {
    held,
    entriesByMember,
    charts,
    chartDigests: await computeHeldDigests(charts),
    keySetTag,
  };
}

function expandEntry(part: Wire.PackageBundle, offer: Offer) {
  const {
    header,
    entries: [entry],
  } = expandBundle(part, offer.charts);
  if (!entry) {
    throw new Error("A package is empty");
  }
  const { memberId, recommendations, contentTag } = fromBinary(Wire.PackageSchema, entry.payload);
  const held = offer.entriesByMember.get(memberId);
  const heldRuleIds =
    held && fromBinary(Wire.PackageSchema, held.payload).recommendations.map((item) => item.ruleId);
  for (const [index, { ruleId }] of recommendations.entries()) {
    const heldVersion = held?.versions[heldRuleIds?.indexOf(ruleId) ?? -1];
    if (heldVersion && part.entries[0]?.versions[index]?.form.case === "unchanged") {
      entry.versions[index] = heldVersion;
    }
  }
  return { header, entry, contentTag: String(contentTag ?? 0) };
}

async function verifyHead(
  { download, deviceId }: Holder,
  { head, reply }: OpenSync,
  offer: Offer,
  deviceTimeMs: number,
) {
  const hasKeys = head.keys.length > 0;
  const keys = hasKeys
    ? head.keys.map(
        ({ kid, x }) => ({ kty: "OKP", crv: "Ed25519", alg: "EdDSA", use: "sig", kid, x }) as const,
      )
    : (download?.keys ?? []);
  const renewal = head.renewal && {
    ...expandBundle(head.renewal, []).header,
    renewed: head.renewedIndexes
      .flatMap((index) => offer.held[index] ?? [])
      .map(({ packageId, contentTag }) => ({ packageId, contentTag: String(contentTag) })),
  };
  if (renewal) {
    await verifyRenewal(renewal, keys, deviceId);
  }
  return {
    keys,
    keySetTag: hasKeys ? String(head.keySetTag) : download?.keySetTag,
    renewal,
    systemTime: reply.systemTime,
    clock: { systemTimeMs: Date.parse(reply.systemTime), deviceTimeMs },
    visitsOmittedFrom: reply.visitsOmittedFrom,
  };
}

/**
 * Yields a step for each part of the reply that arrives. Until the last step, the
 * packages that are neither renewed nor replaced stay, and are older than the download's clock.
 */
export async function* receiveDownload(
  holder: Holder,
  sync: OpenSync,
  offer: Offer,
  deviceTimeMs: number,
): AsyncGenerator<DownloadStep> {
  const shared = await verifyHead(holder, sync, offer, deviceTimeMs);
  const renewedIds = new Set(shared.renewal?.renewed.map((item) => item.packageId));
  const received = new Map<string, StoredPackage>();
  const headers: Required<Download>["bundleHeaders"] = {};
  const { unavailableCount = 0 } = sync.reply;
  let missingCount = sync.head.packageCount;
  const applyStep: DownloadStep = (current) => {
    const allHeaders = { ...current?.bundleHeaders, ...headers };
    const kept = (current?.packages ?? []).filter(
      ({ memberId, packageId }) =>
        !received.has(memberId) &&
        (missingCount + unavailableCount > 0 || renewedIds.has(packageId)),
    );
    const packages = [...kept, ...received.values()];
    const headerIds = new Set(packages.map((item) => item.headerId));
    return {
      ...shared,
      packages,
      missingCount: missingCount + unavailableCount,
      bundleHeaders: Object.fromEntries(
        Object.entries(allHeaders).filter(([id]) => headerIds.has(id)),
      ),
      bundleHeader: headerIds.has(undefined) ? current?.bundleHeader : undefined,
    };
  };
  if (!sync.reader.hasField()) {
    yield applyStep;
  }

  let signed: { headerId: string; manifest: Wire.Manifest } | undefined;
  while (missingCount > 0) {
    for (const part of await sync.reader.readPackages()) {
      const { header, entry, contentTag } = expandEntry(part, offer);
      if (!signed || header.manifest.length > 0) {
        signed = {
          headerId: `${sync.reply.systemTime}/${missingCount}`,
          manifest: await verifyManifest(header, shared.keys, holder.deviceId),
        };
        headers[signed.headerId] = header;
      }
      const { memberId, packageId, member } = await verifyEntry(entry, signed.manifest);
      received.set(memberId, {
        memberId,
        packageId,
        memberName: member.name || memberId,
        signed: entry,
        headerId: signed.headerId,
        contentTag,
      });
      missingCount--;
    }
    yield applyStep;
  }
}
