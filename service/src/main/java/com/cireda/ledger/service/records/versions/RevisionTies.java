package com.cireda.ledger.service.records.versions;

import static com.cireda.ledger.records.FactContents.getContent;
import static com.cireda.ledger.records.FactContents.isActive;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.UnorderedRows;
import com.cireda.ledger.service.records.legacy.EarlierReleases;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Orders by arrival the revisions that a source cannot order, such as a fill that is billed,
 * reversed and billed again on one day. A later row is stored just above the record's highest
 * revision.
 */
public final class RevisionTies {
  private static final long FIRST_RELEASE_ENDING_REVISION = 2;
  private static final long CANCELLATION_RANK = 3;
  private static final Comparator<Fact> PRECEDENCE =
      Comparator.comparingLong(Fact::getRevision).thenComparing(FactContents::isActive);

  /** The highest of the record's stored revisions and the batch's so far. */
  private @Nullable Fact latest;

  private final List<Fact> stored;

  /** The disputed variants that earlier batches, and this one, have added. */
  private final List<Fact> storedReadings;

  private final List<Fact> readings = new ArrayList<>();
  private boolean wasActive;
  private long highestWithdrawal = -1;

  private final Proposal proposal;

  /** Whether every row of the batch repeats a stored revision, as in a resend. */
  private final boolean isRepeat;

  private int remainingRowCount;
  private final boolean hasWithdrawal;
  private final EarlierReleases releases;

  private RevisionTies(
      List<Fact> history, List<Fact> rows, EarlierReleases releases, Proposal proposal) {
    storedReadings = history.stream().filter(UnorderedRows::isReading).toList();
    stored =
        history.stream()
            .filter(fact -> !UnorderedRows.isReading(fact) && !RecordHistory.isResolution(fact))
            .toList();
    this.proposal = proposal;
    this.releases = releases;
    stored.forEach(this::addRevision);
    List<Fact> storedContents =
        stored.stream()
            .sorted(Comparator.comparingLong(Fact::getSystemTime))
            .map(fact ->
                releases.mayHaveEarlierReader(fact)
                    ? rows.stream()
                        .filter(row -> releases.isEarlierReading(fact, row))
                        .findFirst()
                        .orElse(fact)
                    : fact)
            .map(FactContents::getContent)
            .toList();
    List<Fact> contents = rows.stream().map(FactContents::getContent).toList();
    hasWithdrawal = !rows.stream().allMatch(FactContents::isActive);
    isRepeat =
        latest != null
            && new HashSet<>(storedContents).containsAll(contents)
            && (contents.getLast().equals(getContent(latest))
                || isSubsequence(contents, storedContents));
    remainingRowCount = rows.size();
  }

  /** Equal neighbours in {@code contents} count once. */
  private static boolean isSubsequence(List<Fact> contents, List<Fact> storedContents) {
    int index = 0;
    for (Fact stored : storedContents) {
      while (index < contents.size() && contents.get(index).equals(stored)) {
        index++;
      }
    }
    return index == contents.size();
  }

  /**
   * Returns {@code facts} with their final revisions, and without the tied rows that change
   * nothing.
   */
  public static List<Fact> breakTies(
      Snapshot snapshot,
      List<Fact> sent,
      RecordEntries entries,
      EarlierReleases releases,
      Proposal proposal) {
    List<Fact> facts =
        new TieLogs(snapshot, entries, proposal, /* isClaimsSource= */ false)
            .orderTransactions(
                sent,
                row ->
                    RecordEntries.findHighestRevision(entries.getEntry(row.getRecordId()))
                            .orElse(-1)
                        >= row.getFiling().getTieFrom());
    return assignRevisions(
        disputePrefixTies(facts, entries, proposal),
        Fact::getRecordId,
        row -> isContested(row, entries),
        rows -> entries.readRevisions(rows.stream().map(Fact::getRecordId).toList()),
        releases,
        proposal);
  }

