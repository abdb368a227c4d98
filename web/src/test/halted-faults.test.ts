// Started by HaltedReplicasTest in the cli module.
import assert from "node:assert/strict";
import { mkdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { getVariable, launchForRestores, recordDecision, TestCluster } from "./cluster";
import { clickButton, syncUntilVisible, waitForText } from "./pages";

const haltedId = getVariable("CIREDA_HALTED_ID");
const servedId = getVariable("CIREDA_SERVED_ID");

test("a halted partition keeps its member's package and decision, beside new advice for another", async (context) => {
  const cluster = new TestCluster();
  const openProfile = await launchForRestores(context, cluster);
  await cluster.createCaseload(haltedId);
  await cluster.createCaseload(servedId);
  await cluster.callApi("/v1/visits", {
    visits: [
      { visitId: "later", clinicianId: haltedId, memberId: servedId, start: new Date().toJSON() },
    ],
  });
  const tablet = await openProfile();
  const visits = tablet.getByRole("navigation");
  await cluster.signIn(tablet, getVariable("CIREDA_DEVICE_ID"), haltedId);

  await tablet.context().setOffline(true);
  await cluster.sendPotassium(servedId, 2);
  await cluster.runCommand("stop");
  const lockFile = join(
    cluster.directory,
    "n1/data/stores",
    getVariable("CIREDA_HALTED_STORE"),
    "LOCK",
  );
  rmSync(lockFile);
  mkdirSync(lockFile);
  await cluster.runCommand("start", "--no-wait");
  await clickButton(visits, haltedId);
  await recordDecision(tablet, "during the halt");
  await tablet.context().setOffline(false);
  await syncUntilVisible(tablet.getByText("Not downloaded yet: 1 package"));

  await clickButton(visits, servedId);
  await waitForText(tablet.getByRole("article"), "6.52");
  await clickButton(visits, haltedId);
  await waitForText(tablet.getByRole("article"), "6.51");
  await waitForText(tablet, "1 decision to send");

  rmSync(lockFile, { recursive: true });
  await syncUntilVisible(tablet.getByText("Nothing to send"));
  await tablet.getByText("Not downloaded yet").waitFor({ state: "detached" });
  assert.deepEqual(await cluster.listNotes(haltedId), ["during the halt"]);
});
