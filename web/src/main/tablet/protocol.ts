import { encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { postBytes } from "./transport";

export interface Credentials {
  deviceId: string;
  token: string;
}

/** Returns a complete reply, and throws otherwise. */
export async function sendSync(
  { deviceId, token }: Credentials,
  request: Schemas["SyncRequest"],
): Promise<Schemas["SyncReply"]> {
  const { status, contentType, body } = await postBytes(
    encodePath`/v1/devices/${deviceId}/sync`,
    { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
    new TextEncoder().encode(JSON.stringify(request)),
  );
  if (contentType !== "application/json") {
    throw new Error("Another server answered, such as a maintenance or Wi-Fi sign-in page");
  }
  if (status === 202) {
    throw new Error("The decisions are saved, but their results are not ready");
  }
  return JSON.parse(new TextDecoder().decode(body));
}