  /**
   * For a claims source, whose directory has only the tied records that were changed, by patient.
   */
  public static List<Fact> breakClaimTies(
      Snapshot snapshot,
      List<Fact> sent,
      RecordEntries entries,
      EarlierReleases releases,
      Proposal proposal) {
    Function<Fact, String> getKey = fact -> fact.getPatientId() + '\0' + fact.getRecordId();
    List<Fact> tied = sent.stream().filter(RevisionTies::hasTie).toList();
    entries.loadEntries(tied.stream().map(getKey).toList());
    for (Fact row : tied) {
      if (!isActive(row) || TieLogs.isChange(row)) {
        markWithdrawn(getKey.apply(row), row, entries);
      }
    }
    // Earlier releases marked only the retractions that they read with a tie.
    Predicate<Fact> isContested =
        row ->
            entries.getStoredEntry(getKey.apply(row)).getHoldersCount() > 0
                || (row.getFiling().hasEarlierReading() && releases.hasUpgraded());
    List<Fact> facts =
        new TieLogs(snapshot, entries, proposal, /* isClaimsSource= */ true)
            .orderTransactions(sent, isContested.or(TieLogs::isChange));
    return assignRevisions(
        disputePrefixTies(facts, entries, proposal),
        getKey,
        isContested,
        rows -> entries.readRecords(rows.stream().map(RecordKey::of).toList()),
        releases,
        proposal);
  }

  /**
   * The lines of one version may be in several batches, so a record of several lines that follows
   * its cancellation cannot be compared with its history, and is disputed.
   */
  private static List<Fact> disputePrefixTies(
      List<Fact> facts, RecordEntries entries, Proposal proposal) {
    Function<Fact, String> getKey =
        row ->
            row.getPatientId()
                + "\0\0"
                + row.getFiling().getTiePrefix()
                + row.getFiling().getTieFrom();
    var lastRows = new LinkedHashMap<String, Fact>();
    List<Fact> rows =
        facts.stream().filter(row -> !row.getFiling().getTiePrefix().isEmpty()).toList();
    rows.forEach(row -> lastRows.put(getKey.apply(row), row));
    entries.loadEntries(List.copyOf(lastRows.keySet()));
    rows.stream()
        .filter(Fact::getPrefix)
        .forEach(row -> markWithdrawn(getKey.apply(row), row, entries));
    lastRows
        .entrySet()
        .removeIf(last ->
            last.getValue().getPrefix() || entries.getEntry(last.getKey()).getHoldersCount() == 0);
    if (lastRows.isEmpty()) {
      return facts;
    }
    var result = new ArrayList<Fact>(facts.size());
    for (Fact row : facts.reversed()) {
      String key = getKey.apply(row);
      if (row.getPrefix()) {
        lastRows.remove(key);
      }
      if (!lastRows.containsKey(key) || !isActive(row)) {
        result.add(row);
        continue;
      }
      long cancellationRevision = row.getFiling().getTieFrom() + CANCELLATION_RANK;
      result.add(UnorderedRows.createReading(row, cancellationRevision));
      if (row.equals(lastRows.get(key))) {
        RecordConflicts.proposeItem(
            RecordConflicts.createDispute(
                    "rebill-" + Keys.computeDigest(key),
                    row,
                    List.of(),
                    List.of(row.getFiling().getTiePrefix()),
                    "follows a cancellation with the same time, and is effective. Keep it if it is a new bill, and withdraw it if it is a resend")
                .setDisputedRevision(cancellationRevision)
                .build(),
            row,
            proposal);
      }
    }
    return result.reversed();
  }

  private static void markWithdrawn(String key, Fact row, RecordEntries entries) {
    entries.putEntry(
        key,
        RecordHolders.newBuilder()
            .addHolders(RecordHolders.Holder.newBuilder().setPatientId(row.getPatientId()))
            .build());
  }

