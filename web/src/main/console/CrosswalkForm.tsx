import { useRef, useState } from "preact/hooks";
import { Field, Form, type FormValues, Notice } from "../shared/components";
import { formatCount } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import { type CrosswalkRow, parseCrosswalk } from "./crosswalk";
import { formatIdentifier } from "./edits";
import { sendWrite } from "./session";
import { Table } from "./tables";

/** Small enough that a request delays no sync. */
const BATCH_ROW_COUNT = 250;

interface Progress {
  linkedCount: number;
  alreadyLinkedCount: number;
  unsentCount: number;
  refusedRows: CrosswalkRow[];
  /** Linked, but their source has not sent the patient id. */
  unknownRows: CrosswalkRow[];
}

/** Unlike `File.text`, a reader follows a UTF-16 byte order mark. */
function readText(file: File): Promise<string> {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(reader.result as string);
    reader.onerror = () => reject(reader.error);
    reader.readAsText(file);
  });
}

function RowTable({ rows, causeHeading }: { rows: CrosswalkRow[]; causeHeading: string }) {
  return rows.length === 0 ? null : (
    <Table
      rows={rows.toSorted((first, second) => first.rowNumber - second.rowNumber)}
      columns={{
        Row: (row) => row.rowNumber,
        Patient: (row) => formatIdentifier(row.link),
        Member: (row) => row.link.memberId,
        [causeHeading]: (row) => row.cause,
      }}
    />
  );
}

function ProgressReport(progress: Progress) {
  const { linkedCount, alreadyLinkedCount, unsentCount, refusedRows, unknownRows } = progress;
  const hasWarning = unsentCount + refusedRows.length + unknownRows.length > 0;
  return (
    <>
      <Notice tone={hasWarning ? "warning" : "success"}>
        Linked {formatCount(linkedCount, "patient")}; {alreadyLinkedCount.toLocaleString()} linked
        before; {refusedRows.length.toLocaleString()} refused
        {unknownRows.length > 0 &&
          `; ${formatCount(unknownRows.length, "id")} linked that the source has never sent`}
        {unsentCount > 0 && `; ${unsentCount.toLocaleString()} not sent yet`}.
      </Notice>
      {unsentCount === 0 && (
        <>
          <RowTable rows={refusedRows} causeHeading="Refused because" />
          <RowTable rows={unknownRows} causeHeading="Check the id, because" />
        </>
      )}
    </>
  );
}

export function CrosswalkForm({ sourceId, onImport }: { sourceId: string; onImport(): void }) {
  const fileInput = useRef<HTMLInputElement>(null);
  const [progress, setProgress] = useState<Progress>();

  async function importFile({ getText }: FormValues) {
    setProgress(undefined);
    const file = fileInput.current?.files?.[0] as File;
    const rows = parseCrosswalk(await readText(file), sourceId);
    const validRows = rows.filter((row) => !row.cause);
    const next: Progress = {
      linkedCount: 0,
      alreadyLinkedCount: 0,
      unsentCount: validRows.length,
      refusedRows: rows.filter((row) => row.cause),
      unknownRows: [],
    };
    for (let start = 0; start < validRows.length; start += BATCH_ROW_COUNT) {
      setProgress({ ...next });
      const batch = validRows.slice(start, start + BATCH_ROW_COUNT);
      const { links } = await sendWrite<Schemas["LinkReply"]>("/v1/identity/links", {
        links: batch.map((row) => row.link),
        reason: getText("reason"),
      });
      batch.forEach((row, index) => {
        const { status, cause } = links[index] as (typeof links)[number];
        if (status === "refused") {
          next.refusedRows.push({ ...row, cause });
        } else if (cause) {
          next.unknownRows.push({ ...row, cause });
        } else {
          next[`${status}Count`]++;
        }
      });
      next.unsentCount -= batch.length;
    }
    setProgress(next);
    onImport();
  }

  return (
    <>
      <p class="muted">
        A CSV file with the columns memberId, patientId and{" "}
        {sourceId ? `optionally sourceId, which defaults to ${sourceId}` : "sourceId"}. It is safe
        to import a file again.
      </p>
      <Form onSubmit={importFile}>
        <label>
          Crosswalk file
          <input ref={fileInput} type="file" accept=".csv,.tsv,.txt" required />
        </label>
        <Field label="Where the file comes from" name="reason" required />
        <button type="submit">Import</button>
      </Form>
      {progress && <ProgressReport {...progress} />}
    </>
  );
}
