package com.cireda.ledger.cli.feed;

import com.cireda.ledger.feeds.Coding;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates orders, allergies and results with local, generic and second codings. */
final class ChartStatements {
  static final List<String> EXTENSIONS = List.of("ndjson", "hl7", "csv");
  static final String CSV_HEADER =
      "patientId,recordId,type,system,code,display,validFrom,value,negated,directions,details\n";
  static final String CODE_MAP =
      """
      system,code,targetSystem,targetCode
      urn:cireda:local:L,K,LOINC,2823-3
      urn:cireda:local:L,LIS,RxNorm,314076
      """;

  private static final Map<String, String> SYSTEMS =
      Map.of(
          "L",
          "urn:cireda:local:L",
          "LN",
          Coding.LOINC,
          "SCT",
          Coding.SNOMED,
          "RXNORM",
          Coding.RXNORM);

  /** Each has a section, a subject, and codings as in HL7. The subject is in one of the texts. */
  private static final List<String[]> CONCEPTS =
      """
      medications | glargine | 311041^glargine^RXNORM
      medications | glargine | 7^glargine pen^L^311041^glargine^RXNORM
      medications | lisinopril | LIS^lisinopril^L
      medications | amoxicillin | 308191^amoxicillin^RXNORM
      medications | ointment | MISC^ointment^L
      medications | mouthwash | MISC^mouthwash^L
      allergies | penicillin | 7980^penicillin^RXNORM
      allergies | latex | 300916003^latex allergy^SCT
      allergies | latex | 300916003^allergy to latex^SCT
      allergies | peanut | 419199007^peanut^SCT
      allergies | iodine | 419199007^substance^SCT^9^iodine^L
      allergies | tape | 419199007^substance^SCT^8^tape^L
      results | potassium | 2823-3^potassium^LN
      results | potassium | K^potassium^L
      results | copper | 19146-0^copper^LN
      results | zinc | 19146-0^zinc^LN
      results | lead | 1^lead^L
      results | iron | 1^iron^L
      """
          .lines()
          .map(line -> line.split(" \\| ", -1))
          .toList();

  /**
   * One record of a file.
   *
   * @param terms what a clinician must be able to read in its item
   */
  record Statement(
      String patientId,
      String section,
      String subject,
      boolean isNegated,
      List<String> terms,
      LocalDate firstDay,
      LocalDate lastDay,
      String extension,
      String text) {
    /** A newer statement with the same terms may stand for this one. */
    boolean isShownBy(JsonNode item) {
      String shown =
          Stream.of("display", "otherCodings", "value", "directions", "details")
              .map(field -> item.path(field).toString())
              .collect(Collectors.joining(" "));
      String start = item.path("validFrom").asText();
      return item.path("negated").asBoolean() == isNegated
          && shown.contains(subject)
          && terms.stream().allMatch(shown::contains)
          && start.compareTo(firstDay.toString().substring(0, Math.min(10, start.length()))) >= 0;
    }
  }

  /** The parts of a statement that each format writes in its own way. */
  private record Content(
      String patientId,
      String recordId,
      String section,
      String codings,
      String date,
      boolean isNegated,
      String amount,
      String qualifier,
      String freeText) {}

  private final Random random;
  private final LocalDate today;
  private int recordCount;

  ChartStatements(Random random, LocalDate today) {
    this.random = random;
    this.today = today;
  }

  Statement createStatement(String patientId) {
    String[] concept = CONCEPTS.get(random.nextInt(CONCEPTS.size()));
    String section = concept[0];
    boolean hasSecondCoding = concept[2].split("\\^", -1).length > 3;
    String extension = EXTENSIONS.get(random.nextInt(hasSecondCoding ? 2 : 3));
    LocalDate day = today.minusDays(2 + random.nextInt(random.nextBoolean() ? 25 : 450));
    boolean isMonth = random.nextInt(4) == 0 && day.isBefore(today.minusDays(40));
    boolean isNegated =
        section.equals("allergies") && !extension.equals("hl7") && random.nextInt(3) == 0;
    List<String> parts =
        switch (section) {
          case "medications" -> List.of(chooseText("8", "24"), chooseText("QAM", "QHS"));
          case "allergies" -> List.of("", chooseText("Rash", "Anaphylaxis"));
          default -> List.of(chooseText("4.1", "6.8", "7.2"), chooseText("Abnormal", "Normal"));
        };
    var content =
        new Content(
            patientId,
            "r" + recordCount++,
            section,
            concept[2],
            day.toString().substring(0, isMonth ? 7 : 10),
            isNegated,
            parts.getFirst(),
            parts.getLast(),
            section.equals("medications") ? chooseText("", "With food", "At 8 or 24 hours") : "");
    return new Statement(
        patientId,
        section,
        concept[1],
        isNegated,
        List.of(
            content.amount() + (section.equals("medications") ? " units" : ""),
            content.qualifier(),
            content.freeText()),
        isMonth ? day.withDayOfMonth(1) : day,
        isMonth ? day.withDayOfMonth(day.lengthOfMonth()) : day,
        extension,
        switch (extension) {
          case "ndjson" -> formatResource(content);
          case "hl7" -> formatMessage(content);
          default -> formatRow(content);
        });
  }

