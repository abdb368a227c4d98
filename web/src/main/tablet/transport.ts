import { ApiError } from "../shared/http";

const IDLE_TIMEOUT_MS = 10_000;
const MIN_COMPRESSED_BYTES = 1024;

/** Socket buffers take about this much at once, and report nothing while they empty. */
const MAX_BUFFERED_BYTES = 128 * 1024;
const SLOWEST_BYTES_PER_MS = 2;

/** No complete reply arrived, so the outcome is unknown. */
export class LinkError extends Error {}

/** Whether retrying is pointless until the tablet has another token. A proxy sends no `code`. */
export function isTokenRefused(failure: unknown): boolean {
  return (
    failure instanceof ApiError && [401, 403].includes(failure.status) && !!failure.problem.code
  );
}

export interface RawReply {
  status: number;
  contentType: string | null;
  body: Uint8Array<ArrayBuffer>;
}

/**
 * Sends `body` compressed. The request times out only when it stops making progress, which `fetch`
 * cannot tell for an upload.
 */
export async function postBytes(
  path: string,
  headers: Record<string, string>,
  body: Uint8Array<ArrayBuffer>,
): Promise<RawReply> {
  const request = new XMLHttpRequest();
  request.open("POST", path);
  request.responseType = "arraybuffer";
  for (const [name, value] of Object.entries(headers)) {
    request.setRequestHeader(name, value);
  }
  let wireBody = body;
  if (body.length >= MIN_COMPRESSED_BYTES) {
    request.setRequestHeader("Content-Encoding", "gzip");
    const stream = new Blob([body]).stream().pipeThrough(new CompressionStream("gzip"));
    wireBody = new Uint8Array(await new Response(stream).arrayBuffer());
  }
  await sendUntilIdle(request, wireBody);
  if (request.status >= 300) {
    const problem = await new Response(request.response).json().catch(() => ({}));
    const retryAfterSeconds = Number(request.getResponseHeader("Retry-After")) || 0;
    throw new ApiError(request.status, problem, retryAfterSeconds * 1000);
  }
  return {
    status: request.status,
    contentType: request.getResponseHeader("Content-Type"),
    body: new Uint8Array(request.response),
  };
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
