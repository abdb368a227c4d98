// Converts between the compact messages and the JSON documents that they stand for.
import {
  create,
  type DescField,
  type DescMessage,
  fromBinary,
  isMessage,
  type MessageShape,
  ScalarType,
  toBinary,
} from "@bufbuild/protobuf";
import { isReflectMessage, protoCamelCase, reflect } from "@bufbuild/protobuf/reflect";
import * as Wire from "../../../target/protobuf/cireda/sync/v1/sync_pb";
import type { Schemas } from "../shared/schemas";
import { readChartItems } from "./chartColumns";

/** Generated from sync.proto by `npm run build`. */
export { Wire };

const CHART_SECTION_NAMES = ["medications", "allergies", "conditions", "results", "vitals"];

const KINDS = {
  accept: Wire.Action_Kind.ACCEPT,
  dismiss: Wire.Action_Kind.DISMISS,
  defer: Wire.Action_Kind.DEFER,
  observe: Wire.Action_Kind.OBSERVE,
  retract: Wire.Action_Kind.RETRACT,
};

function parseTime(text?: string): bigint | undefined {
  const extraMicros = /\.\d{3}(\d{3})/.exec(text ?? "")?.[1] ?? 0;
  return text ? BigInt(Date.parse(text)) * 1000n + BigInt(extraMicros) : undefined;
}

function formatSystemTime(micros: bigint): string {
  const extraMicros = ((micros % 1000n) + 1000n) % 1000n;
  return new Date(Number((micros - extraMicros) / 1000n))
    .toISOString()
    .replace("Z", `${String(extraMicros).padStart(3, "0")}Z`);
}

function formatTime(micros: bigint): string {
  return formatSystemTime(micros).replace(/(\.000)?000Z/, "Z");
}

export interface IncrementalRequest extends Omit<Schemas["SyncRequest"], "held"> {
  held?: (Schemas["HeldPackage"] & { contentTag?: bigint })[];
  incremental?: {
    keySetTag?: bigint;
    readNotices?: Schemas["NoticeKey"][];
    access?: Omit<Wire.Incremental_Access, "$typeName">;
  };
}

export function convertAccessResult(result: Wire.IncrementalReply_AccessResult) {
  return convertMessage<
    Pick<Schemas["AccessReply"], "memberId" | "visits"> & Partial<Schemas["Problem"]>
  >(Wire.IncrementalReply_AccessResultSchema, result);
}

/** Returns `payload` as it reads under a renewal's manifest. */
export function applyRenewal(payload: Uint8Array, renewal: Wire.Renewal): Uint8Array {
  const wire = fromBinary(Wire.PackageSchema, payload);
  const indexes = [...renewal.stalenessIndexes];
  for (const item of [wire, ...wire.recommendations]) {
    item.stalenessIndex = indexes.shift() ?? 0;
  }
  if (wire.chart) {
    wire.chart.stalenessIndexes = indexes;
  }
  return toBinary(Wire.PackageSchema, { ...wire, watermarkMask: renewal.watermarkMask });
}

export function encodeRequest(request: IncrementalRequest, heldDigests: bigint[]) {
  const wire = create(Wire.SyncRequestSchema, {
    firstSequence: BigInt(request.actions?.[0]?.sequence ?? 0),
    held: request.held,
    cited: request.cited,
    clinicianNotices: request.clinicianNotices,
    chart: request.chart,
    authorId: request.authorId,
    omitPackages: request.packages === "none",
    noticesAfter: parseTime(request.noticesAfter),
    lastVerdictTime: parseTime(request.lastVerdictTime),
    heldDigests,
    incremental: request.incremental && {
      ...request.incremental,
      readNotices: request.incremental.readNotices?.map(({ deviceId, sequence, systemTime }) => ({
        deviceId,
        sequence: BigInt(sequence),
        systemTime: parseTime(systemTime),
      })),
    },
  });
  const citationIndexes = new Map<string, number>();
  for (const {
    memberId,
    packageId,
    recommendationId,
    recommendationVersion,
    ...action
  } of request.actions ?? []) {
    const citation = { memberId, packageId, recommendationId, recommendationVersion };
    const key = JSON.stringify(citation);
    if (!citationIndexes.has(key)) {
      citationIndexes.set(key, wire.citations.push(create(Wire.CitationSchema, citation)) - 1);
    }
    wire.actions.push(
      create(Wire.ActionSchema, {
        ...action,
        citationIndex: citationIndexes.get(key),
        kind: action.kind && KINDS[action.kind],
        occurredAt: parseTime(action.occurredAt),
        observation: action.observation && JSON.stringify(action.observation),
        deferUntil: parseTime(action.deferUntil),
      }),
    );
  }
  return toBinary(Wire.SyncRequestSchema, wire);
}

