// Started by TabletAppFaultTest in the cli module.
import assert from "node:assert/strict";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { after, before, type TestContext, test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { chromium, type Page } from "playwright-core";
import { Wire } from "../main/tablet/wire";
import { getVariable, recordDecision, runProgram, submitDecision, TestCluster } from "./cluster";
import { clickButton, TIMEOUT_MS, waitForText, waitUntilIdle } from "./pages";
import { unlockAutomatically } from "./passphrase";

const PUBLIC_NAME = "127.0.0.2";
const cluster = new TestCluster();
const origin = `https://${PUBLIC_NAME}:${cluster.basePort + 98}`;
// Chromium reads the user's trusted authorities from this directory of $HOME.
const trustDirectory = join(cluster.rootDirectory, ".pki/nssdb");

before(async () => {
  await cluster.startNodes(`--public-name=${PUBLIC_NAME}`);
  cluster.startBalancer(origin);
  mkdirSync(trustDirectory, { recursive: true });
  await runCertutil("-N", "--empty-password");
  await trustAuthority("cireda");
});

async function runCertutil(...args: string[]): Promise<void> {
  await runProgram(getVariable("CIREDA_CERTUTIL"), ["-d", `sql:${trustDirectory}`, ...args]);
}

async function trustAuthority(name: string): Promise<void> {
  await runCertutil("-A", "-n", name, "-t", "C,,", "-i", join(cluster.directory, "ca.pem"));
}

after(async () => {
  await cluster.deleteNodes();
});

/** Starts a browser on the profile `id`, with no option that relaxes the checks of TLS. */
async function launchProfile(context: TestContext, id: string, args: string[] = []): Promise<Page> {
  const profile = await chromium.launchPersistentContext(join(cluster.rootDirectory, id), {
    executablePath: getVariable("CIREDA_CHROMIUM"),
    args: ["--disable-gpu", "--disable-quic", ...args],
    env: { ...process.env, HOME: cluster.rootDirectory },
  });
  context.after(() => profile.close());
  await unlockAutomatically(profile);
  profile.setDefaultTimeout(TIMEOUT_MS);
  return profile.newPage();
}

async function openTablet(context: TestContext, id: string, url = origin): Promise<Page> {
  await cluster.createCaseload(id);
  const tablet = await launchProfile(context, id);
  await tablet.goto(`${url}/tablet/${await cluster.registerDevice(id, id)}`);
  await tablet.getByRole("article").first().waitFor();
  await tablet.evaluate(async () => void (await navigator.serviceWorker.ready));
  await waitUntilIdle(tablet);
  return tablet;
}

test("a decision survives a kill of the browser", async (context) => {
  const tablet = await openTablet(context, "killed");
  const session = await tablet.context().browser()?.newBrowserCDPSession();
  assert(session);
  const { processInfo } = await session.send("SystemInfo.getProcessInfo");
  const browserId = processInfo.find(({ type }) => type === "browser")?.id;
  assert(browserId);
  await tablet.route("**/sync", (route) => route.abort());
  await recordDecision(tablet, "before the kill");
  // Playwright starts the browser as the leader of a new process group.
  process.kill(-browserId, "SIGKILL");
  await tablet.context().waitForEvent("close");

  const restarted = await launchProfile(context, "killed");
  await restarted.goto(`${origin}/tablet/`);
  await waitForText(restarted, "Last accepted");
  assert.deepEqual(await cluster.listNotes("killed"), ["before the kill"]);
});

test("a reply without a halted partition keeps its packages and the undecided decision", async (context) => {
  const tablet = await openTablet(context, "halted");
  const reply = {
    systemTime: BigInt(Date.now()) * 1000n,
    clinicianId: "halted",
    unavailableCount: 1,
  };
  const body = toBinary(
    Wire.IncrementalReplySchema,
    create(Wire.IncrementalReplySchema, { head: { reply } }),
  );
  await tablet.route("**/sync", (route) =>
    route.fulfill({ status: 202, contentType: "application/x-protobuf", body: Buffer.from(body) }),
  );
  await recordDecision(tablet, "during the halt");
  await waitForText(tablet, "Not downloaded yet: 1 package");
  await waitForText(tablet, "1 decision to send");
  await tablet.getByRole("article").first().waitFor();

  await tablet.unroute("**/sync");
  await tablet.reload();
  await waitForText(tablet, "Nothing to send");
  assert.deepEqual(await cluster.listNotes("halted"), ["during the halt"]);
});

test("each address of the app loads offline after a restart of the browser", async (context) => {
  await (await openTablet(context, "offline")).context().close();
  const tablet = await launchProfile(context, "offline", ["--host-resolver-rules=MAP * ~NOTFOUND"]);
  for (const path of ["/tablet/", "/tablet/index.html", "/tablet"]) {
    await tablet.goto(origin + path);
    await waitForText(tablet, "The server cannot be reached");
    await recordDecision(tablet, path);
  }
  await waitForText(tablet, "3 decisions to send");
});

test("full storage refuses a decision visibly, and keeps its form", async (context) => {
  await (await openTablet(context, "full")).context().close();
  // A running browser caches the space that is left.
  const tablet = await launchProfile(context, "full");
  const session = await tablet.context().newCDPSession(tablet);
  await session.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 1 });
  await tablet.goto(`${origin}/tablet/`);
  await submitDecision(tablet, "on a full disk");
  await waitForText(tablet.getByRole("article"), "storage is full");
  await waitForText(tablet, "Nothing to send");

  await session.send("Storage.overrideQuotaForOrigin", { origin });
  await clickButton(tablet, "Confirm accept");
  await waitForText(tablet, "Last accepted");
  assert.deepEqual(await cluster.listNotes("full"), ["on a full disk"]);
});

for (const signal of ["SIGKILL", "SIGSTOP"]) {
  test(`the app fails over behind the load balancer from each node after ${signal}`, async (context) => {
    const name = `balanced-${signal}`;
    const tablet = await openTablet(context, name);
    const { nodes } = cluster.readClusterFile();
    for (const { id, pid } of nodes) {
      process.kill(pid, signal);
      try {
        await clickButton(tablet, "Work offline");
        await recordDecision(tablet, id);
        await waitForText(tablet, "1 decision to send");
        await clickButton(tablet, "Go online");
        await waitForText(tablet, "Nothing to send");
      } finally {
        if (signal === "SIGSTOP") {
          process.kill(pid, "SIGCONT");
        }
      }
      await cluster.runCommand("start", "--timeout=180");
    }
    assert.deepEqual(
      await cluster.listNotes(name),
      nodes.map(({ id }) => id),
    );
  });
}

test("decisions wait until the browser trusts a restored cluster's authority", async (context) => {
  const nodeUrl = `https://127.0.0.1:${cluster.basePort}`;
  const tablet = await openTablet(context, "restored", nodeUrl);
  await cluster.createBackup();
  await recordDecision(tablet, "lost");
  await waitForText(tablet, "Last accepted");
  await cluster.restoreBackup();
  await tablet.reload();
  await waitForText(tablet, "The server cannot be reached");
  await recordDecision(tablet, "untrusted");
  await tablet.context().close();

  await trustAuthority("restored");
  const restarted = await launchProfile(context, "restored");
  await restarted.goto(`${nodeUrl}/tablet/${await cluster.registerDevice("restored", "restored")}`);
  await waitForText(restarted, "Nothing to send");
  assert.deepEqual(await cluster.listNotes("restored"), ["lost", "untrusted"]);
});
