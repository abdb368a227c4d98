package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.model.EarlierReading;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.Inheritance;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.Relation;
import com.cireda.ledger.model.RevisionClock;
import com.cireda.ledger.model.VersionOrder;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.JsonReader;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.EnumSet;

/**
 * Reads the fields of an observation from which the ledger completes its record id and revision.
 */
final class FilingJson {
  private static final int MAX_NAMESPACE_BYTES = 256;
  private static final int MAX_PRECISION_SECONDS = 3600;
  private static final int MAX_RELATED_COUNT = 64;
  private static final int MAX_SUPPLY_DAYS = 36_500;
  private static final EnumNames<Filing.Match> MATCHES =
      new EnumNames<>(EnumSet.range(Filing.Match.EXACT, Filing.Match.STRICT));
  private static final EnumNames<Filing.TieRule> TIE_RULES =
      new EnumNames<>(EnumSet.range(Filing.TieRule.NEW_CONTENT, Filing.TieRule.TRANSACTION));
  private static final EnumNames<Relation.Role> RELATION_ROLES =
      new EnumNames<>(EnumSet.range(Relation.Role.SIBLING, Relation.Role.VERSION));

  private static final EnumNames<RecordInstance.Role> ROLES =
      new EnumNames<>(
          EnumSet.range(RecordInstance.Role.PROVISIONAL, RecordInstance.Role.CORRECTION));
  private static final EnumNames<Inheritance> INHERITANCES =
      new EnumNames<>(EnumSet.of(Inheritance.START, Inheritance.CONTENT));

  private static final EnumNames<RevisionClock.Zone> CLOCK_ZONES =
      new EnumNames<>(EnumSet.range(RevisionClock.Zone.SOURCE, RevisionClock.Zone.OWN));
  private static final EnumNames<RecordEvent.Kind> EVENT_KINDS =
      new EnumNames<>(EnumSet.range(RecordEvent.Kind.VISIT, RecordEvent.Kind.MEASUREMENT));
  private static final EnumNames<RecordEvent.Action> EVENT_ACTIONS =
      new EnumNames<>(
          EnumSet.complementOf(
              EnumSet.of(
                  RecordEvent.Action.ACTION_UNSPECIFIED,
                  RecordEvent.Action.SEED,
                  RecordEvent.Action.REJECT,
                  RecordEvent.Action.UNRECOGNIZED)));
  private static final long MAX_CLOCK_SECOND =
      Instant.parse("9999-12-31T23:59:59Z").getEpochSecond();

  private FilingJson() {}

  static void readNamespace(JsonReader reader, Filing.Builder filing) throws IOException {
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "name" ->
            filing.setNamespace(Texts.checkIdentifier(reader.getString(), MAX_NAMESPACE_BYTES));
        case "match" -> filing.setMatch(MATCHES.parse(reader.getString()));
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
    reader.requireField(!filing.getNamespace().isEmpty(), "name");
  }

  static void readTie(JsonReader reader, Filing.Builder filing) throws IOException {
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "from" -> filing.setTieFrom(reader.getLong(0, Long.MAX_VALUE));
        case "to" -> filing.setTieTo(reader.getLong(1, Long.MAX_VALUE));
        case "prefix" -> filing.setTiePrefix(readRecordId(reader));
        case "quarantinedAt" -> filing.setQuarantinedAt(Times.parseTime(reader.getString()));
        case "replayedAt" -> filing.setReplayedAt(Times.parseTime(reader.getString()));
        case "rule" -> filing.setTieRule(TIE_RULES.parse(reader.getString()));
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
    reader.requireField(filing.getTieTo() != 0, "to");
  }

  static void readInstance(JsonReader reader, Filing.Builder filing, ZoneId zone)
      throws IOException {
    RecordInstance.Builder instance =
        filing.getInstanceBuilder().setRole(RecordInstance.Role.ORIGINAL);
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "role" -> instance.setRole(ROLES.parse(reader.getString()));
        case "id" -> instance.setId(readRecordId(reader));
        case "label" -> instance.setLabel(Texts.checkNote(reader.getString()));
        case "time" -> instance.setTime(readStart(reader, zone));
        case "groupTime" -> instance.setGroupTime(readStart(reader, zone));
        case "requestId" -> instance.setRequestId(Texts.checkLabel(reader.getString()));
        case "groupLabel" -> instance.setGroupLabel(Texts.checkLabel(reader.getString()));
        case "count" -> instance.setCount((int) reader.getLong(1, Integer.MAX_VALUE));
        case "baseId" -> instance.setBaseId(readRecordId(reader));
        case "recurring" -> instance.setRecurring(reader.getBoolean());
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
  }