export function convertReply({
  bundle: _,
  ...reply
}: Wire.SyncReply): Omit<Schemas["SyncReply"], "packages"> {
  const { firstSequence, decidedCount, ...json } = convertMessage<
    Schemas["SyncReply"] & { firstSequence: number; decidedCount: number }
  >(Wire.SyncReplySchema, reply);
  const listed = new Map(json.results.map((result) => [result.sequence, result]));
  const results = Array.from({ length: decidedCount }, (_, index): Schemas["Result"] => {
    const sequence = firstSequence + index;
    return listed.get(sequence) ?? { sequence, outcome: "applied", systemTime: json.systemTime };
  });
  return { ...json, results };
}

export function convertPackage(
  manifest: Wire.Manifest,
  payload: Uint8Array,
  versions: Uint8Array[],
): Schemas["PackagePayload"] {
  const wire = fromBinary(Wire.PackageSchema, payload);
  const resolveStaleness = ({
    stalenessIndex,
    watermarkMask: _mask,
    contentTag: _tag,
    ...json
  }: Record<string, unknown>) => ({
    ...json,
    ...convertMessage(Wire.StalenessSchema, manifest.stalenesses[Number(stalenessIndex)]),
  });
  const watermarks = manifest.currentWatermarks
    .filter((_, index) => (wire.watermarkMask[index >> 3] ?? 0) & (1 << (index % 8)))
    .map(({ sourceId, time }) => [sourceId, time === undefined ? null : formatTime(time)]);
  const json: Record<string, unknown> = {
    ...resolveStaleness(convertMessage(Wire.PackageSchema, wire)),
    deviceId: manifest.deviceId,
    clinicianId: manifest.clinicianId,
    systemTime: formatSystemTime(manifest.systemTime),
    expiresAt: formatSystemTime(manifest.expiresAt),
    currentWatermarks: Object.fromEntries(watermarks),
    recommendations: versions.slice(0, wire.recommendations.length).map((version, index) => ({
      ...resolveStaleness(convertMessage(Wire.RecommendationSchema, wire.recommendations[index])),
      ...convertMessage(Wire.VersionSchema, fromBinary(Wire.VersionSchema, version)),
      recommendationId: `${wire.memberId}:${wire.recommendations[index]?.ruleId}`,
    })),
  };
  if (wire.chart) {
    json.chart = convertChart(manifest, wire.chart, versions.at(-1) ?? new Uint8Array());
  }
  return json as Schemas["PackagePayload"];
}

function convertChart(manifest: Wire.Manifest, flags: Wire.ChartFlags, content: Uint8Array) {
  const chart = fromBinary(Wire.ChartSchema, content);
  const items = readChartItems(chart);
  return Object.fromEntries(
    chart.sections.map(({ omittedCount, incomplete }, index) => [
      CHART_SECTION_NAMES[index],
      {
        items: items[index]?.map((item) => convertMessage(Wire.FactSchema, item)),
        omittedCount,
        ...convertMessage(
          Wire.StalenessSchema,
          manifest.stalenesses[Number(flags.stalenessIndexes[index])],
        ),
        incomplete: incomplete || flags.incomplete,
      },
    ]),
  );
}

function convertWatermarks({
  sourceIds,
  unitMicros,
  timeDeltas,
  silentSourceIds,
}: Wire.PinnedWatermarks) {
  let time = 0n;
  const stated = timeDeltas.map((delta, index) => {
    time += delta * BigInt(unitMicros);
    return [sourceIds[index], formatTime(time)];
  });
  return Object.fromEntries([...stated, ...silentSourceIds.map((sourceId) => [sourceId, null])]);
}

/** Follows the conventions at the top of sync.proto. */
function convertMessage<Json = Record<string, unknown>>(
  schema: DescMessage,
  message?: MessageShape<DescMessage>,
): Json {
  const reflected = reflect(schema, message);
  const json: Record<string, unknown> = {};
  for (const field of schema.fields) {
    const hasPresence = field.proto.proto3Optional || field.oneof || field.message;
    if (field.fieldKind === "list") {
      json[field.jsonName] = [...reflected.get(field)].map((value) => convertValue(field, value));
    } else if (!hasPresence || reflected.isSet(field)) {
      json[(field.oneof ?? field).localName] = convertValue(field, reflected.get(field));
    }
  }
  return json as Json;
}

function convertValue(field: DescField, value: unknown): unknown {
  if (isReflectMessage(value)) {
    return isMessage(value.message, Wire.PinnedWatermarksSchema)
      ? convertWatermarks(value.message)
      : convertMessage(value.desc, value.message);
  }
  if (field.enum) {
    return protoCamelCase(field.enum.value[Number(value)]?.name.toLowerCase() ?? "unknown");
  }
  if (typeof value !== "bigint") {
    return value;
  }
  if (field.scalar === ScalarType.UINT64 || field.scalar === ScalarType.FIXED64) {
    return Number(value);
  }
  return field.scalar === ScalarType.INT64 ? formatSystemTime(value) : formatTime(value);
}
