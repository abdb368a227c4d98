import { ActionNotes, FactText } from "../shared/components";
import { FactChanges } from "../shared/FactChanges";
import { DISPOSITIONS, formatLabel } from "../shared/format";
import { appendQuery, encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import {
  type Edit,
  EditAt,
  EditText,
  formatEditsPath,
  formatIdentifierKey,
  loadEdits,
} from "./edits";
import { loadJoined, Query } from "./queries";
import { callApi } from "./session";
import { FindingText, MemberLink } from "./tables";
import { subtractMillisecond } from "./times";

type Action = Schemas["DecidedAction"];

/** Names the clinician of `decision`, which only its action records. */
export function DecisionAuthor(props: {
  memberId: string;
  ruleId?: string;
  decision: Schemas["Decision"];
}) {
  const { deviceId, systemTime, kind } = props.decision;
  const interval = { from: subtractMillisecond(systemTime), asOf: systemTime };
  return (
    <Query<Schemas["Changes"]>
      path={appendQuery(encodePath`/v1/members/${props.memberId}/changes`, interval)}
      load={loadJoined}
    >
      {({ actions }) => {
        const action = actions.findLast(
          (item) =>
            item.deviceId === deviceId &&
            item.outcome === "applied" &&
            getRuleId(item) === props.ruleId,
        );
        return (
          action?.clinicianId && (
            <div>
              <p>
                {formatLabel(DISPOSITIONS[kind])} by clinician <strong>{action.clinicianId}</strong>
                .
              </p>
              <ActionNotes action={action} />
            </div>
          )
        );
      }}
    </Query>
  );
}

export function getRuleId(action: Action): string {
  return action.recommendationId?.split(":").at(-1) ?? "";
}

/** Adds to a verdict the other decision's author, or the edit that withdrew the recommendation. */
export function VerdictCause({ action }: { action: Action }) {
  const { memberId = "", replacement = {} } = action;
  if (replacement.decision) {
    return (
      <DecisionAuthor
        memberId={memberId}
        ruleId={getRuleId(action)}
        decision={replacement.decision}
      />
    );
  }
  return replacement.withdrawalCauses?.includes("enrolment") ? (
    <Query path={formatEditsPath(memberId, action.systemTime)} load={loadEdits}>
      {(edits) => <EditAt edits={edits} systemTime={replacement.withdrawnAt} />}
    </Query>
  ) : null;
}

export async function loadSurvivor(memberId: string): Promise<Schemas["MemberReply"]> {
  const member = await callApi<Schemas["MemberReply"]>(encodePath`/v1/members/${memberId}`);
  return member.mergedInto ? loadSurvivor(member.mergedInto) : member;
}

/** Shows the rule's recommendation for `member`, which may be graver than the decided version. */
function StandingAdvice({ member, ruleId }: { member: Schemas["Member"]; ruleId: string }) {
  return (
    <Query<Schemas["AdviceReply"]>
      path={encodePath`/v1/members/${member.memberId}/recommendations`}
    >
      {({ recommendations }) =>
        recommendations
          .filter((item) => item.ruleId === ruleId)
          .map((item) => (
            <p key={item.version}>
              Now standing and {item.disposition}: <FindingText finding={item} /> (for{" "}
              <MemberLink memberId={member.memberId} name={`${member.name}, ${member.memberId}`} />)
            </p>
          ))
      }
    </Query>
  );
}

/** Lists, oldest first, the merges and splits after `since` of a member and of those it joined. */
async function loadIdentityEdits(memberId: string, since: string): Promise<Edit[]> {
  const edits = (await loadEdits(formatEditsPath(memberId))).filter(
    ({ systemTime, linked, unlinked }) =>
      systemTime > since && [...linked, ...unlinked].some((move) => move.otherMemberId),
  );
  const merge = edits.findLast((edit) => edit.mergedInto);
  const later = merge?.mergedInto
    ? await loadIdentityEdits(merge.mergedInto, merge.systemTime)
    : [];
  // Both sides of a change have an edit. The giving side's says where the identifiers went.
  return [
    ...new Map(
      [...edits, ...later]
        .sort((a, b) => a.unlinked.length - b.unlinked.length)
        .map((edit) => [edit.systemTime, edit]),
    ).values(),
  ].sort((a, b) => a.systemTime.localeCompare(b.systemTime));
}

async function loadAftermath({ memberId, cause, action }: Schemas["ActionReview"]) {
  let edits: Edit[] = [];
  if (cause === "split" || action.reason === "identityChanged") {
    const { payload } = await callApi<Schemas["PackageReply"]>(
      encodePath`/v1/members/${action.memberId ?? memberId}/packages/${action.packageId ?? ""}`,
    );
    edits = await loadIdentityEdits(action.memberId ?? memberId, JSON.parse(payload).systemTime);
  }
  const identifiers = edits.flatMap((edit) =>
    edit.unlinked.map(({ sourceId, patientId }) => ({ sourceId, patientId })),
  );
  // Their new member may itself have been split or merged.
  const { links } =
    identifiers.length === 0
      ? { links: [] }
      : await callApi<Schemas["LinkList"]>("/v1/identity/lookups", { identifiers });
  const targetIds = new Map(
    links.map((link) => [formatIdentifierKey(link), link.memberId ?? memberId]),
  );
  const members = await Promise.all(
    [...new Set([memberId, ...targetIds.values()])].map(loadSurvivor),
  );
  return {
    edits,
    targetIds,
    members: [...new Map(members.map((item) => [item.memberId, item])).values()],
  };
}

/** Shows what became of a decision's evidence and recommendation, under whichever member. */
export function ReviewAftermath({ review }: { review: Schemas["ActionReview"] }) {
  return (
    <Query path={review.reviewId} load={() => loadAftermath(review)}>
      {({ edits, targetIds, members }) => {
        const findTargetId = ({ change, before }: Schemas["FactChange"]) =>
          change === "removed" && before ? targetIds.get(formatIdentifierKey(before)) : undefined;
        return (
          <>
            {edits.map((edit) => (
              <EditText key={edit.systemTime} edit={edit} />
            ))}
            {review.changes?.map((item) => {
              const targetId = findTargetId(item);
              return (
                item.before &&
                targetId && (
                  <p key={item}>
                    Moved to member <MemberLink memberId={targetId} />:{" "}
                    <FactText fact={item.before} />
                  </p>
                )
              );
            })}
            <FactChanges
              {...review}
              changes={review.changes?.filter((item) => !findTargetId(item))}
            />
            {members.map((member) => (
              <StandingAdvice
                key={member.memberId}
                member={member}
                ruleId={getRuleId(review.action)}
              />
            ))}
          </>
        );
      }}
    </Query>
  );
}

/** Shows the latest merge or split with which `action` conflicted. */
export function IdentityCause({ action }: { action: Action }) {
  return (
    <Query path={formatEditsPath(action.memberId ?? "", action.systemTime)} load={loadEdits}>
      {(edits) => {
        const edit = edits.findLast((item) => item.identityVersion === edits[0]?.identityVersion);
        return edit && <EditText edit={edit} />;
      }}
    </Query>
  );
}