  /** {@code readRevisions} takes one row of each record. */
  private static List<Fact> assignRevisions(
      List<Fact> facts,
      Function<Fact, String> getKey,
      Predicate<Fact> isContested,
      UnaryOperator<List<Fact>> readRevisions,
      EarlierReleases releases,
      Proposal proposal) {
    Predicate<Fact> mayRepeatEnding =
        row ->
            row.getNegated()
                && row.getFiling().getOrder().getTo() != 0
                && releases.hasFirstReleaseData();
    if (facts.stream().noneMatch(mayRepeatEnding.or(RevisionTies::hasTie))) {
      return facts;
    }
    Map<String, List<Fact>> contested =
        facts.stream()
            .filter(fact -> !fact.getPrefix() && !TieLogs.isTransaction(fact))
            .collect(Collectors.groupingBy(getKey, LinkedHashMap::new, Collectors.toList()));
    contested
        .values()
        .removeIf(rows ->
            rows.stream()
                .noneMatch(
                    mayRepeatEnding.or(row ->
                        hasTie(row)
                            && (rows.size() > 1
                                || row.getFiling().getReplayedAt() != 0
                                || isContested.test(row)))));
    Map<String, List<Fact>> stored =
        readRevisions.apply(contested.values().stream().map(List::getFirst).toList()).stream()
            .collect(Collectors.groupingBy(getKey));
    var records = new HashMap<String, RevisionTies>();
    contested.forEach((key, rows) ->
        records.put(
            key, new RevisionTies(stored.getOrDefault(key, List.of()), rows, releases, proposal)));
    var result = new ArrayList<Fact>(facts.size());
    OptionalLong revision = OptionalLong.of(facts.getFirst().getRevision());
    String previousId = "\0";
    for (Fact fact : facts) {
      RevisionTies record = records.get(getKey.apply(fact));
      // A tied prefix retraction belongs to the row before it, and shares its outcome.
      boolean isRelated =
          previousId.startsWith(fact.getRecordId()) || fact.getRecordId().startsWith(previousId);
      if (!(fact.getPrefix() && hasTie(fact) && isRelated)) {
        previousId = fact.getRecordId();
        revision =
            record == null || fact.getPrefix() || TieLogs.isTransaction(fact)
                ? OptionalLong.of(fact.getRevision())
                : record.addRow(fact);
      }
      revision.ifPresent(value ->
          result.add(
              value == fact.getRevision() ? fact : fact.toBuilder().setRevision(value).build()));
    }
    records.values().forEach(record -> result.addAll(record.readings));
    return result;
  }

  private OptionalLong addRow(Fact row) {
    remainingRowCount--;
    if (latest != null && mayOverrideLaterRow(row, latest)) {
      RecordConflicts.proposeQuarantine(
          row,
          List.of(latest),
          "was replayed, and may have overridden a row that followed it with the same time. Import the record's rows again in their order, or check it; then resolve this item",
          proposal);
    }
    OptionalLong revision = OptionalLong.of(row.getRevision());
    if (latest != null && row.getNegated() && mayBeHold(latest)) {
      // The repeat tells whether it is a hold, and that an active version before it was a repeat
      // too.
      RecordConflicts.proposeResolution(formatItemId(row, latest), row, proposal);
      revision = OptionalLong.of(Math.max(row.getRevision(), latest.getRevision() + 1));
    } else if (isRepeat && remainingRowCount > 0 && !isActive(row) && row.getRevision() == 0) {
      // A version without a fact has no tie, and would be compared without the rows that follow it.
      revision = OptionalLong.empty();
    } else if (latest != null && isTied(row, latest.getRevision())) {
      revision = chooseRevision(row, latest);
    }
    revision.ifPresent(value -> addRevision(row.toBuilder().setRevision(value).build()));
    for (Fact reading : storedReadings) {
      if (remainingRowCount == 0
          && !isActive(row)
          && latest != null
          && reading.getRevision() == latest.getRevision()) {
        disputeOrder(row, reading);
      }
    }
    return revision;
  }

  /** A later row that repeated the stored content left no trace, so any ending may override one. */
  private boolean mayOverrideLaterRow(Fact row, Fact current) {
    Filing filing = row.getFiling();
    if (filing.getReplayedAt() == 0
        || current.getRevision() >= filing.getTieTo()
        || getContent(row).equals(getContent(current))) {
      return false;
    }
    long startTime = isActive(row) && !row.getNegated() ? filing.getQuarantinedAt() : 0;
    return stored.stream()
        .anyMatch(fact ->
            fact.getRevision() >= filing.getTieFrom()
                && fact.getSystemTime() >= startTime
                && fact.getSystemTime() <= filing.getReplayedAt());
  }

