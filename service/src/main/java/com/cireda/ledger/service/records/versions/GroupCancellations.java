package com.cireda.ledger.service.records.versions;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.RecordInstance.Role;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.WithdrawalPolicy.Decision;
import com.cireda.ledger.records.versions.InstanceMatcher;
import com.cireda.ledger.records.versions.WithdrawalMatcher;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.records.UnorderedRows;
import com.cireda.ledger.service.records.legacy.EarlierWithdrawals;
import com.cireda.ledger.service.transaction.Proposal;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Applies the cancellation of an order to each of its results that has the cancellation's patient
 * and time. A chart would apply the prefix to every use of the order number, so the cancellation is
 * kept in its group's entry instead, where the results that arrive later find it.
 */
final class GroupCancellations {
  /** Files a {@code retraction}, which {@code instance} describes, under {@code baseId}. */
  interface RetractionFiler {
    void fileRetraction(Fact retraction, String baseId, RecordInstance instance);
  }

  private final RecordEntries entries;
  private final InstanceDirectory directory;
  private final Proposal proposal;
  private final RetractionFiler filer;
  private final EarlierWithdrawals earlierWithdrawals;
  private final Consumer<Fact> readingFiler;

  /** The base ids of the batch's rows so far, by group. */
  private final SetMultimap<String, String> batchBaseIds = LinkedHashMultimap.create();

  GroupCancellations(
      RecordEntries entries,
      InstanceDirectory directory,
      Proposal proposal,
      RetractionFiler filer,
      EarlierWithdrawals earlierWithdrawals,
      Consumer<Fact> readingFiler) {
    this.earlierWithdrawals = earlierWithdrawals;
    this.readingFiler = readingFiler;
    this.entries = entries;
    this.directory = directory;
    this.proposal = proposal;
    this.filer = filer;
  }

  /**
   * Whether {@code retraction}, a prefix with an instance, is meant for a group. A client may also
   * send one for records that name no group, which only a chart can find.
   */
  boolean isCancellation(Fact retraction) {
    return retraction.getFiling().getOrder().getSentAt() != 0
        || !directory.listGroupedIds(retraction.getRecordId()).isEmpty()
        || batchBaseIds.containsKey(retraction.getRecordId());
  }

  void addCancellation(Fact cancellation) {
    RecordHolders group = entries.getEntry(cancellation.getRecordId());
    if (group.getCancellationsList().stream().noneMatch(kept -> isRedelivery(kept, cancellation))) {
      if (group.getCancellationsCount() >= RecordLimits.MAX_INSTANCE_COUNT) {
        RecordLimits.proposeQuarantine(
            cancellation, "has " + RecordLimits.MAX_INSTANCE_COUNT + " cancellations", proposal);
        return;
      }
      entries.putEntry(
          cancellation.getRecordId(), group.toBuilder().addCancellations(cancellation).build());
    }
    Map<String, List<RecordInstance>> instancesByBaseId = readGroup(cancellation);
    boolean hasTarget = hasTarget(cancellation, instancesByBaseId);
    WithdrawalMatcher stated = createMatcher(cancellation);
    var matcher =
        new WithdrawalMatcher(
            directory.allowForZoneChange(stated.withdrawal(), cancellation), stated.isRecurring());
    instancesByBaseId.forEach((baseId, known) ->
        InstanceDirectory.groupBySuffix(known)
            .values()
            .forEach(
                record -> cancelRecord(cancellation, matcher, baseId, record, () -> hasTarget)));
  }

  /** Applies the stored cancellations of its group to the record of {@code row}. */
  void addRecord(Fact row, String baseId, String suffix) {
    if (row.getGroupPrefix().isEmpty()) {
      return;
    }
    batchBaseIds.put(row.getGroupPrefix(), baseId);
    List<RecordInstance> record =
        InstanceMatcher.select(
            entries.getEntry(baseId).getInstancesList(),
            other -> other.getStoredSuffix().equals(suffix));
    for (Fact cancellation : entries.getEntry(row.getGroupPrefix()).getCancellationsList()) {
      entries.countComparedRevisions(record.size());
      if (!record.contains(describeRetraction(cancellation, record.getFirst()))) {
        cancelRecord(
            cancellation,
            createMatcher(cancellation),
            baseId,
            record,
            () -> hasTarget(cancellation, readGroup(cancellation)));
      } else if (isOutrankedFinal(row, cancellation)
          && decideRecord(
                  cancellation,
                  createMatcher(cancellation),
                  baseId,
                  selectReports(record),
                  () -> hasTarget(cancellation, readGroup(cancellation)))
              != Decision.WITHDRAW) {
        // It withdrew a pending result, but would not have withdrawn this final.
        UnorderedRows.disputeOrder(row, List.of(cancellation), proposal).ifPresent(readingFiler);
      }
    }
  }

