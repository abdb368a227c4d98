import assert from "node:assert/strict";
import { test } from "node:test";
import { parseCrosswalk } from "../main/console/crosswalk";

const formatRows = (text: string, sourceId = "") =>
  parseCrosswalk(text, sourceId).map(
    ({ rowNumber, link, cause }) =>
      `${rowNumber} ${cause ?? `${link.memberId} ${link.sourceId} ${link.patientId}`}`,
  );

test("reads a crosswalk as spreadsheets save it", () => {
  const text =
    'Links, March\r\n\r\nPatient ID;Note;member_id\r\n 007 ;"a;b";m-1\r\n;;\r\n8;;m-2;\n';
  assert.deepEqual(formatRows(text, "lab"), ["4 m-1 lab 007", "6 m-2 lab 8"]);
});

test("refuses the rows that could link another patient", () => {
  const rows = ["m,lab,1.2E+11", "m,lab,1,234", "m,lab,", "m,lab,p", "n,lab,p", "m,rx,p"];
  assert.deepEqual(formatRows(["memberId,sourceId,patientId", ...rows].join("\n")), [
    "2 patientId was saved as a number; format the column as text",
    "3 the row has more cells than the header",
    "4 patientId is empty",
    "5 another row gives this patient to another member",
    "6 another row gives this patient to another member",
    "7 m rx p",
  ]);
});

test("names the cause for a file that it cannot read", () => {
  assert.throws(() => formatRows("m-1,lab,p"), /no header row/);
  assert.throws(() => formatRows("memberId,patientId\nm,p"), /no column sourceId/);
  assert.throws(() => formatRows("memberId,patientId,patientId", "lab"), /patientId twice/);
  assert.throws(() => formatRows('memberId,patientId\nm,"p\nn,q', "lab"), /Row 2: Quoted/);
});
