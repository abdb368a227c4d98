import { fromBinary } from "@bufbuild/protobuf";
import { encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { type Bundle, computeHeldDigests, expandBundle } from "./bundles";
import { postBytes, type RawReply } from "./transport";
import { convertReply, encodeRequest, Wire } from "./wire";

const MEDIA_TYPE = "application/x-protobuf";
export const RESULTS_NOT_READY = "The decisions are saved, but their results are not ready";

export interface Credentials {
  deviceId: string;
  token: string;
}

export type SyncReply = Omit<Schemas["SyncReply"], "packages"> & { bundle?: Bundle };

function postAsDevice(
  { deviceId, token }: Credentials,
  operation: string,
  mediaType: string,
  body: Uint8Array<ArrayBuffer>,
): Promise<RawReply> {
  return postBytes(
    encodePath`/v1/devices/${deviceId}/${operation}`,
    { Authorization: `Bearer ${token}`, "Content-Type": mediaType, Accept: mediaType },
    body,
  );
}

export async function postJson<Reply>(
  credentials: Credentials,
  operation: "access" | "read-notices" | "relay" | "storage-key",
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

/** Returns a complete reply, and throws otherwise. `heldContent` is not downloaded again. */
export async function sendSync(
  credentials: Credentials,
  request: Schemas["SyncRequest"],
  heldContent: Uint8Array[] = [],
): Promise<SyncReply> {
  const { status, body } = await postAsDevice(
    credentials,
    "sync",
    MEDIA_TYPE,
    encodeRequest(request, await computeHeldDigests(heldContent)),
  );
  if (status === 202) {
    throw new Error(RESULTS_NOT_READY);
  }
  const reply = fromBinary(Wire.SyncReplySchema, body);
  return {
    ...convertReply(reply),
    bundle: reply.bundle && expandBundle(reply.bundle, heldContent),
  };
}
