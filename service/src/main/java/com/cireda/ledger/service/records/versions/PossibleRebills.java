package com.cireda.ledger.service.records.versions;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Streams;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Flags a bill that counts as a resend of one that an earlier release stored with its reversal.
 * That release recorded no file, so the row may be an equal rebill. The reversal in a file that was
 * written later closes the item.
 */
final class PossibleRebills {
  private final Snapshot snapshot;
  private final RecordEntries entries;
  private final Proposal proposal;

  /** The bills that this batch flags, by item id. */
  private final NavigableMap<String, Fact> billsByItemId = new TreeMap<>();

  PossibleRebills(Snapshot snapshot, RecordEntries entries, Proposal proposal) {
    this.snapshot = snapshot;
    this.entries = entries;
    this.proposal = proposal;
  }

  /** {@code resent} has the rows of each file for each record, in the order of {@code batch}. */
  void updateItems(Collection<List<Fact>> resent, List<Fact> batch) {
    Set<Fact> repeats = findRepeatsOfRebilledRecords(resent, batch);
    List<Fact> tied =
        resent.stream()
            .flatMap(rows -> rows.reversed().stream().filter(PossibleRebills::hasAction).limit(1))
            .toList();
    // The claims void this entry if another one has opened an item since the snapshot.
    entries.loadEntries(tied.stream().map(PossibleRebills::formatIdPrefix).toList());
    entries.selectRecords(tied.stream().map(PossibleRebills::getBillId).toList(), List.of());
    for (Fact row : tied) {
      if (!FactContents.isActive(row)) {
        closeItems(row);
      } else if (!row.getFiling().getDelivery().getResend()
          && !repeats.contains(row)
          && isReversedBill(row)) {
        billsByItemId.putIfAbsent(
            formatTimedPrefix(row) + Keys.computeDigest(row.getFiling().getDelivery().getId()),
            row);
      }
    }
    billsByItemId.forEach((itemId, bill) ->
        RecordConflicts.proposeItem(
            RecordConflicts.createItem(
                itemId,
                bill,
                List.of(),
                "record '%s' repeats a bill that an earlier release stored with its reversal, and stays withdrawn. Importing the reversal's file again closes this item. If the row is a rebill, give its file a new modification time and import it; then resolve this item"
                    .formatted(getBillId(bill))),
            bill,
            proposal));
  }

  /** Returns the resent rows that follow a new bill of their record and time in {@code batch}. */
  private static Set<Fact> findRepeatsOfRebilledRecords(
      Collection<List<Fact>> resent, List<Fact> batch) {
    Set<Fact> resentRows = resent.stream().flatMap(List::stream).collect(Collectors.toSet());
    var billedPrefixes = new HashSet<String>();
    var repeats = new HashSet<Fact>();
    for (Fact row : batch) {
      if (resentRows.isEmpty() || !hasAction(row)) {
        continue;
      }
      if (!FactContents.isActive(row)) {
        billedPrefixes.remove(formatIdPrefix(row));
      } else if (!resentRows.contains(row)) {
        billedPrefixes.add(formatIdPrefix(row));
      } else if (billedPrefixes.contains(formatIdPrefix(row))) {
        repeats.add(row);
      }
    }
    return repeats;
  }

  private static boolean hasAction(Fact row) {
    return row.getFiling().getTieRule() == Filing.TieRule.TRANSACTION
        || !row.getFiling().getTiePrefix().isEmpty();
  }

  private boolean isReversedBill(Fact row) {
    Filing filing = row.getFiling();
    List<RecordKey> keys =
        Stream.of(row.getRecordId(), getBillId(row))
            .distinct()
            .map(recordId -> new RecordKey(row.getSourceId(), row.getPatientId(), recordId))
            .toList();
    return row.getRevision() - filing.getTieFrom() <= TieLogs.ORIGINAL_RANK
        && entries.readRecords(keys).stream()
            .max(Comparator.comparingLong(Fact::getRevision).thenComparing(FactContents::isActive))
            .filter(last ->
                last.getStatus() == Fact.Status.RETRACTED
                    && last.getRevision() >= filing.getTieFrom()
                    && last.getRevision() <= filing.getTieTo())
            .isPresent();
  }

  /** Files with one modification time have no order, so a reversal accounts for one of them. */
  private void closeItems(Fact reversal) {
    String prefix = formatIdPrefix(reversal);
    String timedPrefix = formatTimedPrefix(reversal);
    List<String> openIds =
        Stream.concat(
                Streams.stream(
                        snapshot
                            .catalog()
                            .getQuarantine()
                            .scanItems(reversal.getSourceId(), prefix, snapshot.asOf()))
                    .filter(item -> item.getResolution().isEmpty())
                    .map(QuarantineItem::getQuarantineId),
                billsByItemId.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream())
            .distinct()
            .toList();
    List<String> closedIds = openIds.stream().filter(id -> id.compareTo(timedPrefix) < 0).toList();
    if (closedIds.isEmpty()) {
      closedIds = openIds.stream().filter(id -> id.startsWith(timedPrefix)).limit(1).toList();
    }
    for (String itemId : closedIds) {
      billsByItemId.remove(itemId);
      RecordConflicts.proposeResolution(itemId, reversal, proposal);
    }
  }

  /** The lines of one claim share its prefix, which is the record id of their reversal. */
  private static String getBillId(Fact row) {
    String prefix = row.getFiling().getTiePrefix();
    return prefix.isEmpty() ? row.getRecordId() : prefix;
  }

  private static String formatIdPrefix(Fact row) {
    return "resent-bill-"
        + Keys.computeDigest(
            row.getPatientId() + '\0' + getBillId(row) + '\0' + row.getFiling().getTieFrom())
        + '-';
  }

  /** The ids of one bill's items sort by their files' modification times. */
  private static String formatTimedPrefix(Fact row) {
    return formatIdPrefix(row) + "%016x-".formatted(row.getFiling().getDelivery().getWrittenAt());
  }
}
