package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A steward's answer to an item that disputes a recorded death. Closing it must not imply one. */
public enum DeathResolution {
  ALIVE,
  DECEASED;

  /**
   * Starts the entry that resolves {@code item}. {@code answer} is null if the request has none.
   */
  public static Proposal createProposal(
      Snapshot snapshot, String sourceId, QuarantineItem item, @Nullable DeathResolution answer) {
    List<String> deceasedIds =
        item.getPatientIdsList().stream()
            .filter(_ -> item.getDisputesDeath())
            .map(patientId -> snapshot.getHolder(sourceId, patientId))
            .filter(
                id -> Keys.isMember(id) && snapshot.getMember(id).getDemographics().hasDeceasedAt())
            .distinct()
            .toList();
    if (answer == null && !deceasedIds.isEmpty()) {
      throw createRefusal(
          "is required, because item '%s' disputes the death of member '%s': 'alive' removes the death, and 'deceased' ends the member's alerts"
              .formatted(item.getQuarantineId(), deceasedIds.getFirst()));
    }
    if (answer != null && deceasedIds.isEmpty()) {
      throw createRefusal(
          "must be omitted, because item '%s' disputes no recorded death"
              .formatted(item.getQuarantineId()));
    }
    if (answer != ALIVE) {
      return new Proposal();
    }
    if (deceasedIds.size() > 1) {
      throw createRefusal(
          "'alive' would apply to the members %s; send alive for each living one with POST /v1/members first"
              .formatted(deceasedIds));
    }
    var patch =
        new MemberPatch(
            Member.newBuilder().setMemberId(deceasedIds.getFirst()).build(),
            /* complete= */ false,
            /* alive= */ true,
            /* confirmed= */ false);
    return new EnrolmentPlan(/* isStewardEdit= */ true).createProposal(snapshot, List.of(patch));
  }

  private static LedgerException createRefusal(String cause) {
    return new LedgerException(LedgerException.Code.INVALID_REQUEST, "vitalStatus " + cause);
  }
}
