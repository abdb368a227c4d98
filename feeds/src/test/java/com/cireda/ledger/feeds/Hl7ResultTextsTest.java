package com.cireda.ledger.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.cireda.ledger.client.api.Observation;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The units and comments of HL7 results. */
class Hl7ResultTextsTest {
  private static final String ORDER = "OBR 3=1 7=20260301";
  private static final String RESULT = "OBX 2=NM 3=K 5=6.8 11=F";

  @ParameterizedTest
  @CsvSource({
    "258813002^mmol/L^SCT, mmol/L, 258813002",
    "MMOL^mmol/L^99LAB, mmol/L, MMOL",
    "C28252^kg^NCIT, kg, C28252",
    "7^millimolar^L^mmol/L^^UCUM, mmol/L, 7",
    "mmol/L^millimoles/liter^L, mmol/L,",
    "kg^kilogram^L, kg,",
    "m2^meter^ISO+, m2,",
    "10*3^thousand^UCUM, 10*3,",
    "7^^L, 7,"
  })
  void readsTheUnitAndNamesAnEarlierReading(
      String field, String expectedUnit, @Nullable String expectedEarlierUnit) throws IOException {
    Observation result =
        Hl7Notation.translateMessage("ORU", "PID 3=a / " + ORDER + " / " + RESULT + " 6=" + field)
            .getSingleEffective();

    assertThat(result.unit()).isEqualTo(expectedUnit);
    assertThat(
            Optional.ofNullable(result.earlierReading())
                .map(Observation.EarlierReading::row)
                .map(Observation::unit))
        .isEqualTo(Optional.ofNullable(expectedEarlierUnit));
  }

  @ParameterizedTest
  @CsvSource({
    "ORU^R01, PID 3=a / NTE / PV1 / ORDER / RESULT",
    "ORU^R01, PID 3=a / PD1 / NTE / ORC / ORDER / RESULT",
    "ORU^R01, PID 3=a / ORC / NTE / ORDER / RESULT",
    "ORU^R01, PID 3=a / ORDER / TQ1 / NTE / RESULT",
    "ORU^R01, PID 3=a / ORDER / RESULT / SPM / NTE",
    "OUL^R22, PID 3=a / SPM / NTE / ORDER / RESULT",
    "OUL^R22, PID 3=a / SPM / ORDER / ORC / NTE / RESULT"
  })
  void aCommentReachesTheResultsThatItCovers(String type, String segments) throws IOException {
    String message =
        (segments + " / PID 3=b / OBR 3=2 7=20260301 / RESULT")
            .replace("NTE", "NTE 3=Hemolyzed")
            .replace("ORDER", ORDER)
            .replace("RESULT", RESULT);

    assertThat(Hl7Notation.translateMessage(type, message).getEffective())
        .extracting(Observation::details, Observation::qualifiers)
        .containsExactly(tuple("Hemolyzed", List.of("hemolyzed")), tuple(null, null));
  }
}
