// Started by ConsoleSessionTest in the cli module.
import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import type { Page } from "playwright-core";
import type { Schemas } from "../main/shared/schemas";
import { createCaseload, openCaseload } from "./caseload";
import {
  callAsAdmin,
  checkLayout,
  issueSignInFragment,
  launchBrowser,
  openConsole,
  openRoute,
} from "./demo";
import { clickButton, waitForSync, waitForText } from "./pages";
import { createStewardCase } from "./steward";

const browser = await launchBrowser();
after(() => browser.close());

async function registerUser(page: Page, userId: string): Promise<string> {
  const user = { userId, role: "admin" };
  return (await callAsAdmin<Schemas["Registration"]>(page, "/v1/users", user)).token;
}

async function signIn(page: Page, userId: string): Promise<void> {
  await page.getByLabel("token").fill(await registerUser(page, userId));
  await clickButton(page, "Sign in");
  await waitForText(page.getByRole("banner"), userId);
}

describe("a session of the console", { concurrency: 3 }, () => {
  for (const parameter of ["code", "token"]) {
    test(`cannot be reopened from a link with a ${parameter} after a sign-out`, async (context) => {
      const page = await openConsole(context, browser, "auditor", "");
      const userId = crypto.randomUUID();
      const token = await registerUser(page, userId);
      const fragment =
        parameter === "code" ? await issueSignInFragment(page, "user", userId) : `#token=${token}`;
      const link = new URL(fragment, page.url()).href;
      await page.goto(link);
      await waitForText(page.getByRole("banner"), userId);
      const revocation = parameter === "token" && page.waitForResponse("**/session/revocation");
      await clickButton(page, "Sign out");
      await revocation;

      await page.goto(link);
      await waitForText(page, "Ask for a new one");
      await page.getByLabel("token").waitFor();
      const isTokenValid = await callAsAdmin(page, "/v1/session", undefined, { token }).then(
        () => true,
        () => false,
      );
      assert.equal(isTokenValid, !link.includes(token));
    });
  }

  test("cannot be reopened from a link after another link replaced it", async (context) => {
    const page = await openConsole(context, browser, "auditor", "");
    const userId = crypto.randomUUID();
    const link = new URL(`#token=${await registerUser(page, `ann-${userId}`)}`, page.url()).href;
    await page.goto(link);
    await waitForText(page.getByRole("banner"), `ann-${userId}`);
    await page.goto(new URL(`#token=${await registerUser(page, `bob-${userId}`)}`, link).href);
    await waitForText(page.getByRole("banner"), `bob-${userId}`);
    await clickButton(page, "Sign out");
    await page.getByLabel("token").waitFor();

    await page.goto(link);
    await waitForText(page, /Ask for a new one|^Sign out$/);
    assert.equal(await page.getByRole("banner").count(), 0);
  });

  test("keeps drafts for their author only", async (context) => {
    const { id, sendLabBatch } = await createStewardCase(context, browser);
    await sendLabBatch({ quarantine: [{ quarantineId: "q", cause: "No patient" }] });
    const page = await openConsole(context, browser, "auditor", `quarantine/lab-${id}`);
    const reason = page.getByLabel("Reason for not loading it");
    await clickButton(page, "Sign out");
    await signIn(page, `ann-${id}`);
    await reason.fill("Ann's draft");
    await callAsAdmin(page, "/v1/credentials/revocations", { kind: "user", id: `ann-${id}` });
    await page.reload();

    await signIn(page, `bob-${id}`);
    assert.equal(await reason.inputValue(), "");
    await clickButton(page, "Sign out");
    await signIn(page, `ann-${id}`);
    assert.equal(await reason.inputValue(), "Ann's draft");
  });

  test("offers a role only what it may use", async (context) => {
    const { id, sendLabBatch } = await createStewardCase(context, browser);
    await sendLabBatch({ quarantine: [{ quarantineId: "q", cause: "No patient" }] });
    for (const [role, forbidden] of [
      ["auditor", /^(Split this member|Resolve|Validate|Preview)$/],
      ["steward", /^(Audit|Audit trail|Validate)$/],
    ] as const) {
      const page = await openConsole(context, browser, role, "");
      for (const [route, text] of [
        [`members/${id}`, "Ruth Berger"],
        [`quarantine/lab-${id}`, "No patient"],
        ["rules", "metformin-renal"],
        [role === "auditor" ? `split/${id}` : "audit", "cannot use this page"],
      ] as const) {
        await openRoute(page, route);
        await waitForText(page, text);
        assert.deepEqual(await page.getByText(forbidden).allInnerTexts(), []);
      }
    }
  });

  test("leaves most of a phone's screen to the page", async (context) => {
    const page = await openConsole(context, browser, "admin", "members");
    await page.setViewportSize({ width: 360, height: 640 });
    const header = await page.getByRole("banner").boundingBox();
    assert(header && header.height < 640 / 5, `the header's height is ${header?.height}`);
  });
});

test("an admin finds a clinician's device, sees its members, revokes it and enrols another", async (context) => {
  const { tablet, id } = await openCaseload(context, browser);
  // The second of these syncs lists what the first did, and renews the package.
  await waitForSync(tablet, () => clickButton(tablet, "Sync now"));
  await waitForSync(tablet, () => clickButton(tablet, "Sync now"));
  const page = await openConsole(context, browser, "admin", "devices");
  page.on("dialog", (dialog) => dialog.accept());
  await page.getByLabel("Used by clinician").fill(id);
  await clickButton(page, "Filter");
  await page.getByRole("link", { name: id }).click();
  await page
    .getByRole("region", { name: "Members that it may hold" })
    .getByRole("link", { name: id })
    .waitFor();
  await checkLayout(page, "console-device");
  await clickButton(page, "Revoke");
  await waitForText(page, "Revoked");
  await tablet.reload();
  await waitForText(tablet, "This tablet needs a new token");

  await page.getByRole("link", { name: "Devices" }).click();
  await page.getByLabel("Device", { exact: true }).fill(`${id}-2`);
  await page.getByLabel("For clinician").fill(id);
  await page.getByLabel("Expires").fill("2100-01-01T00:00");
  await clickButton(page, "Enrol");
  await clickButton(page, "Create a sign-in link");
  await waitForText(page, "Valid until");
  await tablet.goto(await page.getByLabel("This link works once").inputValue());
  await waitForText(tablet, "Ruth Berger");
});

test("a scheduler whom an admin has registered schedules and cancels a visit", async (context) => {
  const { id } = await createCaseload(context, browser);
  const page = await openConsole(context, browser, "admin", `users/${id}`);
  page.on("dialog", (dialog) => dialog.accept());
  await page.getByLabel("User", { exact: true }).fill(id);
  await clickButton(page, "Register");
  await clickButton(page, "Create a sign-in link");
  await checkLayout(page, "console-users");
  await page.goto(await page.getByLabel("This link works once").inputValue());

  await page.getByLabel("Clinician id").fill(`${id}-b`);
  assert.deepEqual(await page.getByRole("navigation").getByRole("link").allInnerTexts(), [
    "Visits",
  ]);
  await clickButton(page, "Show visits");
  await page.getByLabel("Member id").fill(id);
  await page.getByLabel("Start").fill("2100-01-01T09:00");
  await clickButton(page, "Schedule");
  await waitForText(page.getByRole("table"), id);
  await checkLayout(page, "console-visits");
  await clickButton(page, "Cancel the visit");
  await page.getByRole("table").waitFor({ state: "detached" });
});
