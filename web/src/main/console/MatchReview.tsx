import { useState } from "preact/hooks";
import { Field, Form, type FormValues, Notice } from "../shared/components";
import { formatCount, formatDeathTime } from "../shared/format";
import { ApiError, appendQuery, encodePath } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { AgreementBadge, GradeBadge, type OtherSide } from "./candidates";
import { FIELD_LABELS, formatIdentifier } from "./edits";
import { PagedQuery, Query } from "./queries";
import { RuleChangeTable } from "./RulePreview";
import { hasPermission, sendWrite } from "./session";
import { FactTable, MemberLink, Table } from "./tables";

type Preview = Schemas["MatchPreview"];

const DISTINCTION_TEXT = "A steward has recorded that these are different people.";

export type MatchDecision = "same" | "different";

interface Props {
  memberId: string;
  other: OtherSide;
  onDecide(decision: MatchDecision): void;
}

function SideBySide({ member, patient, otherMember, agreement }: Preview) {
  const other = (patient ?? otherMember) as Schemas["Demographics"];
  const fields = Object.keys(FIELD_LABELS) as (keyof typeof FIELD_LABELS)[];
  const formatField = (person: Schemas["Demographics"], field: string) =>
    field in person ? person[field as keyof typeof person] : "";
  const formatDeath = ({ deceasedAt }: Schemas["Demographics"]) =>
    deceasedAt ? formatDeathTime(deceasedAt) : "";
  const formatLinks = ({ identifiers }: Schemas["Member"]) =>
    identifiers.map(formatIdentifier).join(", ");
  const rows = [
    {
      label: "Id",
      left: <MemberLink memberId={member.memberId} />,
      right: otherMember ? <MemberLink memberId={otherMember.memberId} /> : "",
    },
    ...fields.map((field) => ({
      label: FIELD_LABELS[field],
      left: formatField(member, field),
      right: formatField(other, field),
      badge: <AgreementBadge value={agreement[field]} />,
    })),
    ...(member.deceasedAt || other.deceasedAt
      ? [{ label: "Died", left: formatDeath(member), right: formatDeath(other) }]
      : []),
    {
      label: "Patient ids",
      left: formatLinks(member),
      right: patient ? formatIdentifier(patient) : otherMember && formatLinks(otherMember),
    },
  ];
  return (
    <Table
      rows={rows}
      columns={{
        Field: (row) => <strong>{row.label}</strong>,
        [patient ? "Member" : "Member that remains"]: (row) => row.left,
        [patient ? "Unlinked patient" : "Member that is merged away"]: (row) => row.right,
        Agreement: (row) => ("badge" in row ? row.badge : ""),
      }}
    />
  );
}

function Effects({ patient, otherMember, factCount, recordsDeath, changes }: Preview) {
  const path = patient
    ? encodePath`/v1/sources/${patient.sourceId}/patients/${patient.patientId}/facts`
    : encodePath`/v1/members/${otherMember?.memberId ?? ""}/facts`;
  return (
    <>
      <h3>The member would gain {formatCount(factCount, "fact")}</h3>
      {factCount > 0 && (
        <PagedQuery<Schemas["FactPage"]> path={`${path}?limit=5`}>
          {(pages) => <FactTable facts={pages.flatMap((page) => page.facts)} />}
        </PagedQuery>
      )}
      {recordsDeath && (
        <Notice tone="warning">
          The member would be recorded as deceased, which ends all alerts.
        </Notice>
      )}
      <h3>Alerts that would change</h3>
      <RuleChangeTable changes={changes} />
      {otherMember && (
        <p class="muted">A merge recalls both members' packages from every tablet.</p>
      )}
    </>
  );
}

function DecisionForm({
  memberId,
  other,
  onDecide,
  preview,
  reloadPreview,
}: Props & { preview: Preview; reloadPreview(): void }) {
  const [changeId] = useState(() => `merge-${crypto.randomUUID()}`);
  const isMerge = "otherMemberId" in other;

  async function saveDecision({ getText }: FormValues) {
    const reason = getText("reason");
    const decision = getText("decision") as MatchDecision;
    if (decision === "different") {
      await sendWrite("/v1/identity/distinctions", { memberId, ...other, reason });
    } else if (isMerge) {
      if (preview.statedDistinct && !confirm(`${DISTINCTION_TEXT} Merge them anyway?`)) {
        return;
      }
      await sendWrite("/v1/identity/merges", {
        changeId,
        fromMemberId: other.otherMemberId,
        intoMemberId: memberId,
        previewAsOf: preview.asOf,
        reason,
      });
    } else {
      const sendLink = async (isConfirmed: boolean) =>
        (
          await sendWrite<Schemas["LinkReply"]>("/v1/identity/links", {
            links: [{ memberId, ...other }],
            confirm: isConfirmed,
            previewAsOf: preview.asOf,
            reason,
          })
        ).links[0]?.cause;
      let cause = await sendLink(false);
      if (cause && confirm(`Not linked: ${cause}\n\nOverride this, and link them?`)) {
        cause = await sendLink(true);
      }
      if (cause) {
        throw new Error(`Not linked: ${cause}`);
      }
    }
    onDecide(decision);
  }

  function explainRefusal(error: unknown): never {
    if (error instanceof ApiError && error.problem.code === "previewOutdated") {
      reloadPreview();
      throw new Error(
        "Nothing was saved: a record changed after this comparison was loaded. Check the new one.",
      );
    }
    throw error;
  }

  return (
    <Form onSubmit={(values) => saveDecision(values).catch(explainRefusal)}>
      <Field label="How you know" name="reason" required />
      {/* The Enter key presses the first button, and must decide nothing. */}
      <button type="submit" disabled hidden />
      <button type="submit" name="decision" value="same" class="primary">
        Same person: {isMerge ? "merge" : "link"}
      </button>
      {(isMerge || preview.grade !== "unmatched") && (
        <button type="submit" name="decision" value="different">
          Different people
        </button>
      )}
    </Form>
  );
}

/** Shows two records side by side, what joining them would change, and a steward's choices. */
export function MatchReview(props: Props) {
  const { memberId, other } = props;
  return (
    <Query<Preview> path={appendQuery("/v1/identity/preview", { memberId, ...other })}>
      {(preview, reload) => (
        <>
          <p>
            <GradeBadge {...preview} />
          </p>
          {preview.statedDistinct && <Notice tone="critical">{DISTINCTION_TEXT}</Notice>}
          <SideBySide {...preview} />
          <Effects {...preview} />
          {hasPermission("correctData") && (
            <DecisionForm {...props} preview={preview} reloadPreview={reload} />
          )}
        </>
      )}
    </Query>
  );
}
