package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.model.Fact;

/**
 * The facts that flag a chart while an action on a finding awaits review. The {@code quarantine_id}
 * of each names that action, and the review's resolution withdraws them all.
 */
public final class FindingMarkers {
  private static final String DISPUTE_ID_PREFIX = "cireda-finding:";
  private static final String UNMATCHED_DISPLAY = "The retraction of a visit finding awaits review";

  private FindingMarkers() {}

  /** Returns the {@code quarantine_id} of the markers of the action with {@code recordId}. */
  public static String formatDisputeId(String recordId) {
    return DISPUTE_ID_PREFIX + recordId;
  }

  public static Fact.Builder createMarker(String disputeId, String patientId, long systemTime) {
    // No source can send a control character.
    return Fact.newBuilder()
        .setSourceId(Findings.SOURCE_ID)
        .setPatientId(patientId)
        .setRecordId('\u0001' + disputeId + '/' + systemTime)
        .setRevision(1)
        .setQuarantineId(disputeId)
        .setSystemTime(systemTime);
  }

  /** Starts the marker of a finding that is not in the chart of {@code memberId}. */
  public static Fact.Builder createAbsenceMarker(
      String disputeId, String memberId, long systemTime) {
    return createMarker(disputeId, memberId, systemTime)
        .setDisplay("A visit finding that may be this member's awaits review");
  }

  /** Says that {@code finding} may belong in the chart of {@code memberId}. */
  public static Fact markPossible(Fact finding, String memberId, long systemTime) {
    return createAbsenceMarker(formatDisputeId(finding.getRecordId()), memberId, systemTime)
        .addPossibleTypes(finding.getType())
        .setPossibleFinding(finding)
        .build();
  }

  /**
   * Says that the retraction with {@code disputeId} may withdraw the finding that {@code carrier}
   * is or marks as possible.
   */
  public static Fact markRetractable(Fact carrier, String disputeId, long systemTime) {
    Fact finding = getFinding(carrier);
    return addDisputedId(
        createMarker(disputeId, carrier.getPatientId(), systemTime)
            .addPossibleTypes(finding.getType()),
        finding.getRecordId());
  }

  /** Returns {@code marker} as a further record, which disputes the finding {@code findingId}. */
  public static Fact addDisputedId(Fact.Builder marker, String findingId) {
    return marker
        .setRecordId(marker.getRecordId() + '/' + findingId)
        .addDisputedRecordIds(findingId)
        .build();
  }

  /**
   * Says that the retraction with {@code disputeId} may withdraw a finding of {@code type} that the
   * chart of {@code memberId} does not show.
   */
  public static Fact markUnmatched(
      Fact.Type type, String disputeId, String memberId, long systemTime) {
    return createMarker(disputeId, memberId, systemTime)
        .setDisplay(UNMATCHED_DISPLAY)
        .addPossibleTypes(type)
        .build();
  }

  /** Whether {@code marker} comes from {@link #markUnmatched}. */
  public static boolean isUnmatched(Fact marker) {
    return marker.getDisplay().equals(UNMATCHED_DISPLAY);
  }

  /** Returns the finding that {@code fact} marks as possible, or else {@code fact}. */
  public static Fact getFinding(Fact fact) {
    return fact.hasPossibleFinding() ? fact.getPossibleFinding() : fact;
  }

  /** Whether {@code fact} is the finding with {@code recordId}, or a marker that concerns it. */
  public static boolean concernsFinding(Fact fact, String recordId) {
    return fact.getRecordId().equals(recordId)
        || fact.getQuarantineId().equals(formatDisputeId(recordId))
        || fact.getDisputedRecordIdsList().contains(recordId);
  }
}
