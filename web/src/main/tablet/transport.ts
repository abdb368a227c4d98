import { ApiError } from "../shared/http";

const IDLE_TIMEOUT_MS = 10_000;
const MAX_INTERMEDIARY_DELAY_MS = 60_000;
const MIN_COMPRESSED_BYTES = 512;

/** Socket buffers take about this much at once, and report nothing while they empty. */
const MAX_BUFFERED_BYTES = 128 * 1024;
const SLOWEST_BYTES_PER_MS = 2;

/** No complete reply arrived, so the outcome is unknown. */
export class LinkError extends Error {}

const OTHER_SERVER = "Another server answered, such as a maintenance or Wi-Fi sign-in page";

/** Whether the ledger itself has said that the token has ended. */
export function isTokenRefused(failure: unknown): boolean {
  return (
    failure instanceof ApiError &&
    failure.status === 401 &&
    failure.problem.code === "unauthenticated"
  );
}

export interface RawReply {
  status: number;
  body: Uint8Array<ArrayBuffer>;
}

/** Only the ledger's own problem documents keep their fields. Their `detail` is for programmers. */
async function createApiError(request: XMLHttpRequest): Promise<ApiError> {
  const { status } = request;
  const problem = await new Response(readBytes(request, 0)).json().catch(() => null);
  const isFromLedger =
    request.getResponseHeader("Content-Type") === "application/problem+json" &&
    problem?.status === status &&
    typeof problem.code === "string";
  const isTransient = status === 408 || status === 429 || status >= 500;
  const refusal = isFromLedger ? `The server refused the request (error ${status})` : OTHER_SERVER;
  const detail = isTransient ? "The server is busy or unavailable" : refusal;
  const retryAfterMs = (Number(request.getResponseHeader("Retry-After")) || 0) * 1000;
  return isFromLedger
    ? new ApiError(status, { ...problem, detail }, retryAfterMs)
    : new ApiError(status, { detail }, Math.min(retryAfterMs, MAX_INTERMEDIARY_DELAY_MS));
}

/**
 * Sends `body` compressed. The request times out only when it stops making progress, which `fetch`
 * cannot tell for an upload. `onChunk` gets the body of a successful reply as it arrives.
 */
export async function postBytes(
  path: string,
  headers: Record<string, string>,
  body: Uint8Array<ArrayBuffer>,
  onChunk?: (chunk: Uint8Array) => void,
): Promise<RawReply> {
  const request = new XMLHttpRequest();
  request.open("POST", path);
  // Only a text response can be read before it ends. This charset maps each byte to one character.
  request.overrideMimeType("text/plain; charset=x-user-defined");
  for (const [name, value] of Object.entries(headers)) {
    request.setRequestHeader(name, value);
  }
  let wireBody = body;
  if (body.length >= MIN_COMPRESSED_BYTES) {
    request.setRequestHeader("Content-Encoding", "gzip");
    const stream = new Blob([body]).stream().pipeThrough(new CompressionStream("gzip"));
    wireBody = new Uint8Array(await new Response(stream).arrayBuffer());
  }
  let offset = 0;
  function reportChunk() {
    if (
      onChunk &&
      [200, 202].includes(request.status) &&
      request.getResponseHeader("Content-Type") === headers.Accept
    ) {
      const chunk = readBytes(request, offset);
      offset += chunk.length;
      onChunk(chunk);
    }
  }
  request.addEventListener("progress", reportChunk);
  await sendUntilIdle(request, wireBody);
  reportChunk();
  if (request.status >= 300) {
    throw await createApiError(request);
  }
  if (request.getResponseHeader("Content-Type") !== headers.Accept) {
    throw new Error(OTHER_SERVER);
  }
  return { status: request.status, body: readBytes(request, offset) };
}

function readBytes({ responseText }: XMLHttpRequest, offset: number): Uint8Array<ArrayBuffer> {
  return new Uint8Array(Math.max(0, responseText.length - offset)).map((_, index) =>
    responseText.charCodeAt(offset + index),
  );
}

function sendUntilIdle(request: XMLHttpRequest, body: Uint8Array<ArrayBuffer>): Promise<unknown> {
  const timeoutMs =
    IDLE_TIMEOUT_MS + Math.min(body.length, MAX_BUFFERED_BYTES) / SLOWEST_BYTES_PER_MS;
  let timer: ReturnType<typeof setTimeout> | undefined;
  return new Promise((resolve, reject) => {
    function restartTimer() {
      clearTimeout(timer);
      timer = setTimeout(() => request.abort(), timeoutMs);
    }
    request.onprogress = restartTimer;
    request.upload.onprogress = restartTimer;
    request.onload = resolve;
    request.onabort = () => reject(new LinkError("The server did not answer in time"));
    request.onerror = () => reject(new LinkError("The server cannot be reached"));
    restartTimer();
    request.send(body);
  }).finally(() => clearTimeout(timer));
}
