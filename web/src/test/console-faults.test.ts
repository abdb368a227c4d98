// Started by ConsoleFaultTest in the cli module.
import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import { chromium, type Page } from "playwright-core";
import type { Schemas } from "../main/shared/schemas";
import { getVariable, TestCluster } from "./cluster";
import { clickButton, TIMEOUT_MS, waitForText } from "./pages";

const cluster = new TestCluster();
const origin = `https://127.0.0.1:${cluster.basePort + 98}`;
const browser = await chromium.launch({
  executablePath: getVariable("CIREDA_CHROMIUM"),
  args: ["--disable-gpu", "--disable-quic"],
});

before(async () => {
  await cluster.startNodes();
  cluster.startBalancer(origin);
});

after(async () => {
  await browser.close();
  await cluster.deleteNodes();
});

async function openTab(context: TestContext, url: string): Promise<Page> {
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  context.after(() => page.close());
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.goto(url);
  return page;
}

async function issueLink(userId: string): Promise<string> {
  await cluster.callApi("/v1/users", { userId, role: "steward" });
  const subject = { kind: "user", id: userId };
  return (await cluster.callApi<Schemas["SignInCode"]>("/v1/sign-in-codes", subject)).link;
}

test("a link that is opened on every node at once signs one tab in", async (context) => {
  const link = await issueLink("raced");
  const outcomes = await Promise.all(
    cluster.readClusterFile().nodes.map(async ({ url }) => {
      const page = await openTab(context, url + link);
      return page.getByText(/^Leader$|already used/).innerText();
    }),
  );
  assert.equal(outcomes.filter((text) => text === "Leader").length, 1);
});

for (const [signal, victim] of [
  ["SIGKILL", "nodeId"],
  ["SIGKILL", "leaderId"],
  ["SIGSTOP", "nodeId"],
] as const) {
  test(`a steward splits a member once, despite ${signal} of the status's ${victim}`, async (context) => {
    const id = `${signal}-${victim}`;
    await cluster.createCaseload(id);
    const page = await openTab(context, origin + (await issueLink(id)));
    const reply = await page.waitForResponse(
      (response) => response.url().endsWith("/v1/status") && response.ok(),
    );
    const status: Schemas["Status"] = await reply.json();
    const node = cluster.readClusterFile().nodes.find((item) => item.id === status[victim]);
    assert(node);
    await page.goto(`${origin}/console/#/split/${id}`);
    await page.getByLabel(`lab: ${id}`).check();
    await page.getByLabel("Target member id").fill(`${id}-b`);
    await page.getByLabel("Reason").fill("Another person");
    await clickButton(page, "Preview");

    await page.route(
      "**/splits",
      async (route) => {
        await route.continue();
        process.kill(node.pid, signal);
      },
      { times: 1 },
    );
    try {
      const outcome = page.getByText("Trace of a split").or(page.getByRole("alert"));
      const deadlineMs = Date.now() + TIMEOUT_MS;
      do {
        assert(Date.now() < deadlineMs, "the split was not confirmed in time");
        await clickButton(page, "Perform split");
      } while ((await outcome.first().innerText()) !== "Trace of a split");

      // Reads need no action by the user.
      await page.getByRole("link", { name: `${id}-b`, exact: true }).click();
      await page.getByRole("article", { name: "hyperkalemia-raas" }).waitFor();
      await page.getByRole("link", { name: "Overview" }).click();
      await waitForText(page.getByRole("row", { name: node.id }), "Unreachable");
      await waitForText(page, "No pharmacy source is registered");
      await page.reload();
      await waitForText(page.getByRole("banner"), id);
    } finally {
      if (signal === "SIGSTOP") {
        process.kill(node.pid, "SIGCONT");
      }
      await cluster.runCommand("start", `--node=${node.id}`, "--timeout=180");
    }
    await waitForText(page.getByRole("row", { name: node.id }), "Ready");
    const { records } = await cluster.callApi<Schemas["AuditPage"]>(`/v1/audit?actor=user:${id}`);
    assert.equal(records.filter(({ operation }) => operation === "splitMember").length, 1);
  });
}
