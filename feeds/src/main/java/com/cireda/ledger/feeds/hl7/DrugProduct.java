package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.feeds.Directions;
import java.util.Collections;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The product of an RXO, RXE or RXD. A number of tablets holds only for its own product. */
record DrugProduct(Set<String> codes, String name, String strength, String strengthUnit) {
  static DrugProduct readProduct(Hl7Segment segment) {
    int field = segment.name().equals("RXO") ? 1 : 2;
    int strengthField =
        switch (segment.name()) {
          case "RXO" -> 18;
          case "RXE" -> 25;
          default -> 16;
        };
    String name =
        MessageContext.getFirstNonEmpty(
            segment.getFreeText(field, 0, 2),
            segment.getFreeText(field, 0, 5),
            segment.getFreeText(field, 0, 1),
            segment.getFreeText(field, 0, 4));
    return new DrugProduct(
        Stream.of(segment.getText(field), segment.getText(field, 4))
            .filter(code -> !code.isEmpty())
            .collect(Collectors.toSet()),
        name,
        segment.getText(strengthField),
        segment.getText(strengthField + 1));
  }

  /** A segment that names no product differs from none. */
  boolean differsFrom(DrugProduct other) {
    if (name.isEmpty() || other.name.isEmpty()) {
      return false;
    }
    boolean hasOtherCode =
        (codes.isEmpty() || other.codes.isEmpty())
            ? !name.equalsIgnoreCase(other.name)
            : Collections.disjoint(codes, other.codes);
    return hasOtherCode
        || (!strength.isEmpty()
            && !other.strength.isEmpty()
            && !normalizeStrength().equals(other.normalizeStrength()));
  }

  /** Says which product the directions after it were written for. */
  String formatOrderedAs() {
    return Directions.addLabel(
        "Ordered as",
        strength.isEmpty() || name.contains(" " + strength + " ")
            ? name
            : Directions.joinWords(name, strength, strengthUnit));
  }

  private String normalizeStrength() {
    return (strength.contains(".") ? strength.replaceFirst("\\.?0*$", "") : strength)
        + strengthUnit.toLowerCase(Locale.ROOT);
  }
}
