package com.cireda.ledger.simulator.aging;

import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;

/**
 * A member of the agency, with one source of each kind.
 *
 * @param meanEgfr the mean of its kidney function results
 */
record Patient(
    int index,
    Map<String, String> sourceIdsByKind,
    int meanEgfr,
    List<String> drugCodes,
    List<String> diagnosisCodes) {
  private static final List<String> DRUG_CODES =
      List.of(
          "860975", "314076", "617310", "11289", "5640", "7804", "596", "8640", "7646", "25480");
  private static final List<String> DIAGNOSIS_CODES =
      List.of("I10", "E11.9", "I50.9", "N18.4", "Z91.81", "J44.9", "M17.0", "E78.5");

  /** Each drug and each diagnosis but the first has the probability {@code morbidity}. */
  static Patient drawPatient(int index, double morbidity, Random random) {
    var sourceIds = new TreeMap<String, String>();
    Agency.SOURCE_COUNTS.forEach(
        (kind, count) -> sourceIds.put(kind, kind + '-' + random.nextInt(count)));
    return new Patient(
        index,
        sourceIds,
        morbidity == 1 ? 30 : random.nextInt(25, 85),
        DRUG_CODES.stream().filter(_ -> random.nextDouble() < morbidity).toList(),
        DIAGNOSIS_CODES.stream()
            .filter(code -> code.equals("I10") || random.nextDouble() < morbidity)
            .toList());
  }

  String getMemberId() {
    return "m" + index;
  }

  String getPatientId() {
    return "P" + index;
  }

  String getSourceId(String kind) {
    return Objects.requireNonNull(sourceIdsByKind.get(kind));
  }

  Member toMember() {
    return new Member(
        getMemberId(),
        "Member " + index,
        (1940 + index % 30) + "-03-04",
        "female",
        null,
        sourceIdsByKind.values().stream().map(id -> new Identifier(id, getPatientId())).toList());
  }
}
