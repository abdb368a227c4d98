// Started by ReleasedClientsTest in the cli module.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { getVariable, launchForRestores, recordDecision, TestCluster } from "./cluster";
import { clickButton, waitForSync, waitForText } from "./pages";
import { stopUnlocking } from "./passphrase";

const UPLOAD_ROUTE = "**/v1/**";

test("the app of the last release sends its unsent and sealed actions, upgraded or not", async (context) => {
  const cluster = new TestCluster();
  cluster.command = [getVariable("CIREDA_RELEASED_COMMAND")];
  const openTablet = await launchForRestores(context, cluster);
  async function decideOffline(id: string): Promise<Page> {
    await cluster.createCaseload(id);
    const tablet = await openTablet();
    await cluster.signIn(tablet, id, id);
    await tablet.route(UPLOAD_ROUTE, (route) => route.abort());
    await recordDecision(tablet, `note of ${id}`);
    await tablet.getByRole("tab", { name: "Vitals" }).click();
    await tablet.getByRole("textbox", { name: "Weight" }).fill("160");
    await clickButton(tablet, "Save vitals");
    await waitForText(tablet, "1 decision and 1 finding to send");
    return tablet;
  }
  const released = await decideOffline("released");
  const upgraded = await decideOffline("upgraded");
  const locked = await decideOffline("locked");
  await stopUnlocking(locked);
  await clickButton(locked, "Lock");
  await waitForText(locked, "2 unsent decisions");
  const handedOver = await decideOffline("handed-over");
  await cluster.callApi("/v1/credentials/revocations", { kind: "device", id: "handed-over" });
  await handedOver.route(/storage-key|redemptions/, (route) => route.continue());
  await handedOver.goto(handedOver.url() + (await cluster.registerDevice("next", "next")));
  await waitForText(handedOver, "Signed in as next");

  await cluster.runCommand("stop");
  cluster.command = JSON.parse(getVariable("CIREDA_COMMAND"));
  await cluster.runCommand("start", "--timeout=180");
  const ids = ["released", "upgraded", "locked", "handed-over"];
  assert.deepEqual((await Promise.all(ids.map((id) => cluster.listActions(id)))).flat(), []);

  await released.unroute(UPLOAD_ROUTE);
  await waitForSync(released, () => clickButton(released, "Sync now"));

  await upgraded.reload();
  await waitForText(upgraded, "waiting to sync");
  await upgraded.unroute(UPLOAD_ROUTE);
  await waitForSync(upgraded, () => clickButton(upgraded, "Sync now"));

  await locked.reload();
  await waitForText(locked, "2 unsent decisions");
  await locked.unroute(UPLOAD_ROUTE);
  await locked.getByText("unsent decision").waitFor({ state: "detached" });

  await handedOver.reload();
  await waitForText(handedOver, "2 decisions to send");
  await handedOver.unroute(UPLOAD_ROUTE);
  await waitForSync(handedOver, () => clickButton(handedOver, "Sync now"));

  for (const id of ids) {
    assert.deepEqual(
      (await cluster.listActions(id)).map(({ clinicianId, outcome, note, observation }) => [
        clinicianId,
        outcome,
        note ?? observation?.value,
      ]),
      [
        [id, "applied", `note of ${id}`],
        [id, "applied", 160],
      ],
    );
  }
});
