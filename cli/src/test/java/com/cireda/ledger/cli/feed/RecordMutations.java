package com.cireda.ledger.cli.feed;

import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;

/** Records that raise a critical alert, with one or two of their fields damaged. */
final class RecordMutations {
  /** A damaged record, and the CSV row of the other fact that its rule needs. */
  record Mutation(
      String memberId, String ruleId, String extension, String content, String otherRow) {}

  /** Each field that may be damaged is in angle brackets. */
  private record Template(String ruleId, String otherFact, String extension, String text) {}

  static final String CSV_HEADER =
      "patientId,recordId,type,system,code,value,unit,validFrom,daysSupply,status\n";

  private static final String EGFR = "lab,LOINC,33914-3,24,mL/min/{1.73_m2}";
  private static final String LISINOPRIL = "medicationDispense,RxNorm,314076,,";
  private static final String AMOXICILLIN = "medicationDispense,RxNorm,308182,,";
  private static final String METFORMIN =
      "{'coding':[{'system':<'http://www.nlm.nih.gov/research/umls/rxnorm'>,'code':<'860975'>}]}";
  private static final String SUBJECT = ",'subject':{'reference':'Patient/%'},";
  private static final Pattern FIELD = Pattern.compile("<([^>]*)>");
  private static final List<Template> TEMPLATES =
      List.of(
          new Template(
              "hyperkalemia-raas",
              LISINOPRIL,
              "hl7",
              "ORU^R01 10=<P> / PID 3=% / OBR 3=<%> 7=<DAY> 22=<DAY> 25=<F> / OBX 2=<NM> 3=<2823-3>^^<LN> 5=<6.8> 6=<mmol/L> 11=<F> 14=<DAY>"),
          new Template(
              "metformin-renal",
              EGFR,
              "hl7",
              "RDE^O11 / PID 3=% / ORC 1=<NW> 2=<%> 5=<IP> 9=<DAY> 15=<DAY> / RXE 2=<860975>^^<RXNORM> / TQ1 6=<90>^<d> 7=<DAY> 12=<S>"),
          new Template(
              "metformin-renal",
              EGFR,
              "hl7",
              "RDS^O13 / PID 3=% / ORC 1=<RE> 9=<DAY> / TQ1 6=<12>^<wk> / RXD 2=<860975>^^<RXNORM> 3=<DAY> 4=<60> 7=<%> 12=<2>"),
          new Template(
              "drug-allergy",
              AMOXICILLIN,
              "hl7",
              "ADT^A60 / EVN 2=<DAY> / PID 3=% / IAM 2=<DA> 3=<7984>^^<RXNORM> 6=<A> 7=<1> 11=<DAY> 17=<C>"),
          new Template(
              "hyperkalemia-raas",
              LISINOPRIL,
              "ndjson",
              "'Observation'"
                  + SUBJECT
                  + "'status':<'final'>,'code':{'coding':[{'system':<'http://loinc.org'>,'code':<'2823-3'>}]},'effectiveDateTime':<'DAY'>,'issued':<'DAYT00:00:00Z'>,'valueQuantity':{'value':<6.8>,'unit':<'mmol/L'>}"),
          new Template(
              "metformin-renal",
              EGFR,
              "ndjson",
              "'MedicationRequest'"
                  + SUBJECT
                  + "'status':<'active'>,'intent':<'order'>,'doNotPerform':<false>,'authoredOn':<'DAY'>,'dosageInstruction':[{'timing':{'repeat':{'boundsDuration':{'value':<90>,'code':<'d'>}}}}],'medicationCodeableConcept':"
                  + METFORMIN),
          new Template(
              "metformin-renal",
              EGFR,
              "ndjson",
              "'MedicationDispense'"
                  + SUBJECT
                  + "'status':<'completed'>,'whenHandedOver':<'DAY'>,'quantity':{'value':<60>},'daysSupply':{'value':<30>},'medicationCodeableConcept':"
                  + METFORMIN),
          new Template(
              "metformin-renal",
              EGFR,
              "ndjson",
              "'ExplanationOfBenefit','patient':{'reference':'Patient/%'},'status':<'active'>,'use':<'claim'>,'outcome':<'complete'>,'type':{'coding':[{'code':<'pharmacy'>}]},'item':[{'servicedDate':<'DAY'>,'productOrService':"
                  + METFORMIN
                  + "}]"),
          new Template(
              "drug-allergy",
              AMOXICILLIN,
              "ndjson",
              "'AllergyIntolerance','patient':{'reference':'Patient/%'},'clinicalStatus':{'coding':[{'code':<'active'>}]},'onsetDateTime':<'DAY'>,'code':"
                  + METFORMIN.replace("860975", "7984")),
          new Template(
              "hyperkalemia-raas",
              LISINOPRIL,
              "csv",
              "<lab>,<LOINC>,<2823-3>,<6.8>,<mmol/L>,<DAY>,,<active>"),
          new Template(
              "metformin-renal",
              EGFR,
              "csv",
              "<medicationDispense>,<RxNorm>,<860975>,,,<DAY>,<30>,<active>"));

