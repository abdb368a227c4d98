package com.cireda.ledger.feeds.csv;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.Coding;
import com.cireda.ledger.feeds.Course;
import com.cireda.ledger.feeds.Details;
import com.cireda.ledger.feeds.Directions;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Qualifiers;
import com.cireda.ledger.feeds.ResultValue;
import com.cireda.ledger.feeds.SecurityLabels;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One fact of a layout, bound to the columns of a file. */
final class FactBinding {
  private static final Map<String, String> TYPES =
      Stream.of(
              "lab",
              "vital",
              "medicationOrder",
              "medicationDispense",
              "medicationStatement",
              "condition",
              "allergy",
              "encounter",
              "procedure",
              "claim")
          .collect(Collectors.toMap(type -> type.toLowerCase(Locale.ROOT), type -> type));
  private static final Pattern DAYS = Pattern.compile("(\\d{1,4})(?:[.,]0{1,2})?");
  private static final Pattern LABEL_SEPARATOR = Pattern.compile("[,;|~\\v]");

  final Cell code;
  final boolean perLine;

  /** Distinguishes the facts of one record. */
  final String slot;

  private final Mapping mapping;
  private final DateParser dates;
  private final Cell type;
  private final Cell system;
  private final Cell validFrom;
  private final Cell validTo;
  private final Cell display;
  private final Cell value;
  private final Cell unit;
  private final Cell comparator;
  private final Cell daysSupply;
  private final Cell quantity;
  private final Cell route;
  private final Cell negated;
  private final Cell qualifiers;
  private final Cell disposition;
  private final Cell directions;
  private final Cell prescriber;
  private final Cell details;
  private final Cell securityLabels;
  private final List<Cell> modifiers;

  /** {@code number} replaces {@code #} in column names. */
  FactBinding(
      Mapping mapping,
      Mapping.FactColumns columns,
      String number,
      Header header,
      DateParser dates) {
    this.mapping = mapping;
    this.dates = dates;
    Function<@Nullable String, Cell> binder =
        text ->
            header.bindCell(
                text == null || !text.startsWith("$") ? text : text.replace("#", number));
    code = binder.apply(columns.code());
    type = binder.apply(columns.type());
    system = binder.apply(columns.system());
    validFrom = binder.apply(columns.validFrom());
    validTo = binder.apply(columns.validTo());
    display = binder.apply(columns.display());
    value = binder.apply(columns.value());
    unit = binder.apply(columns.unit());
    comparator = binder.apply(columns.comparator());
    daysSupply = binder.apply(columns.daysSupply());
    quantity = binder.apply(columns.quantity());
    route = binder.apply(columns.route());
    negated = binder.apply(columns.negated());
    qualifiers = binder.apply(columns.qualifiers());
    disposition = binder.apply(columns.disposition());
    directions = binder.apply(columns.directions());
    prescriber = binder.apply(columns.prescriber());
    details = binder.apply(columns.details());
    securityLabels = binder.apply(columns.securityLabels());
    modifiers =
        Objects.requireNonNullElse(columns.modifiers(), List.<String>of()).stream()
            .map(binder)
            .toList();
    perLine = columns.perLine();
    slot = code.name();
  }

  /** In a file with a column per test, the code is a constant and a blank value means no result. */
  boolean isPresent(List<String> row) {
    return !(code.index() < 0 && value.index() >= 0 ? value : code).readValue(row).isEmpty();
  }

  /** Returns the texts from which the fact of {@code row} is read. */
  List<String> readCells(List<String> row) {
    return Stream.concat(
            modifiers.stream(),
            Stream.of(
                code,
                type,
                system,
                validFrom,
                validTo,
                display,
                value,
                unit,
                comparator,
                daysSupply,
                quantity,
                route,
                negated,
                qualifiers,
                disposition,
                directions,
                prescriber,
                details,
                securityLabels))
        .map(cell -> cell.readValue(row))
        .toList();
  }

  @Nullable String findType(List<String> row) {
    return TYPES.get(type.readValue(row).toLowerCase(Locale.ROOT));
  }

