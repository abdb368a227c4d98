// Started by ConsoleSessionTest in the cli module.
import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import type { Page } from "playwright-core";
import type { Schemas } from "../main/shared/schemas";
import { callAsAdmin, issueSignInFragment, launchBrowser, openConsole } from "./demo";
import { clickButton, waitForText } from "./pages";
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
        await page.goto(new URL(`#/${route}`, page.url()).href);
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