  private final LocalDate day;
  private final String idPrefix;
  private final List<Mutation> mutations = new ArrayList<>();

  RecordMutations(LocalDate day, String idPrefix) {
    this.day = day;
    this.idPrefix = idPrefix;
  }

  List<Mutation> listUndamaged() {
    TEMPLATES.forEach(template -> addMutation(template, Map.of()));
    return mutations;
  }

  /** Returns every single mutation, and each again with a second one from {@code random}. */
  List<Mutation> listDamaged(Random random) {
    for (Template template : TEMPLATES) {
      var changes = new ArrayList<Map.Entry<Integer, String>>();
      FIELD
          .matcher(formatText(template))
          .results()
          .forEach(field ->
              listValues(field.group(1), template.extension)
                  .forEach(value -> changes.add(Map.entry(field.start(), value))));
      for (var change : changes) {
        var valuesByOffset = new HashMap<>(Map.ofEntries(change));
        addMutation(template, valuesByOffset);
        valuesByOffset.putAll(Map.ofEntries(changes.get(random.nextInt(changes.size()))));
        // Without both its code and its value, nothing relates a result to its rule.
        if (valuesByOffset.values().stream().noneMatch(value -> value.matches("-?[\\d.]+"))) {
          addMutation(template, valuesByOffset);
        }
      }
    }
    return mutations;
  }

  /** Returns absent, repeated, unknown and impossible values. */
  private static List<String> listValues(String value, String extension) {
    boolean isJson = extension.equals("ndjson");
    var values =
        new ArrayList<>(
            isJson
                ? List.of("OMITTED", "ABSENT", "[" + value + "," + value + "]", "'ZZ%'")
                : List.of("", "\"\"", value + "~" + value, "ZZ%"));
    if (value.contains("DAY")) {
      values.addAll(List.of(value.replace("DAY", "FUTURE"), value.replace("DAY", "PLACEHOLDER")));
    } else if (value.matches("[\\d.]{1,3}")) {
      values.addAll(List.of("0", "-" + value, "999999"));
    }
    return values;
  }

  private static String formatText(Template template) {
    return switch (template.extension) {
      case "hl7" -> "MSH 1=^~\\& 6=<DAY> 8=" + template.text;
      case "csv" -> "%,<%>," + template.text + "\n";
      default ->
          "{'id':'%','meta':{'lastUpdated':<'DAYT00:00:00Z'>},'resourceType':"
              + template.text
              + "}\n";
    };
  }

  private void addMutation(Template template, Map<Integer, String> valuesByOffset) {
    String memberId = idPrefix + mutations.size();
    boolean isHl7 = template.extension.equals("hl7");
    DateTimeFormatter format =
        isHl7 ? DateTimeFormatter.BASIC_ISO_DATE : DateTimeFormatter.ISO_LOCAL_DATE;
    String text =
        FIELD
            .matcher(formatText(template))
            .replaceAll(field -> valuesByOffset.getOrDefault(field.start(), field.group(1)))
            .replaceAll("'\\w+':OMITTED,", "")
            .replaceAll(",?'\\w+':OMITTED", "")
            .replaceAll(
                "'(\\w+)':ABSENT",
                "'_$1':{'extension':[{'url':'urn:absent','valueCode':'unknown'}]}")
            .replace("DAY", day.format(format))
            .replace("FUTURE", day.plusYears(10).format(format))
            .replace("PLACEHOLDER", LocalDate.of(1900, 1, 1).format(format))
            .replace("%", memberId)
            .replace('\'', '"');
    mutations.add(
        new Mutation(
            memberId,
            template.ruleId,
            template.extension,
            isHl7 ? RecordHistoryCase.formatSegments(text) : text,
            "%s,other-%1$s,%s,%s,,\n".formatted(memberId, template.otherFact, day)));
  }
}
