package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.ArchivedMessage;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Names the patients of archived messages for the audit trail. Release 0.2.0 stored no {@code
 * patientIds}, and those of an HL7 message may be numbers without their authority.
 */
final class ArchivedPatients {
  private static final Pattern PART_ID = Pattern.compile("(.+)-\\d{3}");
  private static final Pattern HL7_HEADER = Pattern.compile("\\W*+MSH(\\p{Punct}{5})");

  /** Bounds the search for the first part of a message, which was sent just before the others. */
  private static final int MAX_SCANNED_MESSAGE_COUNT = 1000;

  private final Snapshot snapshot;
  private final String sourceId;
  private final Map<String, SetMultimap<String, String>> patientIdsByItem = new HashMap<>();

  ArchivedPatients(Snapshot snapshot, String sourceId) {
    this.snapshot = snapshot;
    this.sourceId = sourceId;
  }

  List<String> listPatientIds(ArchivedMessage message) {
    var patientIds = new ArrayList<>(message.getPatientIdsList());
    SetMultimap<String, String> idsByNumber = parsePatientIds(message.getContent());
    Matcher part = PART_ID.matcher(message.getMessageId());
    if (idsByNumber.isEmpty() && part.matches()) {
      QuarantineItem item =
          snapshot.catalog().getQuarantine().get(sourceId, part.group(1), snapshot.asOf());
      if (item != null) {
        patientIds.addAll(item.getPatientIdsList());
      }
      idsByNumber =
          patientIdsByItem.computeIfAbsent(
              part.group(1), itemId -> parseFirstPart(itemId, message.getSystemTime()));
    }
    patientIds.removeAll(idsByNumber.keySet());
    patientIds.addAll(idsByNumber.values());
    return patientIds;
  }

  /** A part of the record {@code itemId} was stored at {@code systemTime}. */
  private SetMultimap<String, String> parseFirstPart(String itemId, long systemTime) {
    String firstId = itemId + "-000";
    var scan =
        new Read.Scan(
            snapshot.catalog().getPartition(firstId),
            Table.ARCHIVED_MESSAGES,
            Keys.encode(sourceId),
            Keys.encode(sourceId, systemTime + 1),
            ScanLimit.ofPage(16),
            true);
    Iterable<ArchivedMessage> earlier =
        RowScanner.parseRows(
            ArchivedMessage.parser(), RowScanner.scanRows(scan, snapshot::readRows));
    for (ArchivedMessage message : Iterables.limit(earlier, MAX_SCANNED_MESSAGE_COUNT)) {
      if (message.getMessageId().equals(firstId)) {
        return parsePatientIds(message.getContent());
      }
    }
    return ImmutableSetMultimap.of();
  }

  /**
   * Returns the patient ids by the numbers in PID-2, PID-3 and MRG-1, if {@code content} is an HL7
   * v2 message.
   */
  private SetMultimap<String, String> parsePatientIds(String content) {
    Matcher header = HL7_HEADER.matcher(content);
    if (!header.lookingAt()) {
      return ImmutableSetMultimap.of();
    }
    String separators = header.group(1);
    char fieldSeparator = separators.charAt(0);
    SetMultimap<String, String> patientIds = LinkedHashMultimap.create();
    for (String segment : Splitter.on(CharMatcher.anyOf("\r\n")).split(content)) {
      List<Integer> fieldIndexes =
          switch (getElement(segment, fieldSeparator, 0)) {
            case "PID" -> List.of(2, 3);
            case "MRG" -> List.of(1);
            default -> List.of();
          };
      for (int index : fieldIndexes) {
        Splitter.on(separators.charAt(2))
            .omitEmptyStrings()
            .split(getElement(segment, fieldSeparator, index))
            .forEach(number ->
                patientIds.put(
                    getElement(number, separators.charAt(1), 0),
                    resolveNumber(number, separators.charAt(1), separators.charAt(4))));
      }
    }
    return patientIds;
  }

  private String resolveNumber(String number, char componentSeparator, char subcomponentSeparator) {
    String value = getElement(number, componentSeparator, 0);
    String assigner = getElement(number, componentSeparator, 3);
    String authority =
        Stream.of(
                getElement(assigner, subcomponentSeparator, 0),
                getElement(assigner, subcomponentSeparator, 1),
                getElement(getElement(number, componentSeparator, 5), subcomponentSeparator, 0))
            .filter(name -> !name.isEmpty())
            .findFirst()
            .orElse("");
    String qualifiedId =
        new PatientStatement.Id(value, authority.toUpperCase(Locale.ROOT)).formatQualified();
    if (Keys.isMember(snapshot.getHolder(sourceId, qualifiedId))) {
      return qualifiedId;
    }
    SourcePatient qualified =
        snapshot.catalog().getDirectory().getSourcePatients().get(sourceId, qualifiedId);
    if (!qualified.hasIdentifier()) {
      return value;
    }
    return qualified.getAliasOf().isEmpty() ? qualifiedId : qualified.getAliasOf();
  }

  /** Omits control characters, which no key may contain. */
  private static String getElement(String text, char separator, int index) {
    return CharMatcher.javaIsoControl()
        .removeFrom(Iterables.get(Splitter.on(separator).trimResults().split(text), index, ""));
  }
}
