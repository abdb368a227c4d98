import { Badge, Field, Form, Time, VerdictText } from "../shared/components";
import { appendQuery, encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { Pages, Query } from "./queries";
import { ResolutionForm } from "./ResolutionForm";
import { navigateTo } from "./routes";
import { ActionSummary, MemberLink, Table } from "./tables";

const CAUSES = {
  split: "The action was applied, but a later split moved its evidence to another member.",
  restore: "The action was rejected, because its package was lost in a restore from a backup.",
  retraction: "The action was applied, but its evidence was later retracted or corrected.",
};

function ReviewTable({ reviews }: { reviews: Schemas["Review"][] }) {
  return (
    <Table
      rows={reviews}
      getKey={(review) => review.reviewId}
      emptyText="No reviews."
      columns={{
        Member: (review) => <MemberLink memberId={review.memberId} />,
        Action: (review) => <ActionSummary action={review.action} />,
        Cause: ({ cause, action }) =>
          cause === "conflict" ? <VerdictText verdict={action} /> : CAUSES[cause],
        Resolution: ({ reviewId, resolution }) =>
          resolution ? (
            <>
              <Badge tone="success">Resolved</Badge> by {resolution.actor},{" "}
              <Time value={resolution.systemTime} />
              <p class="note">{resolution.note}</p>
            </>
          ) : (
            <ResolutionForm
              path={encodePath`/v1/reviews/${reviewId}/resolution`}
              field="note"
              label="Resolution note"
            />
          ),
      }}
    />
  );
}

export function ReviewsPage({ memberId, status }: { memberId: string; status: string }) {
  return (
    <>
      <h1>Reviews</h1>
      <p class="muted">Conflicts, and applied actions that lost their evidence. Oldest first.</p>
      <div class="panel">
        <Form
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
        <Query<Schemas["ReviewPage"]>
          path={appendQuery("/v1/reviews", { memberId, status, limit: "25" })}
        >
          {(first) => (
            <Pages first={first}>
              {(pages) => <ReviewTable reviews={pages.flatMap((page) => page.items)} />}
            </Pages>
          )}
        </Query>
      </div>
    </>
  );
}
