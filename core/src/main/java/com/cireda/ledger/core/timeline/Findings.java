package com.cireda.ledger.core.timeline;

import com.cireda.ledger.core.model.Action;
import com.cireda.ledger.core.model.ActionOrBuilder;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.FactOrBuilder;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.ReviewItem;
import com.google.common.collect.FluentIterable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The facts that clinicians record at visits. They have a reserved source, whose patient id is the
 * member under which they were filed, and they are in the chart of that member's survivor.
 */
public final class Findings {
  public static final String SOURCE_ID = "cireda:visit";

  private static final String DISPUTE_ID_PREFIX = "cireda-finding:";

  private Findings() {}

  /** Returns whether {@code action} records or retracts a finding. */
  public static boolean isFinding(ActionOrBuilder action) {
    return action.getKind() == Action.Kind.OBSERVE || action.getKind() == Action.Kind.RETRACT;
  }

  public static Identifier createIdentifier(String memberId) {
    return Identifier.newBuilder().setSourceId(SOURCE_ID).setPatientId(memberId).build();
  }

  /** Lists the effective findings and the markers of their disputes. */
  public static List<Fact> listEffective(Iterable<RecordHistory> records) {
    return FluentIterable.from(records)
        .filter(record -> record.getRevisions().getFirst().getSourceId().equals(SOURCE_ID))
        .transformAndConcat(RecordHistory::listEffective)
        .toList();
  }

  public static String formatRecordId(String deviceId, long sequence) {
    return deviceId + '/' + sequence;
  }

  /** A device's clock may be wrong, so the fact starts no later than {@code savedAt}. */
  public static Fact.Builder createFact(
      Action action, String deviceId, String clinicianId, long savedAt) {
    Fact.Builder fact =
        action.getObservation().toBuilder()
            .setSourceId(SOURCE_ID)
            .setRecordId(formatRecordId(deviceId, action.getSequence()))
            .setRevision(1)
            .setAuthor(clinicianId);
    long statedTime = statesTime(fact) ? fact.getValidFrom() : action.getOccurredAt();
    fact.getOriginBuilder()
        .setPackageId(action.getPackageId())
        .setOccurredAt(action.getOccurredAt())
        .setStatedTime(statedTime);
    return fact.setValidFrom(Math.min(statedTime, savedAt));
  }

  /**
   * Returns the action that made {@code finding}, without its note, as the item of a split's
   * review.
   */
  public static ReviewItem createReviewItem(Fact finding) {
    int separatorIndex = finding.getRecordId().lastIndexOf('/');
    var item =
        ReviewItem.newBuilder()
            .setCause(ReviewItem.Cause.SPLIT)
            .setDeviceId(finding.getRecordId().substring(0, separatorIndex))
            .setActionTime(finding.getSystemTime());
    item.getActionBuilder()
        .getActionBuilder()
        .setKind(Action.Kind.OBSERVE)
        .setSequence(Long.parseLong(finding.getRecordId().substring(separatorIndex + 1)))
        .setMemberId(finding.getPatientId())
        .setPackageId(finding.getOrigin().getPackageId())
        .setOccurredAt(finding.getOrigin().getOccurredAt())
        .setObservation(finding);
    return item.build();
  }

  /**
   * Returns the newest of {@code effective} that {@code clinicianId} stated as {@code observation}.
   */
  public static @Nullable Fact findRetracted(
      List<Fact> effective, Fact observation, String clinicianId) {
    return effective.reversed().stream()
        .filter(fact ->
            fact.getAuthor().equals(clinicianId)
                && fact.getType() == observation.getType()
                && fact.getSystem().equals(observation.getSystem())
                && fact.getCode().equals(observation.getCode())
                && fact.getNegated() == observation.getNegated()
                && fact.getValue() == observation.getValue()
                && fact.getValueText().equals(observation.getValueText())
                && (!statesTime(observation)
                    || observation.getValidFrom() == fact.getValidFrom()
                    || observation.getValidFrom() == fact.getOrigin().getStatedTime()))
        .findFirst()
        .orElse(null);
  }

  /** Withdraws a finding or a marker. */
  public static Fact.Builder createRetraction(Fact fact) {
    return Fact.newBuilder()
        .setSourceId(SOURCE_ID)
        .setPatientId(fact.getPatientId())
        .setRecordId(fact.getRecordId())
        .setQuarantineId(fact.getQuarantineId())
        .setRevision(fact.getRevision() + 1)
        .setStatus(Fact.Status.RETRACTED);
  }

  /** Returns the {@code quarantine_id} of every marker that concerns the finding. */
  public static String formatDisputeId(String recordId) {
    return DISPUTE_ID_PREFIX + recordId;
  }

  /** An observation without {@code validFrom} takes its action's {@code occurredAt}. */
  public static boolean statesTime(FactOrBuilder observation) {
    return observation.getValidFrom() != 0 || !observation.getValidFromDate().isEmpty();
  }
}
