package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.AppliedAction;
import com.cireda.ledger.core.model.DecidedAction;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.model.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/** Joins a member's applied actions with the evidence that supported them. */
final class AppliedActions {
  private AppliedActions() {}

  /** Lists the actions in {@code events} that were applied to one of {@code versions}. */
  static List<AppliedAction> joinWithVersions(
      String memberId, List<MemberEvent> events, List<RecommendationVersion> versions) {
    var versionsById = new HashMap<VersionId, RecommendationVersion>();
    versions.forEach(version -> versionsById.put(VersionId.of(version), version));
    var actions = new ArrayList<AppliedAction>();
    for (MemberEvent event : events) {
      for (DecidedAction decided : ActionBatches.unpackActions(event)) {
        RecommendationVersion version =
            versionsById.get(VersionId.of(memberId, decided.getAction()));
        if (version != null && decided.getVerdict().getReason() == Verdict.Reason.APPLIED) {
          var action =
              AppliedAction.newBuilder()
                  .setDeviceId(event.getDeviceId())
                  .setActionTime(event.getSystemTime())
                  .setAction(decided)
                  .setRuleId(version.getRuleId());
          for (Fact fact : version.getSupportingList()) {
            action
                .addSupportingBuilder()
                .setSourceId(fact.getSourceId())
                .setPatientId(fact.getPatientId())
                .setRecordId(fact.getRecordId());
          }
          // The action may be filed under another member later.
          action.getActionBuilder().getActionBuilder().setMemberId(memberId);
          actions.add(action.build());
        }
      }
    }
    return actions;
  }
}
