package com.cireda.ledger.records;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.Inheritance;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.RevisionClock;
import com.cireda.ledger.model.Sending;
import com.cireda.ledger.model.SentRow;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hashing;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The rows of one {@link RowLog}, with equal content stored once. */
public final class SentRows {
  /** Every change of a log reads, reduces and rewrites all of it. */
  public static final int MAX_SENDING_COUNT = 4000;

  public static final int MAX_LIST_SENDING_COUNT = 10_000;

  public static final int MAX_CONTENT_BYTES = 2 << 20;
  private static final int MAX_DELIVERY_COUNT = 3;

  private final Map<Fact, NavigableMap<Long, Sending>> sendingsByContent = new LinkedHashMap<>();

  /** A row that is sent again with security labels is the same row, and gains them. */
  private final SetMultimap<Fact, String> labelsByContent = HashMultimap.create();

  private int sendingCount;
  private long contentBytes;

  public SentRows(List<SentRow> rows) {
    rows.forEach(this::addRow);
  }

  /** Separates the content of {@code row} from the times and the position of its sending. */
  public static SentRow createRow(
      Fact row, ZoneId zone, List<String> mergedPatientIds, List<String> linkedPatientIds) {
    Filing filing = row.getFiling();
    Sending.Builder sending =
        Sending.newBuilder()
            .setRecordedSecond(filing.getClock().getSecond())
            .setPrecisionSeconds(filing.getClock().getPrecisionSeconds())
            .setSentAt(filing.getOrder().getSentAt())
            .setSystemTime(row.getSystemTime())
            .addAllMergedPatientIds(mergedPatientIds)
            .addAllLinkedPatientIds(linkedPatientIds);
    sending
        .addPositionsBuilder()
        .setDeliveryHash(
            Hashing.murmur3_128().hashUnencodedChars(filing.getDelivery().getId()).asLong())
        .setOffset(filing.getDelivery().getOffset())
        .setRowIndex(filing.getDelivery().getRowIndex());
    if (filing.getClock().getZone() == RevisionClock.Zone.SOURCE) {
      sending.setTimeZone(zone.getId()).setLocalSentAt(filing.getClock().getLocalSentAt());
    }
    Fact.Builder content =
        row.toBuilder()
            .clearRevision()
            .clearReissueRevision()
            .clearFormerReading()
            .clearSystemTime()
            .clearGroupPrefix();
    content
        .getFilingBuilder()
        .clearClock()
        .clearOrder()
        .clearDelivery()
        .clearEarlierReading()
        .clearRestatementRevision();
    if (filing.getInherits() == Inheritance.START) {
      sending.setValidFrom(row.getValidFrom()).setValidFromDate(row.getValidFromDate());
      content.clearValidFrom().clearValidFromDate();
    }
    return SentRow.newBuilder().setFact(content).addSendings(sending).build();
  }

  /** Returns {@code content} with the start that {@link #createRow} moved to {@code sending}. */
  public static Fact restoreStart(Fact content, Sending sending) {
    return content.getFiling().getInherits() == Inheritance.START
        ? content.toBuilder()
            .setValidFrom(sending.getValidFrom())
            .setValidFromDate(sending.getValidFromDate())
            .build()
        : content;
  }

  public boolean isEmpty() {
    return sendingCount == 0;
  }

  public List<SentRow> listRows() {
    return sendingsByContent.entrySet().stream()
        .map(row ->
            SentRow.newBuilder()
                .setFact(
                    labelsByContent.isEmpty()
                        ? row.getKey()
                        : FactContents.addSecurityLabels(
                            row.getKey(), labelsByContent.get(row.getKey())))
                .addAllSendings(row.getValue().values())
                .build())
        .toList();
  }