  private static boolean isOutrankedFinal(Fact row, Fact cancellation) {
    return FactContents.isActive(row)
        && row.getFiling().getInstance().getRole() != Role.PROVISIONAL
        && Math.max(row.getRevision(), row.getReissueRevision()) < cancellation.getRevision();
  }

  private void cancelRecord(
      Fact cancellation,
      WithdrawalMatcher matcher,
      String baseId,
      List<RecordInstance> record,
      BooleanSupplier hasTarget) {
    List<RecordInstance> reports = selectReports(record);
    if (reports.isEmpty()) {
      return;
    }
    Decision decision = decideRecord(cancellation, matcher, baseId, reports, hasTarget);
    Fact retraction =
        toCorrection(cancellation).toBuilder()
            .clearPrefix()
            .setGroupPrefix(cancellation.getRecordId())
            .setRecordId(baseId + record.getFirst().getStoredSuffix())
            .build();
    if (decision == Decision.WITHDRAW) {
      filer.fileRetraction(retraction, baseId, describeRetraction(cancellation, record.getFirst()));
      return;
    }
    List<Fact> readings =
        reports.size() == record.size()
            ? earlierWithdrawals.restoreResult(retraction.getRecordId(), cancellation)
            : List.of();
    readings.forEach(readingFiler);
    if (decision == Decision.DISPUTE && readings.isEmpty()) {
      disputeRecord(retraction, matcher.withdrawal(), reports);
    }
  }

  /** As {@link #disputeRecord}, for a deletion that an earlier release may have applied. */
  void disputeOrRestore(Fact deletion, RecordInstance withdrawal, List<RecordInstance> reports) {
    List<Fact> readings = earlierWithdrawals.restoreResult(deletion.getRecordId(), deletion);
    readings.forEach(readingFiler);
    if (readings.isEmpty()) {
      disputeRecord(deletion, withdrawal, reports);
    }
  }

  private Decision decideRecord(
      Fact cancellation,
      WithdrawalMatcher matcher,
      String baseId,
      List<RecordInstance> reports,
      BooleanSupplier hasTarget) {
    String label = cancellation.getFiling().getInstance().getGroupLabel();
    boolean hasSameLabel = reports.stream().anyMatch(known -> known.getGroupLabel().equals(label));
    boolean isOtherGroup =
        !hasSameLabel
            && !label.isEmpty()
            && reports.stream().anyMatch(known -> !known.getGroupLabel().isEmpty());
    boolean isOwn = reports.stream().anyMatch(known -> directory.isOwn(known, cancellation));
    // Another target can only turn a withdrawal into a dispute, or end a dispute.
    if (isOtherGroup
        || matcher.decide(reports, isOwn, /* hasOtherTarget= */ false) == Decision.KEEP) {
      return Decision.KEEP;
    }
    boolean hasOtherTarget =
        (matcher.withdrawal().hasTime() || !isOwn)
            ? hasTarget.getAsBoolean()
            : hasOtherUse(cancellation, baseId, reports.getFirst());
    Decision decision = matcher.decide(reports, isOwn, hasOtherTarget);
    boolean isUndetermined = !hasSameLabel || followsFinalReport(cancellation, reports);
    return (decision == Decision.WITHDRAW && isUndetermined) ? Decision.DISPUTE : decision;
  }

  /** Whether {@code cancellation} is only that of a request, which had already been fulfilled. */
  private static boolean followsFinalReport(Fact cancellation, List<RecordInstance> reports) {
    long sentAt = cancellation.getFiling().getOrder().getSentAt();
    return cancelsOnlyRequest(cancellation)
        && reports.stream()
            .anyMatch(known -> known.getRole() != Role.PROVISIONAL && known.getSentAt() <= sentAt);
  }

  private static boolean cancelsOnlyRequest(Fact cancellation) {
    return cancellation.getFiling().getInstance().getRole() == Role.PROVISIONAL;
  }

