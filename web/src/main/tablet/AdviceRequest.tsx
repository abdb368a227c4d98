import { useState } from "preact/hooks";
import { Form, Time } from "../shared/components";
import { ApiError } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import type { DecisionNotice } from "./notices";

import { ERASED_SUMMARY, reportsIdentityChange } from "./recalls";
import type { ActiveState } from "./state";
import { syncWithAccess } from "./sync";
import { LinkError } from "./transport";

export interface NoticeProps {
  state: ActiveState;
  onOpenMember(memberId: string): void;
}

function explainRefusal(failure: Error): never {
  if (failure instanceof LinkError) {
    throw new Error(`Not downloaded: ${failure.message}. Try again with a connection.`);
  }
  throw failure instanceof ApiError && failure.problem.code === "accessLimitReached"
    ? new Error("You have opened too many members without a visit today. Have a visit scheduled.")
    : failure;
}

/** Opens the person whom a decision was about, as an audited access if their visit has ended. */
export function AdviceRequest({
  state: { session },
  notice,
  onOpenMember,
}: NoticeProps & { notice: DecisionNotice }) {
  const { cause, verdict, summary } = notice;
  const { memberId, packageId } = notice.action;
  const [visits, setVisits] = useState<Schemas["ScheduledVisit"][]>();
  if (!memberId || !packageId || verdict?.outcome === "rejected") {
    return null;
  }
  // After a merge or split, only the cluster knows which member that person is.
  const isSamePerson =
    summary !== ERASED_SUMMARY && !reportsIdentityChange({ cause, reason: verdict?.reason });
  if (isSamePerson && session.download?.packages.some((held) => held.memberId === memberId)) {
    return (
      <button type="button" onClick={() => onOpenMember(memberId)}>
        Show the current advice
      </button>
    );
  }

  const downloadAdvice = async (visitId?: string) => {
    if (session.worksOffline) {
      throw new Error("Not downloaded, because you are working offline. Go online first.");
    }
    const reason = "A decision needed a recheck after the visit";
    const access = await syncWithAccess({
      memberId,
      packageId,
      visitId,
      reason,
    }).catch(explainRefusal);
    if (!access.memberId) {
      return setVisits(access.visits);
    }

    onOpenMember(access.memberId);
  };

  if (visits) {
    return (
      <Form layout="stack" onSubmit={({ getAll }) => downloadAdvice(getAll("visitId")[0])}>
        <p>This record combined your visits to different people. At which visit did you decide?</p>
        {visits.map(({ visitId, start }) => (
          <button key={visitId} type="submit" name="visitId" value={visitId}>
            Visit of <Time value={start} />
          </button>
        ))}
      </Form>
    );
  }
  return (
    <Form onSubmit={() => downloadAdvice()}>
      <button type="submit" class="primary">
        {isSamePerson && verdict?.reason === "superseded"
          ? "Download the new version"
          : "Download the current advice"}
      </button>
    </Form>
  );
}
