package com.cireda.ledger.service.records.relations;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.Relation;
import com.cireda.ledger.model.UnmatchedChange;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.records.legacy.ReusedNumbers;
import com.cireda.ledger.service.transaction.Proposal;
import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Disputes the records that a change may be meant for, if its own record id has no earlier version.
 * An id has parts, such as a fill's drug and date, that the change may state differently.
 */
public final class UnmatchedChanges {
  /** No source can send a control character, so no record has such an id. */
  private static final String KEY_PREFIX = "\u0013";

  private final RecordEntries entries;
  private final Proposal proposal;
  private final List<Fact> rows;
  private final Supplier<ListMultimap<String, Fact>> batchByPatientId;

  public UnmatchedChanges(List<Fact> rows, RecordEntries entries, Proposal proposal) {
    this.rows = rows;
    this.entries = entries;
    this.proposal = proposal;
    batchByPatientId = Suppliers.memoize(() -> Multimaps.index(rows, Fact::getPatientId));
  }

  /** The rows must have their final record ids. */
  public void disputeRecords() {
    List<Fact> related =
        rows.stream()
            .filter(row -> isChange(row) || getRole(row) == Relation.Role.SIBLING)
            .toList();
    entries.loadEntries(
        related.stream().filter(row -> !hasCodes(row)).map(UnmatchedChanges::formatKey).toList());
    related.stream()
        .filter(row -> FactContents.isActive(row) && !hasCodes(row))
        .forEach(this::compareWithEarlierChanges);

    List<Fact> changes = related.stream().filter(UnmatchedChanges::isChange).toList();
    entries.loadEntries(changes.stream().map(Fact::getRecordId).toList());
    ListMultimap<String, Fact> relatedById =
        changes.isEmpty() ? ImmutableListMultimap.of() : Multimaps.index(rows, Fact::getRecordId);
    List<Fact> unmatched =
        changes.stream()
            .filter(change -> !hasEarlierVersion(change, relatedById.get(change.getRecordId())))
            .toList();
    entries.selectRecords(
        List.of(), unmatched.stream().flatMap(change -> listPrefixes(change).stream()).toList());
    unmatched.forEach(this::addChange);
  }

  /**
   * Another revision in the entry avoids the read of a chart. If it is a change's, that disputed.
   */
  private boolean hasEarlierVersion(Fact change, List<Fact> batch) {
    OptionalLong highest =
        RecordEntries.findHighestRevision(entries.getStoredEntry(change.getRecordId()));
    Predicate<Fact> isEarlier =
        version -> FactContents.isActive(version) && version.getRevision() != change.getRevision();
    // The upgrade's scan may not have copied the earlier version to a separated record yet.
    return ReusedNumbers.isSeparated(change.getRecordId())
        || batch.stream().anyMatch(isEarlier)
        || (highest.isPresent() && highest.getAsLong() != change.getRevision())
        || entries.readRecords(List.of(RecordKey.of(change))).stream().anyMatch(isEarlier);
  }

  private void addChange(Fact change) {
    var candidates = new LinkedHashMap<String, Fact>();
    for (String prefix : listPrefixes(change)) {
      List<Fact> batch = batchByPatientId.get().get(change.getPatientId());
      entries.countComparedRevisions(batch.size());
      Stream.concat(
              entries
                  .readPrefix(new RecordKey(change.getSourceId(), change.getPatientId(), prefix))
                  .stream(),
              batch.stream().filter(row -> row.getRecordId().startsWith(prefix)))
          .filter(version -> mayBeTarget(version, change))
          .forEach(version -> candidates.put(version.getRecordId(), version));
    }
    // A message that has both rows means two records.
    batchByPatientId.get().get(change.getPatientId()).stream()
        .filter(row ->
            row.getFiling().hasDelivery()
                && row.getFiling().getDelivery().equals(change.getFiling().getDelivery()))
        .forEach(row -> candidates.remove(row.getRecordId()));
    UnmatchedChange.Builder kept =
        UnmatchedChange.newBuilder()
            .setRecordId(change.getRecordId())
            .setRevision(change.getRevision());
    candidates.values().forEach(target -> disputeRecord(kept, target));
    if (!hasCodes(change)) {
      RecordHolders entry = entries.getEntry(formatKey(change));
      if (entry.getUnmatchedChangesCount() < RecordLimits.MAX_REPORT_COUNT
          && entry.getUnmatchedChangesList().stream()
              .noneMatch(other -> other.getRecordId().equals(change.getRecordId()))) {
        entries.putEntry(formatKey(change), entry.toBuilder().addUnmatchedChanges(kept).build());
      }
    }
  }

  /** {@code row} may be the version that a stored change lacks, or another one that it may mean. */
  private void compareWithEarlierChanges(Fact row) {
    RecordHolders entry = entries.getEntry(formatKey(row));
    RecordHolders.Builder updated = entry.toBuilder().clearUnmatchedChanges();
    for (UnmatchedChange change : entry.getUnmatchedChangesList()) {
      if (row.getRevision() >= change.getRevision()) {
        updated.addUnmatchedChanges(change);
      } else if (row.getRecordId().equals(change.getRecordId())) {
        change
            .getQuarantineIdsList()
            .forEach(itemId -> RecordConflicts.proposeResolution(itemId, row, proposal));
      } else {
        disputeRecord(updated.addUnmatchedChangesBuilder().mergeFrom(change), row);
      }
    }
    if (!updated.build().equals(entry)) {
      entries.putEntry(formatKey(row), updated.build());
    }
  }

  private void disputeRecord(UnmatchedChange.Builder change, Fact target) {
    String itemId =
        "change-" + Keys.computeDigest(change.getRecordId() + '\0' + target.getRecordId());
    if (change.getQuarantineIdsCount() < RecordLimits.MAX_REPORT_COUNT
        && !change.getQuarantineIdsList().contains(itemId)) {
      change.addQuarantineIds(itemId);
    }
    RecordConflicts.proposeItem(
        RecordConflicts.createDispute(
                itemId,
                target,
                List.of(),
                List.of(target.getRecordId()),
                "may be the one that the change or reversal of '"
                    + change.getRecordId()
                    + "' means, which has no earlier version, and stays effective. If so, retract or withdraw it")
            .setDisputedRevision(change.getRevision())
            .build(),
        target,
        proposal);
  }

  private static boolean mayBeTarget(Fact version, Fact change) {
    List<String> codes = change.getFiling().getRelation().getCodesList();
    return FactContents.isActive(version)
        && version.getRevision() < change.getRevision()
        && !version.getRecordId().equals(change.getRecordId())
        && (codes.isEmpty()
            || (version.getValidFrom() == change.getFiling().getInstance().getTime()
                && (codes.contains(version.getCode())
                    || version.getOtherCodingsList().stream()
                        .anyMatch(coding -> codes.contains(coding.getCode())))));
  }

  private static List<String> listPrefixes(Fact change) {
    return RelatedIds.listStoredForms(
        change.getFiling().getNamespace(), change.getFiling().getRelation().getPrefix());
  }

  /** The prefix of such a change covers too many records for one entry. */
  private static boolean hasCodes(Fact row) {
    return row.getFiling().getRelation().getCodesCount() > 0;
  }

  private static boolean isChange(Fact row) {
    return getRole(row) == Relation.Role.CHANGE;
  }

  private static Relation.Role getRole(Fact row) {
    return row.getFiling().getRelation().getRole();
  }

  private static String formatKey(Fact row) {
    return KEY_PREFIX + row.getPatientId() + '\0' + row.getFiling().getRelation().getPrefix();
  }
}