  Observation.Builder readFact(List<String> row, String patientId, String recordId, long revision) {
    String factType = findType(row);
    if (factType == null) {
      throw type.createError(row, "one of " + new TreeSet<>(TYPES.values()));
    }
    String start = dates.findTime(validFrom, row);
    if (start == null) {
      throw new InvalidRecordException(validFrom.name() + " has no date");
    }
    Observation.Builder fact =
        readCoding(row)
            .startObservation(factType, patientId, recordId, revision)
            .validFrom(start)
            .validTo(dates.findTime(validTo, row))
            .directions(Directions.joinSteps(Stream.of(directions.readValue(row))))
            .prescriber(Directions.joinName(Stream.of(prescriber.readValue(row))))
            .details(Details.joinParts(Stream.of(details.readValue(row)), List.of()));
    if (!securityLabels.readValue(row).isEmpty()) {
      fact.securityLabels(
          SecurityLabels.selectLabels(
              LABEL_SEPARATOR.splitAsStream(securityLabels.readValue(row))));
    }
    if (!value.readValue(row).isEmpty()) {
      readValue(row).applyTo(fact, unit.readValue(row));
      if (dates.isAmbiguous(validFrom, row)) {
        fact.qualifier(Qualifiers.REPEATED_HOUR);
      }
    }
    if (!daysSupply.readValue(row).isEmpty()) {
      Matcher days = DAYS.matcher(daysSupply.readValue(row));
      if (!days.matches()) {
        throw daysSupply.createError(row, "a whole number of days");
      }
      fact.daysSupply(Integer.parseInt(days.group(1)));
    } else if (factType.equals("medicationDispense") && !validTo.readValue(row).isEmpty()) {
      new Course(List.of(new Course.Step(null, dates.findTime(validTo, row), null, false)), null)
          .findDaysSupply(start)
          .ifPresent(fact::daysSupply);
    }
    if (!quantity.readValue(row).isEmpty()
        && quantity.readValue(row).matches("[-−(].*|.*-|[0.,]+")) {
      throw quantity.createError(row, "a positive amount; a reversal is a cancellation");
    }
    if (!route.readValue(row).isEmpty() && Qualifiers.isTopicalRoute(route.readValue(row))) {
      fact.qualifier(Qualifiers.TOPICAL);
    }
    if (factType.equals("encounter")) {
      disposition.requireNoDecimalPoint(row);
      Qualifiers.findDisposition(disposition.readValue(row)).ifPresent(fact::qualifier);
    }
    boolean isNegated =
        switch (negated.readValue(row).toLowerCase(Locale.ROOT)) {
          case "true", "yes", "y", "1" -> true;
          case "false", "no", "n", "0", "" -> false;
          default -> throw negated.createError(row, "true or false");
        };
    fact.negated(
        isNegated
            || modifiers.stream()
                .anyMatch(cell -> Coding.isExclusionModifier(cell.readValue(row))));
    if (!qualifiers.readValue(row).isEmpty()) {
      Pattern.compile("[\\s,;]+")
          .splitAsStream(qualifiers.readValue(row).toLowerCase(Locale.ROOT))
          .map(name ->
              Stream.of(
                      Qualifiers.NON_DRUG,
                      Qualifiers.UNKNOWN_END,
                      Qualifiers.ENCOUNTER_DIAGNOSIS,
                      Qualifiers.REPEATED_HOUR,
                      Qualifiers.NOT_DISCHARGED,
                      Qualifiers.INFERRED_END)
                  .filter(name::equalsIgnoreCase)
                  .findFirst()
                  .orElse(name))
          .forEach(fact::qualifier);
    }
    return fact;
  }

  private ResultValue readValue(List<String> row) {
    String text = value.readValue(row);
    if (mapping.decimalComma() && text.matches("[<>=\\s+-]*[\\d.,]+")) {
      if (text.contains(".")) {
        throw value.createError(row, "a decimal comma and no digit grouping");
      }
      text = text.replace(',', '.');
    }
    ResultValue result = ResultValue.parse(comparator.readValue(row) + text);
    // "4.2 mmol/L" or "7%" as text would be stored, but never compared.
    if (result.value() instanceof String
        && text.matches("[^\\p{L}\\d]{0,3}\\d[\\d.,]*\\s*[^\\d\\s:/+-].*")) {
      throw value.createError(row, "a number without its unit");
    }
    return result;
  }

  /** Returns empty text unless {@code row}, whose code is optional, has a valid one. */
  String findCode(List<String> row) {
    try {
      return readCoding(row).code();
    } catch (InvalidRecordException _) {
      return "";
    }
  }

  private Coding readCoding(List<String> row) {
    String systemName =
        mapping.systems() == null
            ? system.readValue(row)
            : mapping.systems().getOrDefault(system.readValue(row), system.readValue(row));
    Coding coding = Coding.of(systemName, code.readIdentifier(row), display.readValue(row));
    if (coding.system().equals(Coding.NDC) && !Coding.isCanonicalNdc(coding.code())) {
      throw code.createError(
          row,
          "an NDC with 11 digits or with hyphens; a spreadsheet may have removed leading zeros");
    }
    if (coding.system().equals(Coding.RXNORM)
        || coding.system().equals(Coding.SNOMED)
        || coding.system().equals(Coding.CPT)) {
      code.requireNoDecimalPoint(row);
    }
    return coding;
  }
}
