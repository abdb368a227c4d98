// Started by SingleSignOnTest in the cli module. The tests run in order; the last stops Keycloak.
import assert from "node:assert/strict";
import { createHmac, sign } from "node:crypto";
import { after, type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { chromium, type Page } from "playwright-core";
import type { Schemas } from "../main/shared/schemas";
import { createCaseload } from "./caseload";
import { recordDecision } from "./cluster";
import { CONSOLE_URL, callAsAdmin, TABLET_URL } from "./demo";
import { callKeycloak, createUser, ISSUER, PASSWORD, rotateKey, startKeycloak } from "./keycloak";
import { clickButton, dumpStorage, lockTablet, openPage, signOut, waitForText } from "./pages";

const BUTTON = "Use your organization's account";

const stopKeycloak = await startKeycloak(CONSOLE_URL.origin);
const browser = await chromium.launch({
  executablePath: process.env.CIREDA_CHROMIUM,
  args: ["--ignore-certificate-errors", "--disable-gpu"],
});
after(() => browser.close().finally(stopKeycloak));

async function signIn(page: Page, username: string): Promise<void> {
  await clickButton(page, BUTTON);
  await page.locator("#username").fill(username);
  await submitPassword(page);
}

async function submitPassword(page: Page): Promise<void> {
  await page.locator("#password").fill(PASSWORD);
  await page.locator("#kc-login").click();
}

async function openAs(context: TestContext, role: string, url = CONSOLE_URL) {
  const user = await createUser(role);
  const page = await openPage(context, browser, url);
  const exchange = page.waitForResponse("**/v1/oidc/sessions");
  await signIn(page, user.username);
  const issued: Schemas["ProviderSession"] = await (await exchange).json();
  return { ...user, page, issued };
}

for (const [role, expectedPaths] of Object.entries({
  admin: ["members", "audit", "visits?clinicianId=c"],
  auditor: ["members", "audit", "visits?clinicianId=c"],
  steward: ["members", "visits?clinicianId=c"],
  scheduler: ["visits?clinicianId=c"],
})) {
  test(`the group of ${role}s gets that role`, async (context) => {
    const { page, issued, username } = await openAs(context, role);
    await waitForText(page, `sso:${username}`);
    assert.deepEqual(await callAsAdmin(page, "/v1/session", undefined, issued), {
      actor: `user:sso:${username}`,
      role,
    });
    for (const path of ["members", "audit", "visits?clinicianId=c"]) {
      const reply = callAsAdmin(page, `/v1/${path}`, undefined, issued);
      await (expectedPaths.includes(path) ? reply : assert.rejects(reply, /forbidden/));
    }
  });
}

test("each app refuses the other's groups", async (context) => {
  await waitForText(
    (await openAs(context, "clinician")).page,
    "in no group that may use the console",
  );
  await waitForText((await openAs(context, "admin", TABLET_URL)).page, "in no group of clinicians");
});

test("after a key rotation, sign-in works and wrong tokens get 401", async (context) => {
  const { privateKey, kid } = await rotateKey();
  const { page, username } = await openAs(context, "auditor");
  await waitForText(page, `sso:${username}`);
  const now = Math.floor(Date.now() / 1000);
  const claims = {
    iss: ISSUER,
    aud: "cireda",
    sub: "s",
    iat: now - 900,
    exp: now + 300,
    preferred_username: "program",
    groups: ["auditors"],
  };
  const signers = {
    RS256: (input: Buffer) => sign("sha256", input, privateKey),
    HS256: (input: Buffer) => createHmac("sha256", "test-secret").update(input).digest(),
    none: () => Buffer.alloc(0),
  };
  function exchangeToken(changes: object, alg: keyof typeof signers = "RS256") {
    const input = [
      { alg, kid },
      { ...claims, ...changes },
    ]
      .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
      .join(".");
    const idToken = `${input}.${signers[alg](Buffer.from(input)).toString("base64url")}`;
    return callAsAdmin<Schemas["ProviderSession"]>(page, "/v1/oidc/sessions", {
      kind: "user",
      idToken,
    });
  }

  assert.equal((await exchangeToken({})).id, "sso:program");
  for (const changes of [
    { iss: `${ISSUER}2` },
    { aud: "other" },
    { exp: now - 1 },
    { exp: undefined },
  ]) {
    await assert.rejects(exchangeToken(changes), /"status":401/);
  }
  await assert.rejects(exchangeToken({}, "HS256"), /"status":401/);
  await assert.rejects(exchangeToken({}, "none"), /"status":401/);
});

test("another client's tokens and a reused user name get 401", async (context) => {
  const { page, path, username } = await openAs(context, "admin");
  await waitForText(page, `sso:${username}`);
  const grant = await fetch(`${ISSUER}/protocol/openid-connect/token`, {
    method: "POST",
    body: new URLSearchParams({
      grant_type: "password",
      client_id: "wiki",
      scope: "openid",
      username,
      password: PASSWORD,
    }),
  });
  const tokens = await grant.json();
  for (const idToken of [tokens.access_token, tokens.id_token]) {
    await assert.rejects(
      callAsAdmin(page, "/v1/oidc/sessions", { kind: "user", idToken }),
      /its azp is not cireda/,
    );
  }

  await callKeycloak(path, undefined, "DELETE");
  await createUser("admin", username);
  const successor = await openPage(context, browser, CONSOLE_URL);
  await signIn(successor, username);
  await waitForText(successor, "belongs to another account");
});

for (const confirmsLogout of [true, false]) {
  test(`after a sign-out the console asks for the password (confirmed: ${confirmsLogout})`, async (context) => {
    const { page, path, username } = await openAs(context, "steward");
    await waitForText(page, `sso:${username}`);
    await clickButton(page, "Sign out");
    await page.locator("#kc-logout").waitFor();
    if (confirmsLogout) {
      await page.locator("#kc-logout").click();
      await waitForText(page, "You are logged out");
    }
    const sessions = await (await callKeycloak(`${path}/sessions`, undefined, "GET")).json();
    assert.equal(sessions.length, confirmsLogout ? 0 : 1);

    await page.goto(CONSOLE_URL.href);
    await clickButton(page, BUTTON);
    await page.locator("#password").waitFor();
  });
}

test("a disabled user's session ends, and they cannot sign in", async (context) => {
  await callKeycloak("/hospital", { accessTokenLifespan: 30 }, "PUT");
  const { page, path, username, issued } = await openAs(context, "steward");
  assert.equal((await page.waitForResponse("**/v1/oidc/refreshes")).status(), 200);
  await callKeycloak(path, { enabled: false }, "PUT");
  assert.equal((await page.waitForResponse("**/v1/oidc/refreshes")).status(), 401);
  await signIn(page, username);
  await waitForText(page, "Account is disabled");
  await page.goto(CONSOLE_URL.href);
  await assert.rejects(callAsAdmin(page, "/v1/session", undefined, issued), /session has expired/);
});

test("a disabled clinician's tablet stops syncing", async (context) => {
  const { page, path, issued, username } = await openAs(context, "clinician", TABLET_URL);
  await waitForText(page, `Signed in as ${username}`);
  const isAccepted = () =>
    callAsAdmin(page, `/v1/devices/${issued.id}/sync`, {}, issued).then(
      () => true,
      (error) => (/"status":401/.test(String(error)) ? false : Promise.reject(error)),
    );
  // The end of the provider's session must not end the refresh token.
  await callKeycloak("/hospital", { ssoSessionMaxLifespan: 2 }, "PUT");
  await setTimeout(6000);
  assert(await isAccepted());
  await callKeycloak("/hospital", { ssoSessionMaxLifespan: 36000 }, "PUT");

  await callKeycloak(path, { enabled: false }, "PUT");
  for (const deadlineMs = Date.now() + 60_000; await isAccepted(); await setTimeout(200)) {
    assert(Date.now() < deadlineMs, "the token did not expire");
  }
});

test("a locked tablet whose clinician is disabled erases its patients", async (context) => {
  const { callApi, getTime, id } = await createCaseload(context, browser);
  const { page: tablet, path, username } = await openAs(context, "clinician", TABLET_URL);
  await waitForText(tablet, `Signed in as ${username}`);
  await callApi("/v1/visits", {
    visits: [{ visitId: username, clinicianId: username, memberId: id, start: getTime(1) }],
  });
  await tablet.reload();
  await waitForText(tablet, "Ruth Berger");
  await lockTablet(tablet);
  await callKeycloak(path, { enabled: false }, "PUT");
  const explanation = tablet.getByText("Its access has ended");
  for (
    const deadlineMs = Date.now() + 60_000;
    !(await explanation.isVisible());
    await setTimeout(500)
  ) {
    assert(Date.now() < deadlineMs, "the locked tablet kept its patients");
    await tablet.evaluate(() => dispatchEvent(new Event("online")));
  }
  assert.doesNotMatch(await dumpStorage(tablet), /Berger/);
});

test("a tablet always asks for the password, and syncs while the provider is down", async (context) => {
  const { callApi, getTime, id } = await createCaseload(context, browser);
  const { page: tablet, username, issued } = await openAs(context, "clinician", TABLET_URL);
  await signOut(tablet);
  // Keycloak keeps no session after an offline sign-in, so another one provides the cookie.
  await tablet.goto(CONSOLE_URL.href);
  await signIn(tablet, username);
  await waitForText(tablet, "in no group that may use the console");
  await tablet.goto(TABLET_URL.href);
  await clickButton(tablet, BUTTON);
  await submitPassword(tablet);
  await waitForText(tablet, `Signed in as ${username}`);

  await stopKeycloak();
  await callApi("/v1/visits", {
    visits: [{ visitId: username, clinicianId: username, memberId: id, start: getTime(1) }],
  });
  await tablet.reload();
  await recordDecision(tablet, "During the outage");
  await waitForText(tablet, "Last accepted");
  const { actions } = await callApi<Schemas["ActionPage"]>(`/v1/members/${id}/actions`);
  assert.deepEqual(
    actions.map(({ deviceId, clinicianId }) => [deviceId, clinicianId]),
    [[issued.id, username]],
  );
});