  static void readOrder(JsonReader reader, Filing.Builder filing, ZoneId zone) throws IOException {
    VersionOrder.Builder order = filing.getOrderBuilder();
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "from" -> order.setFrom(reader.getLong(0, Long.MAX_VALUE));
        case "to" -> order.setTo(reader.getLong(0, Long.MAX_VALUE));
        case "counter" -> order.setCounter(reader.getLong(0, Long.MAX_VALUE));

        case "dated" -> order.setDated(reader.getBoolean());
        case "sentAt" -> order.setSentAt(readStart(reader, zone));
        case "currentAt" -> order.setCurrentAt(readStart(reader, zone));
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
  }

  static void readClock(JsonReader reader, Filing.Builder filing, ZoneId zone) throws IOException {
    RevisionClock.Builder clock = filing.getClockBuilder().setSecond(-1);
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "second" -> clock.setSecond(reader.getLong(0, MAX_CLOCK_SECOND));
        case "zone" -> clock.setZone(CLOCK_ZONES.parse(reader.getString()));
        case "prefix" -> clock.setPrefix(readRecordId(reader));
        case "localRecordTime" -> clock.setLocalRecordTime(readStart(reader, zone));
        case "precisionSeconds" ->
            clock.setPrecisionSeconds((int) reader.getLong(1, MAX_PRECISION_SECONDS));
        case "localSentAt" -> clock.setLocalSentAt(reader.getBoolean());
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
    reader.requireField(clock.getSecond() >= 0, "second");
  }

  static void readEvent(JsonReader reader, Filing.Builder filing) throws IOException {
    RecordEvent.Builder event = filing.getEventBuilder();
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "kind" -> event.setKind(EVENT_KINDS.parse(reader.getString()));
        case "action" -> event.setAction(EVENT_ACTIONS.parse(reader.getString()));
        case "listId" -> event.setListId(readRecordId(reader));
        case "transactionTime" -> event.setTransactionTime(Texts.checkLabel(reader.getString()));
        case "supplyDays" -> event.setSupplyDays((int) reader.getLong(0, MAX_SUPPLY_DAYS));
        case "sender" -> event.setSender(Texts.checkNote(reader.getString()));
        case "inheritsQualifiers" -> event.setInheritsQualifiers(reader.getBoolean());
        case "hasBegun" -> event.setHasBegun(reader.getBoolean());
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
    reader.requireField(event.getKind() != RecordEvent.Kind.KIND_UNSPECIFIED, "kind");
    reader.requireField(event.getAction() != RecordEvent.Action.ACTION_UNSPECIFIED, "action");
  }

  static void readRelation(JsonReader reader, Filing.Builder filing, ZoneId zone)
      throws IOException {
    Relation.Builder relation = filing.getRelationBuilder();
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "role" -> relation.setRole(RELATION_ROLES.parse(reader.getString()));
        case "prefix" -> relation.setPrefix(readRecordId(reader));
        case "codes" ->
            reader.readArray(
                MAX_RELATED_COUNT, () -> relation.addCodes(FactJson.checkCode(reader.getString())));
        case "aliases" ->
            reader.readArray(MAX_RELATED_COUNT, () -> relation.addAliases(readRecordId(reader)));
        case "replaces" ->
            reader.readArray(MAX_RELATED_COUNT, () -> relation.addReplaces(readRecordId(reader)));
        case "keeps" ->
            reader.readArray(MAX_RELATED_COUNT, () -> relation.addKeeps(readRecordId(reader)));
        case "replacementRevision" ->
            relation.setReplacementRevision(reader.getLong(1, Long.MAX_VALUE));
        case "time" -> relation.setTime(readStart(reader, zone));
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
    reader.requireField(relation.getRole() != Relation.Role.ROLE_UNSPECIFIED, "role");
    reader.requireField(!relation.getPrefix().isEmpty(), "prefix");
    reader.requireField(
        relation.getReplacesCount() == 0 || relation.getReplacementRevision() != 0,
        "replacementRevision");
  }

