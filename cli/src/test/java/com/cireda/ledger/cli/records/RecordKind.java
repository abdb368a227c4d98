package com.cireda.ledger.cli.records;

import com.cireda.ledger.cli.records.RecordModel.State;
import java.util.List;
import java.util.function.Function;

/** A type of record in one input format. */
@SuppressWarnings("ImmutableEnumChecker")
enum RecordKind {
  HL7_VISIT(Format.HL7, Content.VISIT, "adt", Hl7Inputs::formatVisit),
  HL7_ALLERGY(Format.HL7, Content.ALLERGY, "adt", Hl7Inputs::formatAllergy),
  HL7_ORDER(Format.HL7, Content.ORDER, "clinic", Hl7Inputs::formatOrder),
  HL7_RESULT(Format.HL7, Content.RESULT, "lab", Hl7Inputs::formatResult),
  FHIR_VISIT(Format.FHIR, Content.VISIT, "adt", FhirInputs::formatVisit),
  FHIR_ALLERGY(Format.FHIR, Content.ALLERGY, "clinic", FhirInputs::formatAllergy),
  FHIR_ORDER(Format.FHIR, Content.ORDER, "clinic", FhirInputs::formatOrder),
  FHIR_RESULT(Format.FHIR, Content.RESULT, "lab", FhirInputs::formatResult),
  CSV_RESULT(Format.OBSERVATION_CSV, Content.RESULT, "lab", CsvInputs::formatResult),
  CSV_FILL(Format.FILL_CSV, Content.FILL, "pharmacy", CsvInputs::formatFill),
  CSV_CLAIM(Format.FILL_CSV, Content.FILL, "claims", CsvInputs::formatFill);

  static final String PENICILLIN = "7980";
  static final String EGFR = "33914-3";

  enum Format {
    HL7("hl7", ""),
    FHIR("ndjson", ""),
    OBSERVATION_CSV("csv", CsvInputs.OBSERVATION_HEADER),
    FILL_CSV("csv", CsvInputs.FILL_HEADER),
    CARRIER_CSV("csv", CsvInputs.CARRIER_HEADER);

    final String extension;
    final String header;

    Format(String extension, String header) {
      this.extension = extension;
      this.header = header;
    }
  }

  private enum Content {
    VISIT,
    ALLERGY,
    ORDER,
    RESULT,
    FILL
  }

  final Format format;
  final String sourceKind;
  private final Content content;
  private final Function<State, String> formatter;

  RecordKind(Format format, Content content, String sourceKind, Function<State, String> formatter) {
    this.format = format;
    this.content = content;
    this.sourceKind = sourceKind;
    this.formatter = formatter;
  }

  boolean canEnd() {
    return content != Content.RESULT && content != Content.FILL;
  }

  String formatTemplate(State state) {
    return formatter.apply(state);
  }

  Reading predictReading(State state) {
    String code =
        switch (content) {
          case VISIT -> getVisitClass(state);
          case ALLERGY -> PENICILLIN;
          case ORDER, FILL -> getDrug(state);
          case RESULT -> EGFR;
        };
    return new Reading(
        code, content == Content.RESULT ? getValue(state) : 0, state.end().isPresent());
  }

  static String getVisitClass(State state) {
    return List.of("EMER", "IMP", "AMB").get(state.variant());
  }

  /** Returns the RxNorm code of metformin, lisinopril or diazepam. */
  static String getDrug(State state) {
    return List.of("860975", "314076", "197591").get(state.variant());
  }

  static int getValue(State state) {
    return List.of(24, 58, 105).get(state.variant());
  }
}
