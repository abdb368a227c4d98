import { Badge } from "../shared/components";
import { formatDemographics, formatLabel } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import { FIELD_LABELS, formatIdentifier } from "./edits";
import { formatRoute, type Route } from "./routes";
import { MemberLink, Table } from "./tables";

type Candidate = Schemas["Candidate"];
type Agreement = Candidate["agreement"];

/** What is compared with a member, as the query of a preview names it. */
export type OtherSide = Schemas["Identifier"] | { otherMemberId: string };

const AGREEMENT_LABELS: Record<Agreement[keyof Agreement], string> = {
  same: "Same",
  variant: "Nickname or spelling",
  similar: "Similar",
  otherFamilyName: "Other family name",
  swapped: "Day and month swapped",
  mistyped: "One digit differs",
  partial: "Partly known",
  unknown: "Not known on both sides",
  different: "Different",
};

export function AgreementBadge({
  value,
  label,
}: {
  value: Agreement[keyof Agreement];
  label?: string;
}) {
  const tones = { same: "success", unknown: "neutral", different: "critical" } as const;
  const text = AGREEMENT_LABELS[value];
  return (
    <Badge tone={value in tones ? tones[value as keyof typeof tones] : "warning"}>
      {label ? `${label}: ${text.toLowerCase()}` : text}
    </Badge>
  );
}

export function GradeBadge({ grade, score }: Pick<Candidate, "grade" | "score">) {
  return (
    <Badge tone={grade === "probable" ? "warning" : "neutral"}>
      {formatLabel(grade)} · {score.toFixed(2)}
    </Badge>
  );
}

export function formatMatchRoute(memberId: string, other: OtherSide): string {
  return formatRoute("match", memberId, other);
}

export function findOtherSide({ getParameter }: Route): OtherSide | undefined {
  const otherMemberId = getParameter("otherMemberId");
  const patient = { sourceId: getParameter("sourceId"), patientId: getParameter("patientId") };
  if (otherMemberId) {
    return { otherMemberId };
  }
  return patient.patientId ? patient : undefined;
}

function getOtherSide({ patient, otherMember }: Candidate): OtherSide {
  return patient
    ? { sourceId: patient.sourceId, patientId: patient.patientId }
    : { otherMemberId: otherMember?.memberId ?? "" };
}

function MemberText({ member }: { member: Schemas["Member"] }) {
  return (
    <>
      {member.name} (<MemberLink memberId={member.memberId} />)
      <small>{formatDemographics(member)}</small>
    </>
  );
}

export function CandidateTable({ candidates }: { candidates: Candidate[] }) {
  return (
    <Table
      rows={candidates}
      columns={{
        Record: ({ patient, otherMember }) =>
          patient ? (
            <>
              {patient.name} ({formatIdentifier(patient)})
              <small>{formatDemographics(patient)}</small>
            </>
          ) : (
            otherMember && <MemberText member={otherMember} />
          ),
        Member: ({ member }) => <MemberText member={member} />,
        Match: (candidate) => <GradeBadge {...candidate} />,
        Why: ({ agreement }) =>
          (Object.keys(FIELD_LABELS) as (keyof Agreement)[])
            .filter((field) => agreement[field] !== "unknown")
            .map((field) => (
              <span key={field}>
                <AgreementBadge label={FIELD_LABELS[field]} value={agreement[field]} />{" "}
              </span>
            )),
        Decision: (candidate) => (
          <a href={formatMatchRoute(candidate.member.memberId, getOtherSide(candidate))}>Compare</a>
        ),
      }}
    />
  );
}