  /** Whether the log is within its limits, or already has {@code row}. */
  public boolean hasCapacityFor(SentRow row) {
    boolean isList = row.getFact().getFiling().getEvent().getKind() == RecordEvent.Kind.LIST;
    return (sendingCount < (isList ? MAX_LIST_SENDING_COUNT : MAX_SENDING_COUNT)
            && contentBytes < MAX_CONTENT_BYTES)
        || sendingsByContent
            .getOrDefault(
                FactContents.removeSecurityLabels(row.getFact()), Collections.emptyNavigableMap())
            .containsKey(row.getSendings(0).getRecordedSecond());
  }

  public void addRow(SentRow row) {
    Fact content = FactContents.removeSecurityLabels(row.getFact());
    for (String label : row.getFact().getSecurityLabelsList()) {
      contentBytes += labelsByContent.put(content, label) ? label.length() : 0;
    }
    NavigableMap<Long, Sending> sendings =
        sendingsByContent.computeIfAbsent(content, _ -> new TreeMap<>());
    contentBytes += sendings.isEmpty() ? content.getSerializedSize() : 0;
    sendingCount -= sendings.size();
    row.getSendingsList()
        .forEach(sending ->
            sendings.merge(sending.getRecordedSecond(), sending, SentRows::mergeSendings));
    sendingCount += sendings.size();
  }