  static void readDelivery(JsonReader reader, Filing.Builder filing) throws IOException {
    boolean hasOffset = false;
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      hasOffset |= field.equals("offset");
      switch (field) {
        case "id" -> filing.getDeliveryBuilder().setId(readRecordId(reader));
        case "offset" -> filing.getDeliveryBuilder().setOffset(reader.getLong(0, Long.MAX_VALUE));
        case "resend" -> filing.getDeliveryBuilder().setResend(reader.getBoolean());
        case "writtenAt" ->
            filing.getDeliveryBuilder().setWrittenAt(Times.parseTime(reader.getString()));
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
    reader.requireField(!filing.getDelivery().getId().isEmpty(), "id");
    reader.requireField(hasOffset, "offset");
  }

  static void readInheritance(JsonReader reader, Filing.Builder filing) throws IOException {
    filing.setInherits(INHERITANCES.parse(reader.getString()));
  }

  static void readEarlierReading(JsonReader reader, Filing.Builder filing, ZoneId zone)
      throws IOException {
    EarlierReading.Builder reading = filing.getEarlierReadingBuilder();
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "recordId" -> reading.setRecordId(readRecordId(reader));
        case "validFrom" -> reading.setValidFrom(readStart(reader, zone));
        case "row" -> reading.setRow(FactJson.readEarlierRow(reader, zone));
        case "revision" -> reading.setRevision(reader.getLong(0, Long.MAX_VALUE));
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
  }

  static void checkFiling(JsonReader reader, Fact.Builder fact) throws IOException {
    Filing filing = fact.getFiling();
    if (!fact.getRecordId().startsWith(filing.getInstance().getBaseId())) {
      reader.failField("instance", "baseId must be a prefix of recordId");
    }
    if (!fact.getRecordId().startsWith(filing.getTiePrefix())) {
      reader.failField("tie", "prefix must be a prefix of recordId");
    }
    if (!fact.getRecordId().startsWith(filing.getRelation().getPrefix())) {
      reader.failField("relation", "prefix must be a prefix of recordId");
    }
    if (filing.getInherits() == Inheritance.START && fact.getStatus() != Fact.Status.ACTIVE) {
      reader.failField("inherits", "start requires status active");
    }
    if (filing.getInherits() == Inheritance.CONTENT
        && (fact.getStatus() != Fact.Status.RETRACTED || !fact.hasValidTo())) {
      reader.failField("inherits", "content requires status retracted and validTo");
    }
    if (filing.hasEvent()) {
      checkEvent(reader, fact);
    }
  }

  private static void checkEvent(JsonReader reader, Fact.Builder fact) throws IOException {
    RecordEvent event = fact.getFiling().getEvent();
    boolean isList = event.getKind() == RecordEvent.Kind.LIST;
    if (!fact.getFiling().hasClock()) {
      reader.failField("event", "requires clock");
    }
    if (isList == event.getListId().isEmpty()
        || !fact.getRecordId().startsWith(event.getListId())) {
      reader.failField(
          "event", "kind list, and no other, requires a listId that is a prefix of recordId");
    }
    boolean isActionOfKind =
        switch (event.getAction()) {
          case END -> event.getKind() == RecordEvent.Kind.ORDER;
          case REOPEN ->
              event.getKind() == RecordEvent.Kind.VISIT
                  || event.getKind() == RecordEvent.Kind.ORDER;
          case PLAN -> event.getKind() == RecordEvent.Kind.VISIT;
          case SNAPSHOT, CLEAR, DISPUTE -> isList;
          default -> true;
        };
    if (!isActionOfKind) {
      reader.failField(
          "event",
          "action end requires kind order, reopen kind visit or order, plan kind visit, and snapshot, clear and dispute kind list");
    }
    boolean hasExpectedStatus =
        switch (event.getAction()) {
          case END -> fact.getStatus() != Fact.Status.REASSIGNED && fact.hasValidTo();
          case CANCEL, CLEAR, PLAN, DISPUTE -> fact.getStatus() == Fact.Status.RETRACTED;
          default -> fact.getStatus() == Fact.Status.ACTIVE;
        };
    if (!hasExpectedStatus) {
      reader.failField(
          "event",
          "actions cancel, clear, plan and dispute require status retracted, end validTo, and the others status active");
    }
  }

  private static String readRecordId(JsonReader reader) throws IOException {
    return Texts.checkIdentifier(reader.getString(), FactJson.MAX_RECORD_ID_BYTES);
  }

  private static long readStart(JsonReader reader, ZoneId zone) throws IOException {
    String text = reader.getString();
    return Times.isDate(text) ? Times.parseDate(text).getStartMicros(zone) : Times.parseTime(text);
  }
}
