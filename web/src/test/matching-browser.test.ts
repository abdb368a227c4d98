// Started by MatchConsoleTest in the cli module, which has imported the feeds.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { checkLayout, launchBrowser, openConsole } from "./demo";
import { clickButton, waitForText } from "./pages";

const browser = await launchBrowser();
after(() => browser.close());

test("a steward links and merges until the alert appears", async (context) => {
  const page = await openConsole(context, browser, "steward", "patients");
  const candidates = page.getByRole("region", { name: "Candidates" });
  const openCandidate = (record: string, member: string) =>
    candidates
      .getByRole("row", { name: record })
      .filter({ has: page.getByRole("link", { name: member, exact: true }) })
      .getByRole("link", { name: "Compare" })
      .click();
  async function decideCandidate(button: string, reason: string) {
    await page.getByLabel("How you know").fill(reason);
    await clickButton(page, button);
    await page.getByRole("link", { name: "Back to the candidates" }).click();
  }

  await waitForText(candidates, "OKAFRO");
  await checkLayout(page, "candidates");
  await openCandidate("lab: L-1", "m-ruth");
  await waitForText(page.getByRole("row", { name: "RUTH OKAFRO" }), "Nickname or spelling");
  await waitForText(page, "The member would gain 1 fact");
  await page.getByLabel("How you know").fill("Undecided");
  await page.getByLabel("How you know").press("Enter");
  await decideCandidate("Same person: link", "The lab confirmed the address");

  await openCandidate("lab: L-3", "m-al");
  await decideCandidate("Different people", "Another address");

  await openCandidate("Ruthie Okafor", "m-ruth");
  const change = page.getByRole("row", { name: "metformin-renal" });
  await waitForText(change, "Issued");
  await waitForText(change, "Critical");
  await checkLayout(page, "merge-preview");
  await decideCandidate("Same person: merge", "Enrolled twice");
  await waitForText(candidates, "None.");

  const crosswalk = "Member ID;Source ID;Patient ID\r\nm-al;lab;L-4\r\nm-al;clinic;c-9\r\n";
  await page.getByLabel("Crosswalk file").setInputFiles({
    name: "crosswalk.csv",
    mimeType: "text/csv",
    buffer: Buffer.from(`\uFEFF${crosswalk}`, "utf16le"),
  });
  await page.getByLabel("Where the file comes from").fill("The clinic's list");
  await clickButton(page, "Import");
  await waitForText(
    page,
    "Linked 0 patients; 0 linked before; 1 refused; 1 id linked that the source has never sent.",
  );
  await waitForText(page.getByRole("row", { name: "clinic: c-9" }), "no such patient");
  await waitForText(page.getByRole("row", { name: "lab: L-4" }), "birth date");

  await page.getByRole("link", { name: "lab", exact: true }).click();
  await page.getByRole("row", { name: "BERT SMITH" }).getByRole("link").click();
  await waitForText(page, "No member matches.");
  await page.getByLabel("Name", { exact: true }).fill("bauer");
  await clickButton(page, "Search");
  await page.getByRole("link", { name: "Compare" }).click();
  await waitForText(page.getByRole("row", { name: "1950-03-02" }), "Day and month swapped");

  await page.getByRole("link", { name: "Members" }).click();
  // The previous page has a field of the same label.
  await page.getByRole("heading", { name: "Members", exact: true }).waitFor();
  await page.getByLabel("Name", { exact: true }).fill("okafor ru");
  await page.getByLabel("Birth date").fill("1941-11-23");
  await clickButton(page, "Search");
  await page.getByRole("link", { name: "m-ruth", exact: true }).click();
  await waitForText(page.getByRole("article", { name: "metformin-renal" }), "Critical");
  assert.equal(await page.getByRole("region", { name: "this member?" }).count(), 0);

  const auditor = await openConsole(context, browser, "auditor", "members/m-ida");
  await waitForText(auditor, "automatically, by Social Security number (match policy 2)");
  await auditor.getByRole("link", { name: "Audit", exact: true }).first().click();
  await waitForText(
    auditor.getByRole("row", { name: "The lab confirmed the address" }),
    "steward-",
  );
  await waitForText(auditor.getByRole("row", { name: "Enrolled twice" }), "Merge members");
  await waitForText(auditor.getByRole("row", { name: "linked lab/L-2" }), "matcher");
});
