import Papa from "papaparse";
import type { Schemas } from "../shared/schemas";

export type Link = Schemas["LinkRequest"]["links"][number];

/** `rowNumber` counts from 1, as in a spreadsheet. */
export interface CrosswalkRow {
  rowNumber: number;
  link: Link;
  /** Why the row is not linked. */
  cause?: string;
}

const COLUMNS = ["memberId", "sourceId", "patientId"] as const;
const DELIMITERS = [",", ";", "\t", "|"];
const MAX_HEADER_ROW_NUMBER = 20;
const MAX_ID_BYTES = 128;

function normalizeHeading(heading: string): string {
  return heading
    .normalize("NFKC")
    .toLowerCase()
    .replace(/[^a-z]/g, "");
}

function findHeader(text: string) {
  for (const delimiter of DELIMITERS) {
    const { data } = Papa.parse<string[]>(text, { delimiter, preview: MAX_HEADER_ROW_NUMBER });
    const rows = data.map((cells) => cells.map(normalizeHeading));
    const index = rows.findIndex((row) => row.includes("memberid") && row.includes("patientid"));
    const headings = rows[index];
    if (headings) {
      return { delimiter, index, headings };
    }
  }
  throw new Error("The file has no header row with the columns memberId and patientId.");
}

function findIdError(column: string, id: string): string | undefined {
  if (!id) {
    return `${column} is empty`;
  }
  if (/^\d([.,]\d+)?E\+\d+$/i.test(id) || /^\d+[.,]0+$/.test(id)) {
    return `${column} was saved as a number; format the column as text`;
  }
  if (id.includes("\uFFFD")) {
    return `${column} is not UTF-8; save the file as CSV UTF-8`;
  }
  return /\p{Cc}|^\.\.?$/u.test(id) || new TextEncoder().encode(id).length > MAX_ID_BYTES
    ? `${column} is not an id of at most ${MAX_ID_BYTES} bytes without control characters`
    : undefined;
}

/** `defaultSourceId` applies to a file without the column sourceId. */
export function parseCrosswalk(fileText: string, defaultSourceId: string): CrosswalkRow[] {
  const text = fileText.replace(/\r\n?/g, "\n");
  const { delimiter, index: headerIndex, headings } = findHeader(text);
  for (const column of COLUMNS) {
    if (headings.filter((heading) => heading === column.toLowerCase()).length > 1) {
      throw new Error(`The header row has the column ${column} twice.`);
    }
  }
  if (!headings.includes("sourceid") && !defaultSourceId) {
    throw new Error("The file has no column sourceId. Add it, or first select the source above.");
  }
  const { data, errors } = Papa.parse<string[]>(text, { delimiter });
  if (errors[0]) {
    throw new Error(`Row ${(errors[0].row ?? 0) + 1}: ${errors[0].message}.`);
  }
  const rows = data.flatMap((cells, index): CrosswalkRow[] => {
    if (index <= headerIndex || cells.every((cell) => !cell.trim())) {
      return [];
    }
    const readCell = (heading: string) => cells[headings.indexOf(heading)]?.trim() ?? "";
    const link = {
      memberId: readCell("memberid"),
      sourceId: headings.includes("sourceid") ? readCell("sourceid") : defaultSourceId,
      patientId: readCell("patientid"),
    };
    const cause = cells.slice(headings.length).some((cell) => cell.trim())
      ? "the row has more cells than the header"
      : COLUMNS.map((column) => findIdError(column, link[column])).find(Boolean);
    return [{ rowNumber: index + 1, link, cause }];
  });
  return refuseAmbiguousRows(rows);
}

/** Refuses every row of a patient whom the file gives to several members. */
function refuseAmbiguousRows(rows: CrosswalkRow[]): CrosswalkRow[] {
  const formatKey = ({ link }: CrosswalkRow) => `${link.sourceId}\0${link.patientId}`;
  const memberIds = new Map<string, Set<string>>();
  for (const row of rows.filter(({ cause }) => !cause)) {
    const key = formatKey(row);
    memberIds.set(key, (memberIds.get(key) ?? new Set<string>()).add(row.link.memberId));
  }
  return rows.map((row) =>
    !row.cause && (memberIds.get(formatKey(row))?.size ?? 0) > 1
      ? { ...row, cause: "another row gives this patient to another member" }
      : row,
  );
}
