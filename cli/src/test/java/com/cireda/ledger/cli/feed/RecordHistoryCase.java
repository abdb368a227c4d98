package com.cireda.ledger.cli.feed;

import com.cireda.ledger.client.api.Json;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A case of record-histories.txt, which describes the notation. */
public record RecordHistoryCase(
    String title, boolean isOrderFree, String expected, List<String> records) {
  /** That of YYYYMMDDHHMMSS+ZZZZ. */
  private static final int FULL_TIME_LENGTH = 19;

  private static final String DRUG = "'medicationCodeableConcept':{'text':'drug'}";
  private static final Map<String, String> DEFAULT_ELEMENTS =
      Map.of(
          "MedicationRequest",
          DRUG + ",'authoredOn':'2026-03-01'",
          "MedicationStatement",
          DRUG,
          "MedicationDispense",
          DRUG,
          "Condition",
          "'code':{'text':'problem'},'onsetDateTime':'2026-03-01'",
          "Observation",
          "'code':{'text':'K'},'effectiveDateTime':'2026-03-01'",
          "ExplanationOfBenefit",
          "'status':'active','type':{'coding':[{'code':'pharmacy'}]},'billablePeriod':{'start':'2026-03-01'},'item':[{'productOrService':{'text':'drug'}}]");

  public static List<RecordHistoryCase> readAll() throws IOException {
    return readCases("record-histories.txt");
  }

  public static List<RecordHistoryCase> readCases(String fileName) throws IOException {
    return Stream.of(Files.readString(Path.of("src/test/resources", fileName)).split("\n\n"))
        .skip(1)
        .map(text -> text.lines().toList())
        .map(lines ->
            new RecordHistoryCase(
                lines.getFirst(),
                lines.get(1).startsWith("="),
                lines.get(1).substring(1).strip(),
                lines.subList(2, lines.size())))
        .toList();
  }

  /** Keeps the records whose leading digits include {@code phase}, without those digits. */
  public RecordHistoryCase selectPhase(int phase) {
    return new RecordHistoryCase(
        title,
        false,
        expected,
        records.stream()
            .map(line -> line.split(" ", 2))
            .filter(parts -> parts[0].contains(Integer.toString(phase)))
            .map(parts -> parts[1])
            .toList());
  }

  /** Returns the HL7 message or the NDJSON line. {@code caseId} starts the patient's id. */
  public static String formatRecord(String notation, String caseId) throws IOException {
    String text =
        notation
            .replace("%", caseId)
            .replace("ABSENT", "{'extension':[{'url':'urn:absent','valueCode':'unknown'}]}");
    if (text.startsWith("CSV ")) {
      return caseId + "," + caseId + text.substring("CSV ".length()) + "\n";
    }
    if (text.startsWith("{")) {
      return parseObject(text) + "\n";
    }
    return Character.isDigit(text.charAt(0))
        ? formatMessage(text.split(" ", 4), caseId)
        : formatResource(text.split(" ", 3), caseId) + "\n";
  }

  /** Expands segments such as {@code OBR 3=7 / OBX 5=4}. */
  static String formatSegments(String notation) {
    var segments = new ArrayList<String>();
    for (String segment : notation.split(" / ", -1)) {
      var fields = new ArrayList<>(List.of(segment.substring(0, 3)));
      Pattern.compile(" (\\d+)=(\\S*)")
          .matcher(segment)
          .results()
          .forEach(field -> {
            fields.addAll(
                Collections.nCopies(Integer.parseInt(field.group(1)) - fields.size(), ""));
            fields.add(field.group(2));
          });
      segments.add(String.join("|", fields));
    }
    return String.join("\r", segments) + "\r";
  }

  private static String formatMessage(String[] parts, String caseId) {
    return formatSegments(
        "MSH 1=^~\\& 6=%s 8=%s 9=1 10=P / PID 3=%s / %s"
            .formatted(
                switch (parts[0].length()) {
                  case 2 -> "202603" + parts[0] + "1000";
                  case FULL_TIME_LENGTH -> parts[0];
                  default -> "202603" + parts[0];
                },
                parts[1],
                caseId + parts[2],
                parts[3]));
  }

  private static JsonNode formatResource(String[] parts, String caseId) throws IOException {
    String type = parts[0].replace("POST-", "");
    ObjectNode resource =
        parseObject(
            "{'resourceType':'%s','id':'%s','%s':{'reference':'Patient/%s'}}"
                .formatted(
                    type,
                    caseId,
                    type.equals("ExplanationOfBenefit") ? "patient" : "subject",
                    caseId + parts[1]));
    resource.setAll(parseObject("{" + DEFAULT_ELEMENTS.getOrDefault(type, "") + "}"));
    resource.setAll(parseObject("{" + parts[2] + "}"));
    resource.removeNulls();
    return type.equals(parts[0])
        ? resource
        : parseObject(
            "{'resourceType':'Bundle','entry':[{'request':{'method':'POST'},'resource':%s}]}"
                .formatted(resource));
  }

  private static ObjectNode parseObject(String text) throws IOException {
    return (ObjectNode) Json.MAPPER.readTree(text.replace('\'', '"'));
  }
}
