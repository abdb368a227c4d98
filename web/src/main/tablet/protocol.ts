import { fromBinary } from "@bufbuild/protobuf";
import { encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { type Bundle, computeHeldDigests, expandBundle } from "./bundles";
import { postBytes } from "./transport";
import { convertReply, encodeRequest, Wire } from "./wire";

const MEDIA_TYPE = "application/x-protobuf";

export interface Credentials {
  deviceId: string;
  token: string;
}

export type SyncReply = Omit<Schemas["SyncReply"], "packages"> & { bundle?: Bundle };

/** Returns a complete reply, and throws otherwise. `heldContent` is not downloaded again. */
export async function sendSync(
  { deviceId, token }: Credentials,
  request: Schemas["SyncRequest"],
  heldContent: Uint8Array[] = [],
): Promise<SyncReply> {
  const { status, contentType, body } = await postBytes(
    encodePath`/v1/devices/${deviceId}/sync`,
    { Authorization: `Bearer ${token}`, "Content-Type": MEDIA_TYPE, Accept: MEDIA_TYPE },
    encodeRequest(request, await computeHeldDigests(heldContent)),
  );
  if (contentType !== MEDIA_TYPE) {
    throw new Error("Another server answered, such as a maintenance or Wi-Fi sign-in page");
  }
  if (status === 202) {
    throw new Error("The decisions are saved, but their results are not ready");
  }
  const reply = fromBinary(Wire.SyncReplySchema, body);
  return {
    ...convertReply(reply),
    bundle: reply.bundle && expandBundle(reply.bundle, heldContent),
  };
}
