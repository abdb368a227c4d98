package com.cireda.ledger.service.records.relations;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Delivery;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.Relation;
import com.cireda.ledger.model.RestatedLines;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Compares the versions of a record of several lines, such as a delimited claim. No row says which
 * lines its version has, and a version may span batches.
 */
public final class LineVersions {
  /** No source can send a control character, so no record has such an id. */
  private static final String KEY_PREFIX = "\u0014";

  private final Snapshot snapshot;
  private final RecordEntries entries;
  private final Proposal proposal;

  public LineVersions(Snapshot snapshot, RecordEntries entries, Proposal proposal) {
    this.snapshot = snapshot;
    this.entries = entries;
    this.proposal = proposal;
  }

  /**
   * Returns {@code rows} with the prefix retraction of each version that replaces another, and
   * disputes the lines that a version with the same revision lacks.
   *
   * @param getEntryId returns the id of an entry that exists if the row's record id is stored
   */
  public List<Fact> compareVersions(List<Fact> rows, Function<Fact, String> getEntryId) {
    ListMultimap<RecordKey, Fact> rowsByPrefix =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    rows.stream()
        .filter(row -> row.getFiling().getRelation().getRole() == Relation.Role.LINE)
        .forEach(row ->
            rowsByPrefix.put(
                new RecordKey(
                    row.getSourceId(),
                    row.getPatientId(),
                    row.getFiling().getRelation().getPrefix()),
                row));
    if (rowsByPrefix.isEmpty()) {
      return rows;
    }
    entries.loadEntries(rowsByPrefix.values().stream().map(getEntryId).toList());
    List<RecordKey> repeated =
        rowsByPrefix.keySet().stream()
            .filter(prefix -> mayRepeatId(rowsByPrefix.get(prefix), getEntryId))
            .toList();
    entries.loadEntries(repeated.stream().map(LineVersions::formatKey).toList());
    entries.selectRecords(List.of(), repeated.stream().map(RecordKey::recordId).toList());

    Map<RecordKey, Long> retractedBelow = new HashMap<>();
    rows.stream()
        .filter(Fact::getPrefix)
        .forEach(row -> retractedBelow.merge(RecordKey.of(row), row.getRevision(), Math::max));
    var result = new ArrayList<>(rows);
    for (RecordKey prefix : repeated) {
      List<Fact> batch = rowsByPrefix.get(prefix);
      NavigableMap<Long, List<Fact>> versions = new TreeMap<>();
      for (Fact fact : Iterables.concat(entries.readPrefix(prefix), batch)) {
        if (fact.getPrefix()) {
          retractedBelow.merge(RecordKey.of(fact), fact.getRevision(), Math::max);
        } else if (!fact.hasDerivation()) {
          versions.computeIfAbsent(fact.getRevision(), _ -> new ArrayList<>()).add(fact);
        }
      }
      long floor = retractedBelow.getOrDefault(prefix, 0L);
      findReplacement(prefix, versions.tailMap(floor, true))
          .ifPresent(revision ->
              result.add(
                  RelatedIds.startPrefixRetraction(
                          prefix.sourceId(), prefix.patientId(), prefix.recordId(), revision)
                      .build()));
      if (!versions.isEmpty() && versions.lastKey() >= floor) {
        disputeOmittedLines(prefix, versions.lastEntry().getValue());
      }
    }
    entries.loadEntries(repeated.stream().map(RecordKey::recordId).toList());
    return result;
  }

  private boolean mayRepeatId(List<Fact> batch, Function<Fact, String> getEntryId) {
    return batch.stream().map(Fact::getRecordId).distinct().count() < batch.size()
        || batch.stream()
            .map(row -> entries.getStoredEntry(getEntryId.apply(row)))
            .anyMatch(entry -> !entry.equals(RecordHolders.getDefaultInstance()));
  }

