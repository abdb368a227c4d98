import { create } from "@bufbuild/protobuf";
import { encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { ReplyReader } from "./replyReader";
import { postBytes, type RawReply } from "./transport";
import { convertReply, encodeRequest, type IncrementalRequest, Wire } from "./wire";

const MEDIA_TYPE = "application/x-protobuf";
export const RESULTS_NOT_READY = "The decisions are saved, but their results are not ready";

export interface Credentials {
  deviceId: string;
  token: string;
}

export type SyncReply = Omit<Schemas["SyncReply"], "packages">;

function postAsDevice(
  { deviceId, token }: Credentials,
  operation: string,
  mediaType: string,
  body: Uint8Array<ArrayBuffer>,
  onChunk?: (chunk: Uint8Array) => void,
): Promise<RawReply> {
  return postBytes(
    encodePath`/v1/devices/${deviceId}/${operation}`,
    { Authorization: `Bearer ${token}`, "Content-Type": mediaType, Accept: mediaType },
    body,
    onChunk,
  );
}

export async function postJson<Reply>(
  credentials: Credentials,
  operation: "relay" | "storage-key",
  request: object,
): Promise<Reply> {
  const { body } = await postAsDevice(
    credentials,
    operation,
    "application/json",
    new TextEncoder().encode(JSON.stringify(request)),
  );
  return new Response(body).json();
}

export function fetchStorageKey(credentials: Credentials): Promise<Schemas["StorageKey"]> {
  return postJson(credentials, "storage-key", {});
}

/** Returns once the verdicts and recalls have arrived. The packages follow through `reader`. */
export async function openSync(
  credentials: Credentials,
  request: IncrementalRequest,
  heldDigests: bigint[] = [],
) {
  const body = encodeRequest({ incremental: {}, ...request }, heldDigests);
  const reader = new ReplyReader((onChunk) =>
    postAsDevice(credentials, "sync", MEDIA_TYPE, body, onChunk),
  );
  const head = await reader.readHead();
  const reply = convertReply(head.reply ?? create(Wire.SyncReplySchema));
  if (reply.results.length < (request.actions?.length ?? 0) && !isPartial(reply)) {
    throw new Error(RESULTS_NOT_READY);
  }
  return { head, reader, reply };
}

/** Whether `reply` has no verdicts or notices, and only the packages of the partitions that serve. */
export function isPartial(reply: SyncReply): boolean {
  return reply.unavailableCount !== undefined;
}

export async function sendSync(
  credentials: Credentials,
  request: Schemas["SyncRequest"] & { packages: "none" },
): Promise<SyncReply> {
  return (await openSync(credentials, request)).reply;
}
