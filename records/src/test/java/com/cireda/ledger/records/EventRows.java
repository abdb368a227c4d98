package com.cireda.ledger.records;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.Inheritance;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.SentRow;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds rows with events, and describes their reduction. */
final class EventRows {
  static final ZoneId ZONE = ZoneId.of("America/Chicago");

  private EventRows() {}

  /**
   * Parses {@code SECOND ACTION [CODE] [FIELD=VALUE]…}. A row without a start inherits it, and one
   * without a delivery has its own.
   */
  static SentRow parseRow(RecordEvent.Kind kind, String notation) {
    List<String> words = List.of(notation.strip().split(" ", -1));
    var fields = new HashMap<String, String>();
    words.stream()
        .skip(2)
        .map(word -> (word.contains("=") ? word : "code=" + word).split("=", 2))
        .forEach(pair -> fields.put(pair[0], pair[1]));
    ToLongFunction<String> getMicros =
        name ->
            TimeUnit.SECONDS.toMicros(Long.parseLong(fields.getOrDefault(name, words.getFirst())));
    var action = RecordEvent.Action.valueOf(words.get(1));
    String patientId = fields.getOrDefault("patient", "a");
    String code = fields.getOrDefault("code", "");
    String listId = kind == RecordEvent.Kind.LIST ? "list/" + patientId + "/" : "";
    Fact.Builder row =
        Fact.newBuilder()
            .setPatientId(patientId)
            .setRecordId(listId.isEmpty() ? "number" : listId + code);
    Filing.Builder filing = row.getFilingBuilder();
    filing.setNamespace(fields.getOrDefault("sender", "east"));
    row.setDisplay(fields.getOrDefault("display", ""))
        .setSystemTime(fields.containsKey("arrived") ? getMicros.applyAsLong("arrived") : 0);
    if (code.isEmpty() || action == RecordEvent.Action.CANCEL) {
      row.setStatus(Fact.Status.RETRACTED);
    } else {
      row.setCode(code).setValidFrom(getMicros.applyAsLong("start"));
      filing.setInherits(
          fields.containsKey("start") ? Inheritance.INHERITANCE_UNSPECIFIED : Inheritance.START);
    }
    if (action == RecordEvent.Action.END || fields.containsKey("end")) {
      row.setValidTo(getMicros.applyAsLong("end"));
    }
    filing
        .getEventBuilder()
        .setKind(kind)
        .setAction(action)
        .setListId(listId)
        .setSender(fields.getOrDefault("sender", "east"));
    filing
        .getClockBuilder()
        .setSecond(Long.parseLong(words.getFirst()))
        .setLocalSentAt(true)
        .setPrecisionSeconds(Integer.parseInt(fields.getOrDefault("precision", "0")));
    filing.getOrderBuilder().setSentAt(getMicros.applyAsLong("sent"));
    filing
        .getDeliveryBuilder()
        .setId(fields.getOrDefault("delivery", notation))
        .setRowIndex(Integer.parseInt(fields.getOrDefault("index", "0")))
        .setOffset(Long.parseLong(fields.getOrDefault("offset", "0")));
    filing
        .getInstanceBuilder()
        .setId(fields.getOrDefault("id", ""))
        .setLabel(fields.getOrDefault("label", ""))
        .setRole(
            switch (action) {
              case START -> RecordInstance.Role.ORIGINAL;
              case SNAPSHOT, MENTION, CLEAR ->
                  RecordInstance.Role.valueOf(fields.getOrDefault("role", "PROVISIONAL"));
              default -> RecordInstance.Role.valueOf(fields.getOrDefault("role", "UPDATE"));
            });
    if (action == RecordEvent.Action.SEED) {
      filing.clearOrder().getEventBuilder().setSynthetic(true);
      filing
          .getInstanceBuilder()
          .setBaseId(row.getRecordId())
          .setRole(RecordInstance.Role.valueOf(fields.getOrDefault("role", "PROVISIONAL")));
    }
    return SentRows.createRow(
        row.build(),
        ZONE,
        Stream.ofNullable(fields.get("merged")).toList(),
        Stream.ofNullable(fields.get("linked")).toList());
  }

  /** Patient ids that differ only in case are one member's. */
  static Reduction reduceRows(SentRows rows) {
    return Reduction.reduceRows(
        rows.listRows(),
        new ReductionContext(
            ZONE, TimeUnit.SECONDS.toMicros(100), id -> id.toLowerCase(Locale.ROOT)));
  }

  /** Formats each reading as {@code PATIENT CODE START[..END] [CAUSE]}. */
  static String describeReduction(Reduction reduction) {
    return reduction.readings().stream()
        .map(reading -> {
          Fact fact = reading.fact();
          return fact.getPatientId()
              + " "
              + fact.getCode()
              + " "
              + TimeUnit.MICROSECONDS.toSeconds(fact.getValidFrom())
              + (fact.hasValidTo() ? ".." + TimeUnit.MICROSECONDS.toSeconds(fact.getValidTo()) : "")
              + reduction.disputes().stream()
                  .filter(dispute -> dispute.readings().contains(reading))
                  .map(dispute -> " " + dispute.cause())
                  .collect(Collectors.joining());
        })
        .sorted()
        .collect(Collectors.joining("; "));
  }
}
