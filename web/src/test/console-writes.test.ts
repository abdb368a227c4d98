import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { clearPendingWrites, sendWrite } from "../main/console/session";

Object.assign(globalThis, {
  document: { cookie: "" },
  sessionStorage: { getItem: () => null },
});

const UNCERTAINTY_PATTERN = /may have been applied/;

/** Returns a function that writes to `path` and gets `status`, or no reply for 0. */
function createWriter(context: TestContext, path: string) {
  const keys: (string | null)[] = [];
  let nextStatus = 0;
  context.mock.method(globalThis, "fetch", async (request: Request) => {
    keys.push(request.headers.get("Idempotency-Key"));
    return Response.json({ detail: "Refused" }, { status: nextStatus || assert.fail() });
  });
  function writeWithStatus(status: number): Promise<string> {
    nextStatus = status;
    return sendWrite(`https://console.invalid/${path}`, {}).then(
      () => "applied",
      (error: Error) => error.message,
    );
  }
  return { keys, writeWithStatus };
}

for (const status of [403, 409, 429, 503]) {
  test(`status ${status} after a lost reply and a navigation keeps the outcome unknown`, async (context) => {
    const { keys, writeWithStatus } = createWriter(context, String(status));
    assert.equal(await writeWithStatus(status), "Refused");
    assert.match(await writeWithStatus(0), UNCERTAINTY_PATTERN);

    clearPendingWrites();

    assert.match(await writeWithStatus(status), UNCERTAINTY_PATTERN);
    assert.notEqual(keys[1], keys[2]);
    assert.equal(await writeWithStatus(200), "applied");
    assert.equal(await writeWithStatus(status), "Refused");
  });
}