  /** The directory identifies a withdrawal by the role {@code CORRECTION}. */
  private static Fact toCorrection(Fact cancellation) {
    Fact.Builder correction = cancellation.toBuilder();
    if (cancelsOnlyRequest(cancellation)) {
      correction.getFilingBuilder().getInstanceBuilder().setRole(Role.CORRECTION);
    }
    return correction.build();
  }

  /**
   * Disputes the record of {@code retraction}, which {@code reports} describe and {@code
   * withdrawal} may be meant for. A resend opens no second item.
   */
  void disputeRecord(Fact retraction, RecordInstance withdrawal, List<RecordInstance> reports) {
    entries.loadEntries(List.of(retraction.getRecordId()));
    long highestRevision =
        RecordEntries.findHighestRevision(entries.getEntry(retraction.getRecordId())).orElse(0);
    Fact disputed = retraction.toBuilder().setPatientId(reports.getLast().getPatientId()).build();
    String itemId =
        "withdrawal-"
            + Keys.computeDigest(
                String.join(
                    "\0",
                    retraction.getRecordId(),
                    withdrawal.getPatientId(),
                    Long.toString(withdrawal.getTime())));
    RecordConflicts.proposeItem(
        RecordConflicts.createDispute(
                itemId,
                disputed,
                List.of(),
                List.of(retraction.getRecordId()),
                "has the number of a deletion or cancellation with another patient or time, or without a time, and stays effective. If that is meant for it, send it with this record's patient and time, or withdraw the record")
            .setDisputedRevision(Math.max(retraction.getRevision(), highestRevision))
            .build(),
        retraction,
        proposal);
  }

  /** Whether the cancellation's member has a record of its time, or any if it states none. */
  private boolean hasTarget(Fact cancellation, Map<String, List<RecordInstance>> group) {
    WithdrawalMatcher matcher = createMatcher(cancellation);
    return group.values().stream()
        .flatMap(known -> selectReports(known).stream())
        .anyMatch(known ->
            directory.isOwn(known, cancellation)
                && (!matcher.withdrawal().hasTime() || matcher.hasSameTime(known)));
  }

  /** Whether the member has another record that was sent with the id of {@code report}. */
  private boolean hasOtherUse(Fact cancellation, String baseId, RecordInstance report) {
    return selectReports(entries.getEntry(baseId).getInstancesList()).stream()
        .anyMatch(known ->
            directory.isOwn(known, cancellation)
                && known.getSentSuffix().equals(report.getSentSuffix())
                && !known.getStoredSuffix().equals(report.getStoredSuffix()));
  }

  /** Returns the instances of the cancellation's group, by base id. */
  private Map<String, List<RecordInstance>> readGroup(Fact cancellation) {
    var instancesByBaseId = new LinkedHashMap<String, List<RecordInstance>>();
    var recordIds = new HashSet<String>();
    for (String baseId :
        Iterables.concat(
            directory.listGroupedIds(cancellation.getRecordId()),
            batchBaseIds.get(cancellation.getRecordId()))) {
      if (recordIds.add(baseId)) {
        List<RecordInstance> known = directory.listInstances(baseId, cancellation);
        entries.countComparedRevisions(known.size());
        known.forEach(other -> recordIds.add(baseId + other.getStoredSuffix()));
        instancesByBaseId.put(baseId, known);
      }
    }
    return instancesByBaseId;
  }

  private static List<RecordInstance> selectReports(List<RecordInstance> instances) {
    return InstanceMatcher.select(instances, known -> !WithdrawalMatcher.isWithdrawal(known));
  }

  private static boolean isRedelivery(Fact first, Fact second) {
    return first.getRevision() == second.getRevision()
        && first.getPatientId().equals(second.getPatientId())
        && first.getFiling().getInstance().equals(second.getFiling().getInstance());
  }

  private static WithdrawalMatcher createMatcher(Fact cancellation) {
    RecordInstance stated = toCorrection(cancellation).getFiling().getInstance();
    return new WithdrawalMatcher(
        stated.toBuilder()
            .clearRecurring()
            .clearBaseId()
            .setPatientId(cancellation.getPatientId())
            .setSentAt(cancellation.getFiling().getOrder().getSentAt())
            .build(),
        stated.getRecurring());
  }

  private static RecordInstance describeRetraction(Fact cancellation, RecordInstance record) {
    return createMatcher(cancellation).withdrawal().toBuilder()
        .setSentSuffix(record.getSentSuffix())
        .setStoredSuffix(record.getStoredSuffix())
        .build();
  }
}
