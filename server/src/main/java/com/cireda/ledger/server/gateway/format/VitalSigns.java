package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.engine.terminology.Code;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Collectors;

/** The possible values of the common vital signs. The tablet app's form reads the same file. */
final class VitalSigns {
  record Unit(List<String> names, BigDecimal min, BigDecimal max) {}

  record VitalSign(String display, List<String> codes, List<Unit> units) {}

  private static final List<VitalSign> SIGNS = readSigns();

  private VitalSigns() {}

  /**
   * Throws {@link InvalidValueException} unless a living person can have the value of {@code
   * vital}.
   */
  static void checkValue(Fact vital) {
    Code code = Code.normalize(vital.getSystem(), vital.getCode());
    for (VitalSign sign : SIGNS) {
      if (code.system().equals(Code.LOINC) && sign.codes().contains(code.code())) {
        Unit unit =
            sign.units().stream()
                .filter(
                    listed -> listed.names().stream().anyMatch(vital.getUnit()::equalsIgnoreCase))
                .findFirst()
                .orElseThrow(() ->
                    new InvalidValueException(
                        "unit must be "
                            + sign.units().stream()
                                .map(listed -> listed.names().getFirst())
                                .collect(Collectors.joining(" or "))));
        if (!vital.hasValue()
            || vital.getValue() < unit.min().doubleValue()
            || vital.getValue() > unit.max().doubleValue()) {
          throw new InvalidValueException(
              "value must be a number from " + unit.min() + " to " + unit.max());
        }
      }
    }
    if (!vital.hasValue() && vital.getValueText().isEmpty()) {
      throw new InvalidValueException("value is required");
    }
  }

  private static List<VitalSign> readSigns() {
    try (InputStream input = CompactFormat.class.getResourceAsStream("/vital-signs.json")) {
      return List.of(new ObjectMapper().readValue(input, VitalSign[].class));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
