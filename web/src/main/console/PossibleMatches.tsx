import { useState } from "preact/hooks";
import { formatCount } from "../shared/format";
import { appendQuery } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { CandidateTable } from "./candidates";
import { PagedQuery } from "./queries";

/** Counts the unlinked patients that may be the member but flag no rule, and lists them on request. */
export function PossibleMatches({ memberId, asOf, possiblePatientCount }: Schemas["MemberReply"]) {
  const [isOpen, setOpen] = useState(false);
  return possiblePatientCount ? (
    <details class="panel" onToggle={({ currentTarget }) => setOpen(currentTarget.open)}>
      <summary>
        {formatCount(possiblePatientCount, "unlinked patient")} with records may be this member. No
        rule is flagged for such a weak match.
      </summary>
      {isOpen && (
        <PagedQuery<Schemas["CandidatePage"]>
          path={appendQuery("/v1/identity/candidates", { memberId, grade: "possible", asOf })}
        >
          {(pages) => <CandidateTable candidates={pages.flatMap((page) => page.candidates)} />}
        </PagedQuery>
      )}
    </details>
  ) : null;
}
