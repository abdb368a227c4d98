package com.cireda.ledger.feeds.fhir;

import static com.cireda.ledger.feeds.Directions.joinWords;

import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.hl7.fhir.r4.model.CodeableConcept;
import org.hl7.fhir.r4.model.Coding;
import org.hl7.fhir.r4.model.Period;
import org.hl7.fhir.r4.model.Quantity;
import org.hl7.fhir.r4.model.Range;
import org.hl7.fhir.r4.model.Ratio;
import org.hl7.fhir.r4.model.Type;
import org.jspecify.annotations.Nullable;

/** Writes FHIR's data types for people to read. */
final class ValueTexts {
  /** Matches UCUM's name, OID or URL within {@code Quantity.system}. */
  private static final Pattern UCUM_SYSTEM =
      Pattern.compile("(?i)ucum|unitsofmeasure|2\\.16\\.840\\.1\\.113883\\.6\\.8$");

  private ValueTexts() {}

  /** Returns empty text for an absent value, and names the type of one that has no text form. */
  static String formatValue(@Nullable Type value) {
    if (value == null || value.isEmpty()) {
      return "";
    }
    return switch (value) {
      case Quantity quantity ->
          joinWords(
              formatValue(quantity.getComparatorElement()),
              formatValue(quantity.getValueElement()),
              Objects.toString(quantity.getUnit(), Objects.toString(quantity.getCode(), "")));
      case Range range -> formatInterval(range.getLow(), range.getHigh());
      case Period period -> formatInterval(period.getStartElement(), period.getEndElement());
      case Ratio ratio ->
          formatValue(ratio.getNumerator())
              + (findUnit(ratio.getDenominator()) == null ? ":" : " per ")
              + formatValue(ratio.getDenominator());
      case CodeableConcept concept ->
          Stream.of(
                  Stream.of(concept.getText()),
                  concept.getCoding().stream().map(Coding::getDisplay),
                  concept.getCoding().stream().map(Coding::getCode))
              .flatMap(texts -> texts)
              .filter(Objects::nonNull)
              .findFirst()
              .orElse("");
      case Type primitive when primitive.isPrimitive() ->
          Objects.toString(primitive.primitiveValue(), "").replaceFirst("^(\\d+)\\.0+$", "$1");
      default -> "(" + value.fhirType() + ", not shown)";
    };
  }

  /** Rules compare UCUM's codes, whereas another system's code means nothing to a reader. */
  static @Nullable String findUnit(Quantity quantity) {
    boolean isUcum =
        quantity.getSystem() == null || UCUM_SYSTEM.matcher(quantity.getSystem()).find();
    return quantity.getCode() != null && (isUcum || quantity.getUnit() == null)
        ? quantity.getCode()
        : quantity.getUnit();
  }

  private static String formatInterval(Type low, Type high) {
    String first = formatValue(low);
    String last = formatValue(high);
    if (first.isEmpty() || last.isEmpty()) {
      return last.isEmpty() ? (first.isEmpty() ? "" : "from " + first) : "up to " + last;
    }
    return first + " to " + last;
  }
}
