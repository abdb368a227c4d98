import { useState } from "preact/hooks";
import { Badge, Field, Form, type FormValues, Time, VerdictText } from "../shared/components";
import { formatCount } from "../shared/format";
import { ApiError, appendQuery, encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { ActionSummary } from "./actions";
import { loadSurvivor, ReviewAftermath, VerdictCause } from "./conflicts";
import { loadJoined, PagedQuery, Query } from "./queries";
import { ResolutionForm } from "./ResolutionForm";
import { navigateTo } from "./routes";
import { sendWrite } from "./session";
import { FindingText, MemberLink, Table } from "./tables";

type Review = Schemas["ReviewPage"]["items"][number];

const CAUSES = {
  split: "The decision was applied, but the member was later split.",
  retraction: "The decision was applied, but its evidence was later retracted or corrected.",
  restore: "The decision was rejected, because its package was lost in a restore from a backup.",
  sequenceReuse:
    "This is the device's first decision after a restore, and may have the number of a lost one. Ask its clinicians for their decisions since the backup.",
  undecryptable:
    "The tablet keeps these decisions. Have their author sign in on it with their earlier passphrase.",
};

function isFindingReview(review: Review): boolean {
  return "action" in review && !!review.action.observation && review.cause !== "sequenceReuse";
}

function FilingFields({ review }: { review: Review }) {
  return (
    <>
      <Field label="File under member" name="fileUnder" placeholder="Member id" />
      {"action" in review && review.action.kind === "retract" && (
        <Field label="Retracted finding, if several fit" name="recordId" placeholder="Record id" />
      )}
      <label class="choice">
        <input type="checkbox" name="discard" />
        Discard instead
      </label>
    </>
  );
}

function ReviewSubject({ review }: { review: Review }) {
  if (review.cause === "incompleteScan") {
    return <strong>Older decisions were not examined</strong>;
  }
  return review.cause === "unusualAccess" ? (
    <>
      <strong>Opened without a visit</strong>
      <small>
        {review.access.clinicianId} on {review.access.deviceId} · <Time value={review.systemTime} />
      </small>
      <p class="note">Reason: {review.access.reason}</p>
    </>
  ) : (
    <>
      <p>
        <FindingText finding={review} />
      </p>
      <ActionSummary action={review.action} />
    </>
  );
}

function ReviewCause({ review }: { review: Review }) {
  if (review.cause === "incompleteScan") {
    return <p>A correction, merge or split was checked against only the newest decisions.</p>;
  }
  if (review.cause === "split" && review.action.observation) {
    return (
      <div class="stack">
        The member was split after this finding. Both people are flagged until it is filed.
        <ReviewAftermath review={review} />
      </div>
    );
  }
  if (review.cause === "retraction" && review.action.observation) {
    return <p>A retraction may have been meant for this finding, or for another with its code.</p>;
  }
  return review.cause === "unusualAccess" ? (
    <p>The tablet opened {review.access.accessCount} members without a visit in 24 hours.</p>
  ) : (
    <div class="stack">
      {review.cause === "conflict" ? <VerdictText verdict={review.action} /> : CAUSES[review.cause]}
      <VerdictCause action={review.action} />
      {!["restore", "sequenceReuse", "undecryptable"].includes(review.cause) && (
        <ReviewAftermath review={review} />
      )}
      {review.omittedCount && (
        <p>So were {formatCount(review.omittedCount, "earlier decision")}, which are not listed.</p>
      )}
    </div>
  );
}

/** A review as it was read at `asOf`. Unlike its `reviewId`, its `key` outlasts a further cause. */
type ReviewRow = Review & { asOf: string; key: string; isResolved?: boolean };

function listRows({ asOf, items }: Schemas["ReviewPage"]): ReviewRow[] {
  return items.map((item) => ({
    ...item,
    asOf,
    key:
      item.cause === "unusualAccess" || item.cause === "incompleteScan"
        ? item.reviewId
        : JSON.stringify([item.systemTime, item.action.deviceId, item.action.sequence]),
  }));
}

function ReviewTable({ pages }: { pages: Schemas["ReviewPage"][] }) {
  const [updatedRows, setUpdatedRows] = useState<Record<string, ReviewRow | undefined>>({});

  async function resolveReview(row: ReviewRow, note: string, { getText }: FormValues) {
    const { reviewId, memberId, asOf, key } = row;
    const updateRow = (next?: ReviewRow) => setUpdatedRows((rows) => ({ ...rows, [key]: next }));
    const fileUnder = getText("fileUnder") || undefined;
    const survivorId = fileUnder && (await loadSurvivor(fileUnder)).memberId;
    if (survivorId !== fileUnder) {
      throw new Error(
        `Member ${fileUnder} is merged into ${survivorId}. File it under that member, or split them first.`,
      );
    }
    try {
      await sendWrite(encodePath`/v1/reviews/${reviewId}/resolution?asOf=${asOf}`, {
        note,
        fileUnder,
        recordId: getText("recordId") || undefined,
        discard: !!getText("discard") || undefined,
      });
      updateRow({ ...row, isResolved: true });
    } catch (error) {
      if (!(error instanceof ApiError && error.problem.code === "reviewChanged")) {
        throw error;
      }
      const page = await loadJoined<Schemas["ReviewPage"]>(
        appendQuery("/v1/reviews", { memberId, status: "all" }),
      );
      updateRow(listRows(page).find((item) => item.key === key));
      throw new Error(
        "Not resolved: the item gained a cause, which this row now shows. Read it, then resolve it again.",
      );
    }
  }

  return (
    <Table
      rows={pages.flatMap(listRows).map((row) => updatedRows[row.key] ?? row)}
      getKey={(review) => review.key}
      emptyText="No reviews."
      columns={{
        Member: ({ memberId, memberName }) =>
          memberId ? <MemberLink memberId={memberId} name={memberName} /> : "Unknown",
        Subject: (review) => <ReviewSubject review={review} />,
        Cause: (review) => <ReviewCause review={review} />,
        Resolution: (row) =>
          row.resolution ? (
            <>
              <Badge tone="success">Resolved</Badge> by {row.resolution.actor},{" "}
              <Time value={row.resolution.systemTime} />
              <p class="note">{row.resolution.note}</p>
              {row.resolution.fileUnder && (
                <p>
                  Filed under <MemberLink memberId={row.resolution.fileUnder} />
                </p>
              )}
              {row.resolution.discard && <p>Discarded</p>}
            </>
          ) : (
            <ResolutionForm
              draftName={`review:${row.key}`}
              label="Resolution note"
              isResolved={!!row.isResolved}
              onResolve={(note, values) => resolveReview(row, note, values)}
            >
              {isFindingReview(row) && <FilingFields review={row} />}
            </ResolutionForm>
          ),
      }}
    />
  );
}

export function ReviewsPage({ memberId, status }: { memberId: string; status: string }) {
  return (
    <>
      <h1>Reviews</h1>
      <Query<Schemas["ReviewCount"]> path="/v1/reviews/count" isLive>
        {({ openCount }) => (
          <p class="muted">
            {formatCount(openCount, "open item")} in total: conflicts, applied decisions that lost
            their evidence, and unusual access. Oldest first.
          </p>
        )}
      </Query>
      <div class="panel">
        <Form
          key={status}
          onSubmit={({ getText }) =>
            navigateTo("reviews", getText("memberId"), { status: getText("status") })
          }
        >
          <Field label="Member id" name="memberId" defaultValue={memberId} placeholder="All" />
          <label class="choice">
            <input type="checkbox" name="status" value="all" defaultChecked={status === "all"} />
            Include resolved
          </label>
          <button type="submit">Filter</button>
        </Form>
        <PagedQuery<Schemas["ReviewPage"]>
          path={appendQuery("/v1/reviews", { memberId, status, limit: "25" })}
        >
          {(pages) => <ReviewTable pages={pages} />}
        </PagedQuery>
      </div>
    </>
  );
}
