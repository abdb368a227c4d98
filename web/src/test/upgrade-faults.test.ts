// Started by ReleasedClientsTest in the cli module.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { getVariable, launchForRestores, recordDecision, TestCluster } from "./cluster";
import { clickButton, waitForSync, waitForText } from "./pages";
import { stopUnlocking } from "./passphrase";

const UPLOAD_ROUTE = "**/v1/**";

test("the app of 0.4.0 sends its unsent and sealed actions, upgraded or not", async (context) => {
  const cluster = new TestCluster();
  cluster.command = [getVariable("CIREDA_RELEASED_COMMAND")];
  const openTablet = await launchForRestores(context, cluster);
  async function decideOffline(id: string): Promise<Page> {
    await cluster.createCaseload(id);
    const tablet = await openTablet();
    await cluster.signIn(tablet, id, id);
    await tablet.route(UPLOAD_ROUTE, (route) => route.abort());
    await recordDecision(tablet, `note of ${id}`);
    return tablet;
  }
  const released = await decideOffline("released");
  const upgraded = await decideOffline("upgraded");
  const locked = await decideOffline("locked");
  await stopUnlocking(locked);
  await clickButton(locked, "Lock");
  await waitForText(locked, "1 unsent decision");

  await cluster.runCommand("stop");
  cluster.command = JSON.parse(getVariable("CIREDA_COMMAND"));
  await cluster.runCommand("start", "--timeout=180");
  assert.deepEqual(await cluster.listNotes("locked"), []);

  await released.unroute(UPLOAD_ROUTE);
  await waitForSync(released, () => clickButton(released, "Sync now"));

  await upgraded.reload();
  await waitForText(upgraded, "waiting to sync");
  await upgraded.unroute(UPLOAD_ROUTE);
  await waitForSync(upgraded, () => clickButton(upgraded, "Sync now"));

  await locked.reload();
  await waitForText(locked, "1 unsent decision");
  await locked.unroute(UPLOAD_ROUTE);
  await locked.getByText("1 unsent decision").waitFor({ state: "detached" });

  for (const id of ["released", "upgraded", "locked"]) {
    assert.deepEqual(
      (await cluster.listActions(id)).map(({ clinicianId, outcome, note }) => [
        clinicianId,
        outcome,
        note,
      ]),
      [[id, "applied", `note of ${id}`]],
    );
  }
});
