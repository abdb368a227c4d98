package com.cireda.ledger.service.records.events;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.transaction.Proposal;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Files the events of an order in one log, whether they state its placer's number, its filler's or
 * both. The filler's is the row's label, and also ends its record id if the row has no other.
 */
final class OrderNumbers {
  /** No source can send a control character, so no record has such an id. */
  private static final String PLACER_PREFIX = "\u0019";

  private static final String FILLER_PREFIX = "\u001a";

  private OrderNumbers() {}

  static List<Fact> assignRecordIds(
      List<Fact> rows, RecordEntries entries, RecordSeeds seeds, Proposal proposal) {
    entries.loadEntries(
        rows.stream()
            .filter(OrderNumbers::isOrder)
            .flatMap(row -> Stream.of(formatPlacerKey(row), formatFillerKey(row)))
            .toList());
    var result = new ArrayList<Fact>(rows.size());
    for (Fact row : rows) {
      if (isOrder(row)) {
        findRecordIds(row, entries, seeds, proposal)
            .forEach(id -> result.add(row.toBuilder().setRecordId(id).build()));
        RecordLimits.checkDerivedRowCount(result.size());
      } else {
        result.add(row);
      }
    }
    entries.loadEntries(Lists.transform(result, Fact::getRecordId));
    return result;
  }

  private static List<String> findRecordIds(
      Fact row, RecordEntries entries, RecordSeeds seeds, Proposal proposal) {
    String filler = row.getFiling().getInstance().getLabel();
    List<String> byPlacer = entries.getEntry(formatPlacerKey(row)).getGroupedRecordIdsList();
    if (!byPlacer.isEmpty() || filler.isEmpty()) {
      return byPlacer.isEmpty() ? List.of(row.getRecordId()) : byPlacer;
    }
    if (entries.getEntry(formatFillerKey(row)).getGroupedRecordIdsCount() == 0) {
      seeds.findOrdersByFiller(row, filler).stream()
          .limit(RecordLimits.MAX_REPORT_COUNT)
          .forEach(id -> addRecordId(formatFillerKey(row), id, entries));
    }
    List<String> byFiller = entries.getEntry(formatFillerKey(row)).getGroupedRecordIdsList();
    if (!byFiller.isEmpty() && row.getRecordId().endsWith('/' + filler)) {
      return byFiller;
    }
    if (!byFiller.isEmpty()
        && byFiller.getFirst().endsWith('/' + filler)
        && entries.getEntry(row.getRecordId()).getHoldersList().stream()
            .noneMatch(holder -> holder.getPatientId().equals(row.getPatientId()))) {
      addRecordId(formatPlacerKey(row), byFiller.getFirst(), entries);
      return List.of(byFiller.getFirst());
    }
    if (byFiller.isEmpty() && row.getRecordId().endsWith('/' + filler)) {
      disputeUnlabelledOrders(row, seeds, proposal);
    }
    if (!byFiller.contains(row.getRecordId()) && byFiller.size() < RecordLimits.MAX_REPORT_COUNT) {
      addRecordId(formatFillerKey(row), row.getRecordId(), entries);
    }
    return List.of(row.getRecordId());
  }

  /** {@code row} has only a filler's number, which an earlier release may not have stored. */
  private static void disputeUnlabelledOrders(Fact row, RecordSeeds seeds, Proposal proposal) {
    RecordEvent.Action action = row.getFiling().getEvent().getAction();
    if (action == RecordEvent.Action.START) {
      return;
    }
    List<Fact> orders = seeds.listUnlabelledOrders(row);
    List<Fact> sameDrug =
        orders.stream().filter(order -> order.getCode().equals(row.getCode())).toList();
    boolean mayMeanAny = row.getCode().isEmpty() || action == RecordEvent.Action.CHANGE;
    for (Fact order : sameDrug.isEmpty() && mayMeanAny ? orders : sameDrug) {
      RecordConflicts.proposeItem(
          RecordConflicts.createDispute(
                  "filler-" + Keys.computeDigest(order.getRecordId() + '\0' + row.getRecordId()),
                  order,
                  List.of(),
                  List.of(order.getRecordId()),
                  "was stored without a filler's number, and may be the order that the change of '"
                      + row.getRecordId()
                      + "' means. Send that change with the placer's number too, or keep or withdraw the order")
              .setDisputedRevision(order.getRevision())
              .build(),
          order,
          proposal);
    }
  }

  private static void addRecordId(String key, String recordId, RecordEntries entries) {
    entries.putEntry(key, entries.getEntry(key).toBuilder().addGroupedRecordIds(recordId).build());
  }

  private static boolean isOrder(Fact row) {
    return row.getFiling().getEvent().getKind() == RecordEvent.Kind.ORDER;
  }

  private static String formatPlacerKey(Fact row) {
    return PLACER_PREFIX + row.getPatientId() + '\0' + row.getRecordId();
  }

  private static String formatFillerKey(Fact row) {
    return FILLER_PREFIX + row.getPatientId() + '\0' + row.getFiling().getInstance().getLabel();
  }
}
