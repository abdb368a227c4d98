package com.cireda.ledger.records;

import java.time.ZoneId;
import java.util.function.UnaryOperator;

/**
 * What a reduction depends on besides its rows.
 *
 * @param zone the source's present time zone
 * @param holders maps a patient id to a value that only the ids of one member share
 */
public record ReductionContext(ZoneId zone, long systemTime, UnaryOperator<String> holders) {
  public boolean isSameMember(String patientId, String otherPatientId) {
    return patientId.equals(otherPatientId)
        || holders.apply(patientId).equals(holders.apply(otherPatientId));
  }
}
