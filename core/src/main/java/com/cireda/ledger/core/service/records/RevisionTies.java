package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Filing;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.model.RecordHolders;
import com.cireda.ledger.core.service.ClaimKeys;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.timeline.RecordKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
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
  private static final Comparator<Fact> PRECEDENCE =
      Comparator.comparingLong(Fact::getRevision).thenComparing(RevisionTies::isActive);

  /** The highest of the record's stored revisions and the batch's so far. */
  private @Nullable Fact latest;

  private boolean wasActive;
  private long highestWithdrawal = -1;

  private final Proposal proposal;

  /** Whether every row of the batch repeats a stored revision, as in a resend. */
  private final boolean isRepeat;

  private int remainingRowCount;

  private RevisionTies(List<Fact> stored, List<Fact> rows, Proposal proposal) {
    this.proposal = proposal;
    stored.forEach(this::addRevision);
    isRepeat =
        stored.stream()
            .map(RevisionTies::getContent)
            .collect(Collectors.toSet())
            .containsAll(rows.stream().map(RevisionTies::getContent).toList());
    remainingRowCount = rows.size();
  }

  /**
   * Returns {@code facts} with their final revisions, and without the tied rows that change
   * nothing.
   */
  static List<Fact> breakTies(List<Fact> facts, RecordEntries entries, Proposal proposal) {
    return assignRevisions(
        facts,
        Fact::getRecordId,
        row -> isContested(row, entries),
        rows -> entries.readRevisions(rows.stream().map(Fact::getRecordId).toList()),
        proposal);
  }

  /**
   * For a claims source, whose directory has only the tied records that were retracted, by patient.
   */
  static List<Fact> breakClaimTies(List<Fact> facts, RecordEntries entries, Proposal proposal) {
    Function<Fact, String> getKey = fact -> fact.getPatientId() + '\0' + fact.getRecordId();
    List<Fact> tied = facts.stream().filter(RevisionTies::hasTie).toList();
    entries.loadEntries(tied.stream().map(getKey).toList());
    for (Fact row : tied) {
      if (!isActive(row)) {
        entries.putEntry(
            getKey.apply(row),
            RecordHolders.newBuilder()
                .addHolders(RecordHolders.Holder.newBuilder().setPatientId(row.getPatientId()))
                .build());
      }
    }
    return assignRevisions(
        facts,
        getKey,
        row -> entries.getStoredEntry(getKey.apply(row)).getHoldersCount() > 0,
        rows -> entries.readRecords(rows.stream().map(RecordKey::of).toList()),
        proposal);
  }

  /** {@code readRevisions} takes one row of each record. */
  private static List<Fact> assignRevisions(
      List<Fact> facts,
      Function<Fact, String> getKey,
      Predicate<Fact> isContested,
      UnaryOperator<List<Fact>> readRevisions,
      Proposal proposal) {
    if (facts.stream().noneMatch(RevisionTies::hasTie)) {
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
                .noneMatch(row -> hasTie(row) && (rows.size() > 1 || isContested.test(row))));
    Map<String, List<Fact>> stored =
        readRevisions.apply(contested.values().stream().map(List::getFirst).toList()).stream()
            .collect(Collectors.groupingBy(getKey));
    var records = new HashMap<String, RevisionTies>();
    contested.forEach((key, rows) ->
        records.put(key, new RevisionTies(stored.getOrDefault(key, List.of()), rows, proposal)));
    var result = new ArrayList<Fact>(facts.size());
    OptionalLong revision = OptionalLong.of(facts.getFirst().getRevision());
    for (Fact fact : facts) {
      RevisionTies record = records.get(getKey.apply(fact));
      // A tied prefix retraction belongs to the row before it, and shares its outcome.
      if (!(fact.getPrefix() && hasTie(fact))) {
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
    OptionalLong revision =
        latest != null && isTied(row, latest.getRevision())
            ? chooseRevision(row, latest)
            : OptionalLong.of(row.getRevision());
    revision.ifPresent(value -> addRevision(row.toBuilder().setRevision(value).build()));
    return revision;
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
    if (isRepeat && isActive(row) != isActive(current)) {
      proposeQuarantine(row, current);
      return OptionalLong.empty();
    }
    if (row.getFiling().getTieRule() == Filing.TieRule.ARRIVAL) {
      return OptionalLong.of(current.getRevision() + 1);
    }
    if (isRepeat) {
      return OptionalLong.empty();
    }
    // Until something has been withdrawn, a lower revision is an original that arrives late.
    boolean wasWithdrawn = wasActive && highestWithdrawal >= row.getFiling().getTieFrom();
    return OptionalLong.of(
        wasWithdrawn ? Math.max(row.getRevision(), current.getRevision() + 1) : row.getRevision());
  }

  private void proposeQuarantine(Fact row, Fact current) {
    Fact active = isActive(row) ? row : current;
    proposal
        .editCatalog()
        .getProgressBuilder()
        .setSourceId(row.getSourceId())
        .addQuarantined(
            QuarantineItem.newBuilder()
                .setQuarantineId(
                    "tie-"
                        + Long.toHexString(
                            ClaimKeys.hashRecord(active.getPatientId(), row.getRecordId()))
                        + "-"
                        + current.getRevision())
                .addPatientIds(active.getPatientId())
                .addTypes(active.getType())
                .setCause(
                    "record '"
                        + row.getRecordId()
                        + (isActive(row)
                            ? "' was sent again after its retraction"
                            : "' was retracted again after its reissue")
                        + ", with no time that tells a change from a resend. Send a change with a later time; for a resend, resolve this item"));
  }

  private static boolean isContested(Fact row, RecordEntries entries) {
    return RecordEntries.findHighestRevision(entries.getEntry(row.getRecordId())).stream()
        .anyMatch(highest -> isTied(row, highest));
  }

  private static boolean isTied(Fact row, long revision) {
    return revision != row.getRevision()
        && row.getFiling().getTieFrom() <= revision
        && revision < row.getFiling().getTieTo();
  }

  private static boolean hasTie(Fact fact) {
    return fact.getFiling().getTieTo() != 0;
  }

  private static boolean isActive(Fact fact) {
    return fact.getStatus() == Fact.Status.ACTIVE;
  }

  /** Every withdrawal has the same effect. */
  private static Fact getContent(Fact fact) {
    return isActive(fact)
        ? fact.toBuilder()
            .clearRevision()
            .clearSystemTime()
            .clearFiling()
            .clearGroupPrefix()
            .build()
        : Fact.getDefaultInstance();
  }
}
