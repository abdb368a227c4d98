import { Badge, Field, Form, Time, VerdictText } from "../shared/components";
import { FactChanges } from "../shared/FactChanges";
import { formatCount } from "../shared/format";
import { appendQuery, encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { PagedQuery, Query } from "./queries";
import { ResolutionForm } from "./ResolutionForm";
import { navigateTo } from "./routes";
import { callApi } from "./session";
import { ActionSummary, FindingText, MemberLink, Table } from "./tables";

type Review = Schemas["ReviewPage"]["items"][number];

const CAUSES = {
  split: "The decision was applied, but the member was later split.",
  retraction: "The decision was applied, but its evidence was later retracted or corrected.",
  restore: "The decision was rejected, because its package was lost in a restore from a backup.",
};

function ReviewSubject({ review }: { review: Review }) {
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

/** The decided version may be milder than the one that now stands. */
function StandingAdvice({ review }: { review: Schemas["ActionReview"] }) {
  const ruleId = review.action.recommendationId?.split(":").at(-1);
  return (
    <Query<Schemas["AdviceReply"]>
      path={encodePath`/v1/members/${review.memberId}`}
      load={loadSurvivorAdvice}
    >
      {({ recommendations }) =>
        recommendations
          .filter((item) => item.ruleId === ruleId)
          .map((item) => (
            <p key={item.version}>
              Now standing and {item.disposition}: <FindingText finding={item} />
            </p>
          ))
      }
    </Query>
  );
}

async function loadSurvivorAdvice(memberPath: string): Promise<Schemas["AdviceReply"]> {
  const { mergedInto } = await callApi<Schemas["MemberReply"]>(memberPath);
  return mergedInto
    ? loadSurvivorAdvice(encodePath`/v1/members/${mergedInto}`)
    : callApi(`${memberPath}/recommendations`);
}

function ReviewCause({ review }: { review: Review }) {
  return review.cause === "unusualAccess" ? (
    <p>The tablet opened {review.access.accessCount} members without a visit in 24 hours.</p>
  ) : (
    <>
      {review.cause === "conflict" ? <VerdictText verdict={review.action} /> : CAUSES[review.cause]}
      {review.cause !== "restore" && <StandingAdvice review={review} />}
      <FactChanges {...review} />
      {review.omittedCount && (
        <p>So were {formatCount(review.omittedCount, "earlier decision")}, which are not listed.</p>
      )}
    </>
  );
}

function ReviewTable({ pages }: { pages: Schemas["ReviewPage"][] }) {
  return (
    <Table
      rows={pages.flatMap(({ asOf, items }) => items.map((item) => ({ ...item, asOf })))}
      getKey={(review) => review.reviewId}
      emptyText="No reviews on this page."
      columns={{
        Member: (review) => <MemberLink memberId={review.memberId} name={review.memberName} />,
        Subject: (review) => <ReviewSubject review={review} />,
        Cause: (review) => <ReviewCause review={review} />,
        Resolution: ({ reviewId, resolution, asOf }) =>
          resolution ? (
            <>
              <Badge tone="success">Resolved</Badge> by {resolution.actor},{" "}
              <Time value={resolution.systemTime} />
              <p class="note">{resolution.note}</p>
            </>
          ) : (
            <ResolutionForm
              path={encodePath`/v1/reviews/${reviewId}/resolution`}
              query={{ asOf }}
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
