package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.ActionOrBuilder;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.FactOrBuilder;
import com.cireda.ledger.model.FindingOrigin;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.Verdict;
import com.google.common.collect.FluentIterable;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The facts that clinicians record at visits. They have a reserved source, whose patient id is the
 * member under which they were filed, and they are in the chart of that member's survivor. A
 * finding's record id names its action, and is the same in every chart.
 */
public final class Findings {
  public static final String SOURCE_ID = "cireda:visit";

  /** Two readings of a device's clock that differ by less count as equal. */
  private static final long CLOCK_TOLERANCE_MICROS = TimeUnit.MINUTES.toMicros(5);

  private Findings() {}

  /** Returns whether {@code action} records or retracts a finding. */
  public static boolean isFinding(ActionOrBuilder action) {
    return action.getKind() == Action.Kind.OBSERVE || action.getKind() == Action.Kind.RETRACT;
  }

  public static Identifier createIdentifier(String memberId) {
    return Identifier.newBuilder().setSourceId(SOURCE_ID).setPatientId(memberId).build();
  }

  /** Lists the effective findings and their {@link FindingMarkers}. */
  public static List<Fact> listEffective(Iterable<RecordHistory> records) {
    return FluentIterable.from(records)
        .filter(record -> record.getRevisions().getFirst().getSourceId().equals(SOURCE_ID))
        .transformAndConcat(RecordHistory::listEffective)
        .toList();
  }

  public static String formatRecordId(String deviceId, long sequence) {
    return deviceId + '/' + sequence;
  }

  /**
   * Compares two findings by their sequences or, on different devices, by {@link
   * #getRecordingTime}.
   */
  public static boolean wasRecordedBefore(Fact first, Fact second) {
    return parseDeviceId(first.getRecordId()).equals(parseDeviceId(second.getRecordId()))
        ? parseSequence(first.getRecordId()) < parseSequence(second.getRecordId())
        : getRecordingTime(first) < getRecordingTime(second);
  }

  /** Returns the device's time of {@code finding}, bounded by its package's issue and its sync. */
  private static long getRecordingTime(Fact finding) {
    FindingOrigin origin = finding.getOrigin();
    long issuedAt = PackageTimes.parseIssueTime(origin.getPackageId());
    return Math.min(Math.max(origin.getOccurredAt(), issuedAt), getActionTime(finding));
  }

  private static long getActionTime(Fact finding) {
    long actionTime = finding.getOrigin().getActionTime();
    return actionTime != 0 ? actionTime : finding.getSystemTime();
  }

  static String parseDeviceId(String recordId) {
    return recordId.substring(0, recordId.lastIndexOf('/'));
  }

  static long parseSequence(String recordId) {
    return Long.parseLong(recordId.substring(recordId.lastIndexOf('/') + 1));
  }

  /**
   * Returns the latest start of a finding that was saved at {@code savedAt}. From engine version 5,
   * one that is dated after that time precedes it by one microsecond per sequence number up to
   * {@code lastSequence}, which keeps the order of recording, but never precedes its package.
   *
   * @param lastSequence supplies that of the sync's last finding for the same chart
   */
  public static long computeLatestStart(
      Action action, long savedAt, LongSupplier lastSequence, int engineVersion) {
    if (!EngineFeature.FINDING_CLOCK_CORRECTION.isEnabledIn(engineVersion)
        || getStatedTime(action) <= savedAt) {
      return savedAt;
    }
    long issuedAt = PackageTimes.parseIssueTime(action.getPackageId());
    long start = savedAt - (lastSequence.getAsLong() - action.getSequence());
    return Math.min(Math.max(start, issuedAt), savedAt);
  }

  private static long getStatedTime(Action action) {
    Fact observation = action.getObservation();
    return statesTime(observation) ? observation.getValidFrom() : action.getOccurredAt();
  }

  /**
   * A device's clock may be wrong, so the fact starts no later than {@code latestStart}. From
   * engine version 5, if {@code occurredAt} precedes {@code issuedAt}, the system time of the
   * action's package, a start that was read from that clock is raised to it, plus one microsecond
   * per sequence number, which keeps the order of recording.
   */
  public static Fact.Builder createFact(
      Action action,
      String deviceId,
      String clinicianId,
      long issuedAt,
      long latestStart,
      int engineVersion) {
    Fact.Builder fact =
        action.getObservation().toBuilder()
            .setSourceId(SOURCE_ID)
            .setRecordId(formatRecordId(deviceId, action.getSequence()))
            .setRevision(1)
            .setAuthor(clinicianId);
    long statedTime = getStatedTime(action);
    fact.getOriginBuilder()
        .setPackageId(action.getPackageId())
        .setOccurredAt(action.getOccurredAt())
        .setStatedTime(statedTime);
    if (EngineFeature.FINDING_CLOCK_CORRECTION.isEnabledIn(engineVersion)
        && statedTime > latestStart) {
      fact.clearValidFromDate();
    }
    if (EngineFeature.FINDING_CLOCK_CORRECTION.isEnabledIn(engineVersion)
        && fact.getValidFromDate().isEmpty()
        && Math.max(statedTime, action.getOccurredAt()) < issuedAt
        && Math.abs(statedTime - action.getOccurredAt()) <= CLOCK_TOLERANCE_MICROS) {
      long start = Math.min(issuedAt + action.getSequence(), latestStart);
      if (fact.hasValidTo() && fact.getValidTo() <= start) {
        fact.clearValidToDate().setValidTo(fact.getValidTo() + start - statedTime);
      }
      return fact.setValidFrom(start);
    }
    return fact.setValidFrom(Math.min(statedTime, latestStart));
  }

  /**
   * Returns the action that made {@code finding}, without its note, as the item of a split's
   * review.
   */
  public static ReviewItem createReviewItem(Fact finding) {
    FindingOrigin origin = finding.getOrigin();
    boolean isFiled = origin.getActionTime() != 0;
    var item =
        ReviewItem.newBuilder()
            .setCause(ReviewItem.Cause.SPLIT)
            .setDeviceId(parseDeviceId(finding.getRecordId()))
            .setActionTime(getActionTime(finding));
    item.getActionBuilder()
        .getActionBuilder()
        .setKind(Action.Kind.OBSERVE)
        .setSequence(parseSequence(finding.getRecordId()))
        .setMemberId(isFiled ? origin.getMemberId() : finding.getPatientId())
        .setPackageId(origin.getPackageId())
        .setOccurredAt(origin.getOccurredAt())
        .setAuthor(isFiled ? finding.getAuthor() : "")
        .setObservation(finding);
    if (!origin.getVerdict().isEmpty()) {
      item.getActionBuilder().setVerdict(Messages.parse(Verdict.parser(), origin.getVerdict()));
    }
    return item.build();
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

  /** An observation without {@code validFrom} takes its action's {@code occurredAt}. */
  public static boolean statesTime(FactOrBuilder observation) {
    return observation.getValidFrom() != 0 || !observation.getValidFromDate().isEmpty();
  }
}
