package com.cireda.ledger.service.migration;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.legacy.ReusedNumbers;
import com.cireda.ledger.service.records.versions.OverwrittenResults;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link SuspectedLoss}es of a chart, by the record ids and revisions that earlier
 * releases' readers used.
 */
final class LossDetector {
  private static final long MAX_CLOCK_SKEW_MICROS = TimeUnit.MINUTES.toMicros(5);

  /** A greater lead means that the revision is not a time on the assumed scale. */
  private static final long MAX_LEAD_MICROS = TimeUnit.DAYS.toMicros(800);

  /** Release 0.1.0 used a lower one, which a repeated import raises to this. */
  private static final long UNDATED_REFUTATION_REVISION = (1 << 20) + 2;

  private static final Pattern HL7_ORDER_ID = Pattern.compile("(.*\\^)?RXE/.+");
  private static final Comparator<Fact> REVISION_ORDER =
      Comparator.comparingLong(Fact::getRevision);

  /** What a chart shows without the other patients' revisions. */
  private record Suspects(List<SuspectedLoss> losses, List<MovedRecords.Move> moves) {}

  private final Snapshot snapshot;
  private final MovedRecords movedRecords;

  /** The system times at which releases 0.3.0 and 0.4.0 started. */
  private final long thirdReleaseTime;

  private final long upgradeTime;