  /**
   * If {@code row} is a stored one that was read in an earlier time zone, corrects that one's
   * content and returns true. Its order stays as it was.
   */
  public boolean correctTimes(SentRow row, ZoneId zone, BiPredicate<Fact, Fact> hasSameInput) {
    Sending sending = row.getSendings(0);
    long second = OrderingKey.of(sending, zone).second();
    for (SentRow stored : listRows()) {
      if (!stored.getFact().getFiling().equals(row.getFact().getFiling())
          || !stored.getFact().getRecordId().equals(row.getFact().getRecordId())
          || !stored.getFact().getPatientId().equals(row.getFact().getPatientId())
          || !hasSameInput.test(stored.getFact(), row.getFact())) {
        continue;
      }
      for (Sending earlier : stored.getSendingsList()) {
        boolean isReread =
            !earlier.getTimeZone().equals(sending.getTimeZone())
                || !stored.getFact().equals(row.getFact());
        if (isReread && OrderingKey.of(earlier, zone).second() == second) {
          moveSending(stored.getFact(), earlier, row);
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Gives the sending of an earlier importer's partial reading of {@code row} to {@code row}, so
   * that its order stays as it was. Of several, the one with the longest label is meant.
   */
  public void replacePartialReading(
      SentRow row, ZoneId zone, BiPredicate<Fact, Fact> hasSameInput) {
    Fact content = row.getFact();
    long second = OrderingKey.of(row.getSendings(0), zone).second();
    Predicate<Sending> hasSameTime = sending -> OrderingKey.of(sending, zone).second() == second;
    List<SentRow> candidates =
        listRows().stream()
            .filter(stored ->
                stored.getFact().getRecordId().equals(content.getRecordId())
                    && stored.getFact().getPatientId().equals(content.getPatientId())
                    && hasSameInput.test(stored.getFact(), content)
                    && stored.getSendingsList().stream().anyMatch(hasSameTime))
            .toList();
    if (candidates.stream().noneMatch(stored -> stored.getFact().equals(content))) {
      candidates.stream()
          .max(
              Comparator.comparingInt(
                  stored -> stored.getFact().getFiling().getInstance().getLabel().length()))
          .ifPresent(stored ->
              moveSending(
                  stored.getFact(),
                  stored.getSendingsList().stream().filter(hasSameTime).findFirst().orElseThrow(),
                  row));
    }
  }

  private void moveSending(Fact storedContent, Sending sending, SentRow row) {
    removeSending(storedContent, sending);
    Sending sent = row.getSendings(0);
    // Several rows of one message may have been read as one content.
    List<Sending.Position> positions =
        sending.getPositionsList().stream()
            .map(position ->
                position.toBuilder().setRowIndex(sent.getPositions(0).getRowIndex()).build())
            .distinct()
            .toList();
    addRow(
        row.toBuilder()
            .setSendings(
                0,
                sending.toBuilder()
                    .setValidFrom(sent.getValidFrom())
                    .clearPositions()
                    .addAllPositions(positions))
            .build());
  }

  /** Adds {@code content} as an event that follows every stored one, at the latest one's time. */
  public void appendRow(Fact content, ZoneId zone) {
    Sending latest =
        sendingsByContent.values().stream()
            .flatMap(sendings -> sendings.values().stream())
            .max(
                Comparator.comparing(
                    sending -> OrderingKey.of(sending, zone), OrderingKey.TIME_ORDER))
            .orElseThrow();
    // A delivery of the ledger's own orders it, and no row that arrives later.
    Sending.Position.Builder position =
        Sending.Position.newBuilder()
            .setDeliveryHash(
                Hashing.murmur3_128().hashBytes(content.toByteArray()).asLong() + sendingCount);
    sendingsByContent
        .values()
        .forEach(sendings ->
            sendings.replaceAll((second, sending) ->
                second <= latest.getRecordedSecond()
                        && latest.getRecordedSecond()
                            < second + Math.max(1, sending.getPrecisionSeconds())
                    ? sending.toBuilder().addPositions(position).build()
                    : sending));
    long lastArrival =
        sendingsByContent.values().stream()
            .flatMap(sendings -> sendings.values().stream())
            .mapToLong(Sending::getSystemTime)
            .max()
            .orElseThrow();
    removeSending(content, latest);
    addRow(
        SentRow.newBuilder()
            .setFact(content)
            .addSendings(
                latest.toBuilder()
                    .setSystemTime(lastArrival)
                    .clearPrecisionSeconds()
                    .clearPositions()
                    .addPositions(position.setOffset(1)))
            .build());
  }

  public void removeRow(SentRow row) {
    row.getSendingsList().forEach(sending -> removeSending(row.getFact(), sending));
  }

  void removeSending(Fact row, Sending sending) {
    Fact content = FactContents.removeSecurityLabels(row);
    NavigableMap<Long, Sending> sendings = sendingsByContent.get(content);
    if (sendings != null && sendings.remove(sending.getRecordedSecond()) != null) {
      sendingCount--;
      if (sendings.isEmpty()) {
        sendingsByContent.remove(content);
        contentBytes -= content.getSerializedSize();
      }
    }
  }

  /**
   * Keeps the earliest sending time, and its first and last position in each of a few deliveries.
   */
  private static Sending mergeSendings(Sending stored, Sending repeat) {
    if (repeat.getPrecisionSeconds() < stored.getPrecisionSeconds()) {
      return mergeSendings(
          stored.toBuilder().setPrecisionSeconds(repeat.getPrecisionSeconds()).build(), repeat);
    }
    if (repeat.getSentAt() != stored.getSentAt()) {
      long lastSentAt = Math.max(repeat.getSentAt(), stored.getSentAt() + stored.getResendDelay());
      Sending.Builder merged = stored.toBuilder();
      if (repeat.getSentAt() < stored.getSentAt()) {
        merged
            .setSentAt(repeat.getSentAt())
            .clearPositions()
            .addAllPositions(repeat.getPositionsList());
      }
      return merged.setResendDelay(lastSentAt - merged.getSentAt()).build();
    }
    Sending.Position position = repeat.getPositions(0);
    var positions = new ArrayList<>(stored.getPositionsList());
    List<Sending.Position> copies =
        Stream.concat(positions.stream(), Stream.of(position))
            .filter(other -> other.getDeliveryHash() == position.getDeliveryHash())
            .sorted(
                Comparator.comparingLong(Sending.Position::getOffset)
                    .thenComparingInt(Sending.Position::getRowIndex))
            .toList();
    if (positions.contains(position)
        || (copies.size() == 1 && positions.size() >= MAX_DELIVERY_COUNT)) {
      return stored;
    }
    positions.add(position);
    if (copies.size() > 2) {
      positions.remove(copies.get(1));
    }
    return stored.toBuilder().clearPositions().addAllPositions(positions).build();
  }
}