  /** Returns the highest revision among {@code versions} that replaces a lower one. */
  private Optional<Long> findReplacement(
      RecordKey prefix, NavigableMap<Long, List<Fact>> versions) {
    return versions.descendingMap().entrySet().stream()
        .filter(later ->
            versions.headMap(later.getKey()).values().stream()
                .anyMatch(earlier -> isReplacement(prefix, later.getValue(), earlier)))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** A version that has only new lines adds them, as if each line had a time of its own. */
  private boolean isReplacement(RecordKey prefix, List<Fact> later, List<Fact> earlier) {
    entries.countComparedRevisions(later.size() + earlier.size());
    Predicate<Fact> isLine = fact -> isLine(prefix, fact);
    boolean comparesLines = later.stream().anyMatch(isLine) && earlier.stream().anyMatch(isLine);
    Set<String> earlierIds = earlier.stream().map(Fact::getRecordId).collect(Collectors.toSet());
    return later.stream()
        .anyMatch(fact ->
            earlierIds.contains(fact.getRecordId()) && (!comparesLines || isLine.test(fact)));
  }

  /**
   * Follows the lines that one delivery states again. The dispute of an omitted line closes if a
   * later batch of that delivery has it.
   *
   * @param version the stored facts of the highest revision, and then the batch's rows
   */
  private void disputeOmittedLines(RecordKey prefix, List<Fact> version) {
    List<Fact> lines = version.stream().filter(fact -> isLine(prefix, fact)).toList();
    RestatedLines before = entries.getEntry(formatKey(prefix)).getRestatedLines();
    String deliveryId = before.getDeliveryId();
    var offsets = new TreeMap<>(before.getOffsetsMap());
    var lineIds = new HashSet<String>();
    boolean isRestated = false;
    for (Fact line : lines) {
      boolean isRepeat = !lineIds.add(line.getRecordId());
      if (!line.getFiling().hasDelivery() || line.getFiling().getDelivery().getResend()) {
        continue;
      }
      Delivery delivery = line.getFiling().getDelivery();
      boolean isSameDelivery = delivery.getId().equals(deliveryId);
      if (!isSameDelivery
          || offsets.getOrDefault(line.getRecordId(), Long.MAX_VALUE) < delivery.getOffset()) {
        offsets.clear();
      }
      isRestated |= isRepeat || delivery.getId().equals(before.getDeliveryId());
      deliveryId = delivery.getId();
      offsets.merge(line.getRecordId(), delivery.getOffset(), Math::max);
    }
    if (!isRestated) {
      return;
    }
    // Another layout may have lines of its own under this prefix.
    Set<String> slots =
        offsets.keySet().stream().map(LineVersions::getSlot).collect(Collectors.toSet());
    List<Fact> omitted =
        lines.stream()
            .filter(line ->
                FactContents.isActive(line)
                    && !offsets.containsKey(line.getRecordId())
                    && slots.contains(getSlot(line.getRecordId())))
            .toList();
    String itemId = omitted.isEmpty() ? "" : disputeLines(prefix, omitted);
    if (deliveryId.equals(before.getDeliveryId())
        && !before.getQuarantineId().isEmpty()
        && !before.getQuarantineId().equals(itemId)) {
      RecordConflicts.proposeResolution(before.getQuarantineId(), version.getLast(), proposal);
    }
    entries.putEntry(
        formatKey(prefix),
        RecordHolders.newBuilder()
            .setRestatedLines(
                RestatedLines.newBuilder()
                    .setDeliveryId(deliveryId)
                    .putAllOffsets(offsets)
                    .setQuarantineId(itemId))
            .build());
  }

  /** Returns the id of the item. */
  private String disputeLines(RecordKey prefix, List<Fact> omitted) {
    Fact first = omitted.getFirst();
    List<String> recordIds = omitted.stream().map(Fact::getRecordId).distinct().sorted().toList();
    String itemId =
        RecordConflicts.findUndecidedId(
            snapshot,
            prefix.sourceId(),
            "lines-" + Keys.computeDigest(formatKey(prefix) + first.getRevision() + recordIds));
    RecordConflicts.proposeItem(
        RecordConflicts.createDispute(
                itemId,
                first,
                omitted,
                recordIds.size() <= RecordLimits.MAX_REPORT_COUNT
                    ? recordIds
                    : List.of(prefix.recordId()),
                "is missing from another version of '"
                    + prefix.recordId()
                    + "' with the same time, and stays effective. Send the current version with a later time, or keep or withdraw its lines")
            .setDisputedRevision(first.getRevision())
            .build(),
        first,
        proposal);
    return itemId;
  }

  /**
   * The id of a line's fact is {@code PREFIX LINE/SLOT}, and that of another {@code PREFIX SLOT}.
   */
  private static boolean isLine(RecordKey prefix, Fact fact) {
    return fact.getRecordId().indexOf('/', prefix.recordId().length()) >= 0;
  }

  private static String getSlot(String recordId) {
    return recordId.substring(recordId.lastIndexOf('/') + 1);
  }

  private static String formatKey(RecordKey prefix) {
    return KEY_PREFIX + prefix.patientId() + '\0' + prefix.recordId();
  }
}