  private void addRevision(Fact fact) {
    if (latest == null || PRECEDENCE.compare(fact, latest) >= 0) {
      latest = fact;
    }
    if (isActive(fact)) {
      wasActive = true;
    } else {
      highestWithdrawal = Math.max(highestWithdrawal, fact.getRevision());
    }
  }

  private OptionalLong chooseRevision(Fact row, Fact current) {
    if (row.getFiling().getOrder().getCurrentAt() != 0
        && !row.getFiling().getOrder().getDated()
        && (isRepeat || getContent(row).equals(getContent(current)))) {
      // The time of its export tells a return to earlier content from a resend.
      return OptionalLong.of(row.getRevision());
    }
    if ((isRepeat && remainingRowCount > 0) || getContent(row).equals(getContent(current))) {
      return OptionalLong.empty();
    }
    // Release 0.1.0 stored final statuses within the range that is now ordered by arrival.
    if (row.getFiling().hasEarlierReading()
        && isActive(row)
        && row.getRevision() < current.getRevision()
        && (current.getNegated() || !isActive(current))
        && row.getFiling().hasOrder()
        && releases.isFromFirstRelease(current)) {
      if ((wasActive && !isRepeat) || mayBeHold(current)) {
        disputeOrder(row, current);
      }
      return OptionalLong.empty();
    }
    if (isRepeat && (hasWithdrawal || !isActive(current))) {
      disputeOrder(row, current);
      return OptionalLong.empty();
    }
    if (row.getFiling().getTieRule() == Filing.TieRule.ARRIVAL) {
      return OptionalLong.of(current.getRevision() + 1);
    }
    if (isRepeat) {
      return OptionalLong.empty();
    }
    if (!wasActive && isActive(row) && row.getRevision() < current.getRevision()) {
      // The row is the withdrawn original, unless that was lost or quarantined.
      disputeOrder(row, current);
    }
    // Until something has been withdrawn, a lower revision is an original that arrives late.
    boolean wasWithdrawn = wasActive && highestWithdrawal >= row.getFiling().getTieFrom();
    return OptionalLong.of(
        wasWithdrawn ? Math.max(row.getRevision(), current.getRevision() + 1) : row.getRevision());
  }

  private void disputeOrder(Fact row, Fact current) {
    UnorderedRows.disputeOrder(row, List.of(current), proposal).ifPresent(readings::add);
  }

  private static String formatItemId(Fact active, Fact current) {
    return "tie-"
        + Long.toHexString(ClaimKeys.hashRecord(active.getPatientId(), active.getRecordId()))
        + "-"
        + current.getRevision();
  }

  /**
   * Release 0.1.0 stored the undated hold of a medication exactly like its stop, which is final.
   */
  private boolean mayBeHold(Fact current) {
    return current.getNegated()
        && current.getRevision() == FIRST_RELEASE_ENDING_REVISION
        && (current.getType() == Fact.Type.MEDICATION_ORDER
            || current.getType() == Fact.Type.MEDICATION_STATEMENT)
        && releases.isFromFirstRelease(current);
  }

  private static boolean isContested(Fact row, RecordEntries entries) {
    return RecordEntries.findHighestRevision(entries.getEntry(row.getRecordId())).stream()
        .anyMatch(highest -> isTied(row, highest));
  }

  private static boolean isTied(Fact row, long revision) {
    return (revision != row.getRevision()
            || (!isActive(row) && row.getFiling().getTieRule() == Filing.TieRule.ARRIVAL))
        && row.getFiling().getTieFrom() <= revision
        && revision < row.getFiling().getTieTo();
  }

  private static boolean hasTie(Fact fact) {
    return fact.getFiling().getTieTo() != 0 && fact.getFiling().getTiePrefix().isEmpty();
  }
}
