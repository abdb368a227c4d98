package com.cireda.ledger.core.service.records;

import static com.cireda.ledger.core.service.records.RecordContents.getContent;
import static com.cireda.ledger.core.service.records.RecordContents.isActive;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Filing;
import com.cireda.ledger.core.model.RecordHolders;
import com.cireda.ledger.core.service.ClaimKeys;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.legacy.EarlierReleases;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.timeline.RecordKey;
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
final class RevisionTies {
  private static final long FIRST_RELEASE_ENDING_REVISION = 2;
  private static final Comparator<Fact> PRECEDENCE =
      Comparator.comparingLong(Fact::getRevision).thenComparing(RecordContents::isActive);

  /** The highest of the record's stored revisions and the batch's so far. */
  private @Nullable Fact latest;

  private final List<Fact> stored;
  private boolean wasActive;
  private long highestWithdrawal = -1;

  private final Proposal proposal;

  /** Whether every row of the batch repeats a stored revision, as in a resend. */
  private final boolean isRepeat;

  private int remainingRowCount;
  private final boolean hasWithdrawal;
  private final EarlierReleases releases;

  private RevisionTies(
      List<Fact> stored, List<Fact> rows, EarlierReleases releases, Proposal proposal) {
    this.stored = stored;
    this.proposal = proposal;
    this.releases = releases;
    stored.forEach(this::addRevision);
    List<Fact> storedContents =
        stored.stream()
            .sorted(Comparator.comparingLong(Fact::getSystemTime))
            .map(fact ->
                releases.isFromEarlierRelease(fact)
                    ? rows.stream()
                        .filter(row -> releases.isEarlierReading(fact, row))
                        .findFirst()
                        .orElse(fact)
                    : fact)
            .map(RecordContents::getContent)
            .toList();
    List<Fact> contents = rows.stream().map(RecordContents::getContent).toList();
    hasWithdrawal = !rows.stream().allMatch(RecordContents::isActive);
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
  static List<Fact> breakTies(
      List<Fact> facts, RecordEntries entries, EarlierReleases releases, Proposal proposal) {
    checkPrefixTies(facts, entries, proposal);
    return assignRevisions(
        facts,
        Fact::getRecordId,
        row -> isContested(row, entries),
        rows -> entries.readRevisions(rows.stream().map(Fact::getRecordId).toList()),
        releases,
        proposal);
  }

  /**
   * For a claims source, whose directory has only the tied records that were retracted, by patient.
   */
  static List<Fact> breakClaimTies(
      List<Fact> facts, RecordEntries entries, EarlierReleases releases, Proposal proposal) {
    Function<Fact, String> getKey = fact -> fact.getPatientId() + '\0' + fact.getRecordId();
    List<Fact> tied = facts.stream().filter(RevisionTies::hasTie).toList();
    entries.loadEntries(tied.stream().map(getKey).toList());
    for (Fact row : tied) {
      if (!isActive(row)) {
        markWithdrawn(getKey.apply(row), row, entries);
      }
    }
    checkPrefixTies(facts, entries, proposal);
    return assignRevisions(
        facts,
        getKey,
        // Earlier releases marked only the retractions that they read with a tie.
        row ->
            entries.getStoredEntry(getKey.apply(row)).getHoldersCount() > 0
                || (row.getFiling().hasEarlierReading() && releases.hasUpgraded()),
        rows -> entries.readRecords(rows.stream().map(RecordKey::of).toList()),
        releases,
        proposal);
  }

  /**
   * The lines of one version may be in several batches, so a record of several lines that follows
   * its cancellation cannot be compared with its history, and is quarantined.
   */
  private static void checkPrefixTies(List<Fact> facts, RecordEntries entries, Proposal proposal) {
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
    lastRows.forEach((key, row) -> {
      if (!row.getPrefix() && entries.getEntry(key).getHoldersCount() > 0) {
        RecordConflicts.proposeItem(
            RecordConflicts.createItem(
                "tie-" + Keys.computeDigest(key),
                row.toBuilder().clearType().build(),
                List.of(),
                "record '"
                    + row.getFiling().getTiePrefix()
                    + "' follows a cancellation with the same time, and has no effect. Send a new bill with a later time; for a resend, resolve this item"),
            row,
            proposal);
      }
    });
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
            .filter(fact -> !fact.getPrefix())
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
            record == null || fact.getPrefix()
                ? OptionalLong.of(fact.getRevision())
                : record.addRow(fact);
      }
      revision.ifPresent(value ->
          result.add(
              value == fact.getRevision() ? fact : fact.toBuilder().setRevision(value).build()));
    }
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
    } else if (latest != null && isTied(row, latest.getRevision())) {
      revision = chooseRevision(row, latest);
    }
    revision.ifPresent(value -> addRevision(row.toBuilder().setRevision(value).build()));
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
        proposeQuarantine(row, current);
      }
      return OptionalLong.empty();
    }
    if (isRepeat && (hasWithdrawal || !isActive(current))) {
      proposeQuarantine(row, current);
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
      proposeQuarantine(row, current);
    }
    // Until something has been withdrawn, a lower revision is an original that arrives late.
    boolean wasWithdrawn = wasActive && highestWithdrawal >= row.getFiling().getTieFrom();
    return OptionalLong.of(
        wasWithdrawn ? Math.max(row.getRevision(), current.getRevision() + 1) : row.getRevision());
  }

  private void proposeQuarantine(Fact row, Fact current) {
    Fact active = isActive(row) ? row : current;
    RecordConflicts.proposeItem(
        RecordConflicts.createItem(
            formatItemId(active, current),
            row.toBuilder().setPatientId(active.getPatientId()).build(),
            List.of(active),
            "record '"
                + row.getRecordId()
                + (isActive(row)
                    ? "' was sent after its retraction or end"
                    : "' was retracted again after its reissue")
                + ", with no time that tells a change from a resend. Send a change with a later time; for a resend, resolve this item"),
        row,
        proposal);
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