  LossDetector(Snapshot snapshot) {
    this.snapshot = snapshot;
    movedRecords = new MovedRecords(snapshot);
    thirdReleaseTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_3_WRITES);
    upgradeTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_4_WRITES);
  }

  List<SuspectedLoss> listLosses(String memberId) {
    Suspects suspects = snapshot.readChart(memberId, this::inspectChart);
    return Stream.concat(
            suspects.losses().stream().filter(loss -> !hasValidCause(loss)),
            suspects.moves().stream().flatMap(move -> movedRecords.inspectMove(move).stream()))
        .toList();
  }

  private Suspects inspectChart(StoredChart chart) {
    Map<RecordKey, RecordHistory> records =
        Timeline.of(
                chart.loadWithinLimits(),
                snapshot.asOf(),
                snapshot.getEnvironment().engineVersion())
            .getRecords();
    var losses = new ArrayList<SuspectedLoss>();
    records.forEach((key, history) -> {
      List<Fact> versions = history.getRevisions().stream().filter(FactContents::isActive).toList();
      Fact latest = Collections.max(history.getRevisions(), REVISION_ORDER);
      if (versions.isEmpty()) {
        return;
      }
      Optional<SuspectedLoss> loss = Optional.empty();
      if (history.isWithdrawn()) {
        RecordHistory list =
            records.get(
                new RecordKey(key.sourceId(), key.patientId(), "allergy/" + key.patientId() + "/"));
        loss = inspectWithdrawn(history, versions, latest, list);
      } else if (latest.getSystemTime() < upgradeTime) {
        loss = inspectEffective(versions, latest).or(() -> inspectOrder(history, latest));
      }
      loss.ifPresent(losses::add);
      List<Fact> draws = OverwrittenResults.listReplacedDraws(history.getRevisions(), upgradeTime);
      for (Fact draw : draws) {
        losses.add(
            new SuspectedLoss(
                draw,
                latest,
                OverwrittenResults.isStandingResult(draw, draws, history.getRevisions())
                    ? ""
                    : "was replaced by an unmarked report with another time and value, and is effective again",
                /* isSeparateResult= */ true));
      }
    });
    return new Suspects(losses, movedRecords.listMoves(records.values()));
  }

  /** {@code versions} are the record's active revisions in the order of arrival. */
  private Optional<SuspectedLoss> inspectEffective(List<Fact> versions, Fact latest) {
    for (Fact version : versions.reversed()) {
      if (version.getRevision() == latest.getRevision()
          || FactContents.getContent(version).equals(FactContents.getContent(latest))) {
        continue;
      }
      boolean arrivedLater = version.getSystemTime() > latest.getSystemTime();
      if (version.getSystemTime() >= latest.getSystemTime()
          && followsFutureVersion(version, latest)) {
        return Optional.of(
            new SuspectedLoss(
                version,
                latest,
                "was hidden by a version with a future time, and is effective again"));
      }
      if (arrivedLater && isUndatedRefutation(latest)) {
        return Optional.of(
            new SuspectedLoss(
                version,
                latest.toBuilder()
                    .setRevision(Math.max(latest.getRevision(), UNDATED_REFUTATION_REVISION))
                    .build(),
                "was confirmed after its refutation, with no time, and is effective again"));
      }
    }
    return Optional.empty();
  }

  private Optional<SuspectedLoss> inspectWithdrawn(
      RecordHistory history, List<Fact> versions, Fact latest, @Nullable RecordHistory list) {
    Fact version = Collections.max(versions, REVISION_ORDER);
    if (list != null
        && version.equals(latest)
        && version.getSystemTime() < upgradeTime
        && version.getType() == Fact.Type.ALLERGY
        && !version.hasValidTo()) {
      return Optional.of(Collections.max(list.getRevisions(), REVISION_ORDER))
          .filter(retraction -> retraction.getSystemTime() < thirdReleaseTime)
          .map(retraction ->
              new SuspectedLoss(
                  version,
                  retraction,
                  "was retracted by \"no known allergies\", which an earlier release applied to every allergen type"));
    }
    // Each later version of the other patient's record has added a withdrawal.
    List<Fact> withdrawals =
        history.getRevisions().stream()
            .filter(stored -> stored.getRevision() > version.getRevision())
            .sorted(REVISION_ORDER)
            .toList();
    if (withdrawals.isEmpty()
        || !withdrawals.stream().allMatch(stored -> stored.getStatus() == Fact.Status.REASSIGNED)) {
      return Optional.empty();
    }
    if (isEarlyResult(withdrawals.getFirst())) {
      return Optional.of(
          new SuspectedLoss(
              version,
              latest,
              "was withdrawn by an earlier release for another patient's result with its accession number, and is effective again",
              /* isSeparateResult= */ true));
    }
    if (!isEarlyResource(withdrawals.getFirst())) {
      return Optional.empty();
    }
    return Optional.of(
        new SuspectedLoss(
            version,
            latest,
            "was withdrawn by an earlier release for a deletion or another patient's resource that may not follow it, and is effective again"));
  }

  /**
   * Whether the resource that withdrew the version of {@code loss} is that version for another
   * patient, or a deletion that arrived later.
   */
  private boolean hasValidCause(SuspectedLoss loss) {
    if (loss.latest().getStatus() != Fact.Status.REASSIGNED) {
      return false;
    }
    Fact version = loss.fact();
    var entries = new RecordEntries(snapshot, version.getSourceId(), new Proposal());
    entries.loadEntries(List.of(version.getRecordId()));
    List<Fact> revisions = entries.readRevisions(List.of(version.getRecordId()));
    if (ReusedNumbers.findWrongPatients(revisions).contains(RecordKey.of(version))) {
      return true;
    }
    if (loss.isSeparateResult()) {
      return !hasReusedNumber(version, revisions);
    }
    // A history bundle lists the newest version first.
    boolean isHistory =
        revisions.stream()
            .dropWhile(other -> !other.equals(version))
            .anyMatch(other ->
                other.getSystemTime() == loss.latest().getSystemTime()
                    && other.getRevision() < version.getRevision());
    return revisions.stream()
        .filter(cause -> cause.getRevision() == loss.latest().getRevision())
        .noneMatch(cause ->
            FactContents.isActive(cause)
                ? cause.getValidFrom() != version.getValidFrom()
                    || !cause.getCode().equals(version.getCode())
                : isHistory);
  }

  /** Whether a different, uncorrected result first replaced or withdrew {@code version}. */
  private static boolean hasReusedNumber(Fact version, List<Fact> revisions) {
    long withdrawalRevision =
        revisions.stream()
            .filter(other -> other.getPatientId().equals(version.getPatientId()))
            .mapToLong(Fact::getRevision)
            .filter(revision -> revision > version.getRevision())
            .min()
            .orElse(version.getRevision());
    return revisions.stream()
        .filter(
            cause -> cause.getRevision() == withdrawalRevision && !ReusedNumbers.isChange(cause))
        .anyMatch(cause ->
            cause.getValidFrom() != version.getValidFrom()
                || cause.getValue() != version.getValue());
  }

  private static boolean followsFutureVersion(Fact version, Fact latest) {
    return version.getRevision() % ReusedNumbers.RANK_COUNT
            >= latest.getRevision() % ReusedNumbers.RANK_COUNT
        && (!OverwrittenResults.isResult(version) || ReusedNumbers.isChange(version))
        && isFuture(latest)
        && !isFuture(version);
  }

  private static boolean isFuture(Fact version) {
    long time =
        ReusedNumbers.RESOURCE_ID.matcher(version.getRecordId()).matches()
            ? TimeUnit.MILLISECONDS.toMicros(version.getRevision() / ReusedNumbers.RANK_COUNT)
            : TimeUnit.SECONDS.toMicros(
                version.getRevision() % ReusedNumbers.TIER / ReusedNumbers.RANK_COUNT);
    long leadMicros = time - version.getSystemTime();
    return leadMicros > MAX_CLOCK_SKEW_MICROS && leadMicros < MAX_LEAD_MICROS;
  }

  private boolean isUndatedRefutation(Fact latest) {
    return latest.getNegated()
        && latest.getType() == Fact.Type.ALLERGY
        && latest.getRevision() <= UNDATED_REFUTATION_REVISION
        && isEarlyResource(latest);
  }

  private boolean isEarlyResource(Fact stored) {
    return stored.getSystemTime() < thirdReleaseTime
        && ReusedNumbers.RESOURCE_ID.matcher(stored.getRecordId()).matches();
  }

  private boolean isEarlyResult(Fact stored) {
    return stored.getSystemTime() < thirdReleaseTime && OverwrittenResults.isResult(stored);
  }

  /** Releases before 0.3.0 stored a refill's request or denial exactly like a change. */
  private Optional<SuspectedLoss> inspectOrder(RecordHistory history, Fact latest) {
    if (latest.getSystemTime() >= thirdReleaseTime
        || !HL7_ORDER_ID.matcher(latest.getRecordId()).matches()
        || !mayBeDenial(latest)
        || getEndTime(latest) <= upgradeTime) {
      return Optional.empty();
    }
    Optional<Fact> certain =
        history.getRevisions().stream()
            .filter(version -> !mayBeDenial(version))
            .max(REVISION_ORDER);
    if (certain.isPresent() && getEndTime(certain.get()) >= getEndTime(latest)) {
      return Optional.empty();
    }
    String cause =
        certain.isPresent()
            ? "was continued past its end or cancellation, as an earlier release also did for a denied refill"
            : "has no new-order message, and an earlier release also stored such an order for a denied refill";
    return Optional.of(new SuspectedLoss(latest, latest, cause));
  }

  /** Whether {@code order} is neither a new order nor a stop or cancellation. */
  private static boolean mayBeDenial(Fact order) {
    return FactContents.isActive(order)
        && order.getRevision() >= ReusedNumbers.TIER
        && order.getRevision() % ReusedNumbers.RANK_COUNT == 0;
  }

  private static long getEndTime(Fact order) {
    if (!FactContents.isActive(order)) {
      return Long.MIN_VALUE;
    }
    return order.hasValidTo() ? order.getValidTo() : Long.MAX_VALUE;
  }
}