  private String chooseText(String... texts) {
    return texts[random.nextInt(texts.length)];
  }

  private static String formatResource(Content content) {
    String[] parts = content.codings().split("\\^", -1);
    String concept =
        Stream.iterate(0, index -> index < parts.length, index -> index + 3)
            .map(index ->
                "{'code': '%s', 'display': '%s', 'system': '%s'}"
                    .formatted(parts[index], parts[index + 1], SYSTEMS.get(parts[index + 2])))
            .collect(Collectors.joining(", ", "{'coding': [", "]}"));
    String fields =
        switch (content.section()) {
          case "medications" ->
              "'resourceType': 'MedicationRequest', 'status': 'active', 'medicationCodeableConcept': %s, 'authoredOn': '%s', 'dosageInstruction': [{%s'doseAndRate': [{'doseQuantity': {'value': %s, 'unit': 'units'}}], 'timing': {'code': {'text': '%s'}}}], 'subject'"
                  .formatted(
                      concept,
                      content.date(),
                      content.freeText().isEmpty() ? "" : "'text': '" + content.freeText() + "', ",
                      content.amount(),
                      content.qualifier());
          case "allergies" ->
              "'resourceType': 'AllergyIntolerance', 'code': %s, 'recordedDate': '%s', 'verificationStatus': {'coding': [{'code': '%s'}]}, 'reaction': [{'manifestation': [{'text': '%s'}]}], 'patient'"
                  .formatted(
                      concept,
                      content.date(),
                      content.isNegated() ? "refuted" : "confirmed",
                      content.qualifier());
          default ->
              "'resourceType': 'Observation', 'status': 'final', 'code': %s, 'effectiveDateTime': '%s', 'valueQuantity': {'value': %s}, 'interpretation': [{'text': '%s'}], 'subject'"
                  .formatted(concept, content.date(), content.amount(), content.qualifier());
        };
    return "{'id': '%s', %s: {'reference': 'Patient/%s'}}\n"
        .formatted(content.recordId(), fields, content.patientId())
        .replace('\'', '"');
  }

  private String formatMessage(Content content) {
    String date = content.date().replace("-", "");
    String id = content.recordId();
    List<String> message =
        switch (content.section()) {
          case "medications" ->
              List.of(
                  "RDE^O11",
                  "ORC|NW|%s\rRXE||%s|%s||units||^%s\rTQ1|1||%s||||%s"
                      .formatted(
                          id,
                          content.codings(),
                          content.amount(),
                          content.freeText(),
                          content.qualifier(),
                          date));
          case "allergies" ->
              List.of(
                  "ADT^A60",
                  "IAM|1||%s||%s|A|%s||||%s"
                      .formatted(content.codings(), content.qualifier(), id, date));
          default ->
              List.of(
                  "ORU^R01",
                  "OBR|1||%s||||%s\rOBX|1|NM|%s||%s|||%s|||F"
                      .formatted(
                          id,
                          date,
                          content.codings(),
                          content.amount(),
                          content.qualifier().charAt(0)));
        };
    String sentAt =
        today
            .minusDays(1)
            .atStartOfDay()
            .plusSeconds(recordCount)
            .format(DateTimeFormatter.ofPattern("yyyyMMddHHmmss"));
    return "MSH|^~\\&|APP||||%s||%s|%s|P|2.5.1\rPID|1||%s\r%s\r"
        .formatted(sentAt, message.getFirst(), id, content.patientId(), message.getLast());
  }

  private static String formatRow(Content content) {
    String[] parts = content.codings().split("\\^", -1);
    boolean isOrder = content.section().equals("medications");
    return String.join(
            ",",
            content.patientId(),
            content.recordId(),
            isOrder ? "medicationOrder" : content.section().equals("allergies") ? "allergy" : "lab",
            parts[2],
            parts[0],
            parts[1],
            content.date(),
            isOrder ? "" : content.amount(),
            Boolean.toString(content.isNegated()),
            isOrder
                ? String.join(
                    " ", content.amount(), "units", content.qualifier(), content.freeText())
                : "",
            isOrder ? "" : content.qualifier())
        + "\n";
  }
}
