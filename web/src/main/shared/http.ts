import type { Schemas } from "./schemas";

const REQUEST_TIMEOUT_MS = 60_000;
/** Together they outlast an election, and the health checks of a load balancer. */
const RETRY_DELAYS_MS = [250, 750, 2000, 3000, 4000];

/** A reply with an error status. Any other failure of a write leaves its outcome unknown. */
export class ApiError extends Error {
  constructor(
    readonly status: number,
    readonly problem: Partial<Schemas["Problem"]>,
    readonly retryAfterMs: number,
  ) {
    super(problem.detail ?? `The server answered with status ${status}`);
  }
}

/** Sends a GET, or a POST if `body` is present. A string body is YAML; any other is JSON. */
export async function sendRequest<Reply>(
  path: string,
  token: string | null,
  body?: object | string,
  idempotencyKey?: string,
): Promise<Reply> {
  const isYaml = typeof body === "string";
  const request = new Request(path, {
    method: body === undefined ? "GET" : "POST",
    headers: {
      ...(token !== null && { Authorization: `Bearer ${token}` }),
      ...(body !== undefined && { "Content-Type": `application/${isYaml ? "yaml" : "json"}` }),
      ...(idempotencyKey !== undefined && { "Idempotency-Key": `"${idempotencyKey}"` }),
    },
    body: isYaml ? body : JSON.stringify(body),
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const response = await fetch(request).catch((cause) => {
    throw new Error("The server cannot be reached", { cause });
  });
  if (response.status === 202) {
    throw new Error("The request is saved, but its results are not ready");
  }
  if (!response.ok) {
    const problem = await response.json().catch(() => ({}));
    const retryAfterSeconds = Number(response.headers.get("Retry-After")) || 0;
    throw new ApiError(response.status, problem, retryAfterSeconds * 1000);
  }
  return response.headers.get("Content-Type")?.startsWith("text/csv")
    ? (response.text() as Promise<Reply>)
    : response.json();
}

/** Repeats `send`, which must be idempotent, while its node is unreachable, busy or not ready. */
export async function retryRequest<Reply>(send: () => Promise<Reply>): Promise<Reply> {
  for (const delayMs of RETRY_DELAYS_MS) {
    try {
      return await send();
    } catch (error) {
      if (isFinalRefusal(error)) {
        throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, delayMs));
    }
  }
  return send();
}

/** Whether repeating the request would get `error` again. */
export function isFinalRefusal(error: unknown): boolean {
  return error instanceof ApiError && error.status < 500 && ![408, 429].includes(error.status);
}

/** A template tag that percent-encodes each interpolated value. */
export function encodePath(parts: TemplateStringsArray, ...values: string[]): string {
  return String.raw({ raw: parts }, ...values.map(encodeURIComponent));
}

/** Appends the non-empty `parameters` to `path` as its query. */
export function appendQuery(path: string, parameters: Record<string, string>): string {
  const query = Object.entries(parameters)
    .filter(([, value]) => value !== "")
    .map(([name, value]) => encodePath`${name}=${value}`);
  return query.length === 0 ? path : `${path}?${query.join("&")}`;
}
