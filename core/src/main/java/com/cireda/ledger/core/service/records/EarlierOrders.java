package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.service.legacy.EarlierReleases;
import com.cireda.ledger.core.service.legacy.ReusedNumbers;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The stored revisions of a medication order. Earlier releases gave its changes their own time as
 * the start, and did not record its original for {@link Reissues}.
 */
record EarlierOrders(EarlierReleases releases, List<Fact> revisions) {
  Optional<Fact> findOriginal(String patientId) {
    return revisions.stream()
        .filter(stored ->
            stored.getType() == Fact.Type.MEDICATION_ORDER
                && !ReusedNumbers.isChange(stored)
                && stored.getPatientId().equals(patientId))
        .min(Comparator.comparingLong(Fact::getRevision));
  }

  /** Returns the revisions, in which each change for {@code patientId} has its original's start. */
  List<Fact> restoreStarts(String patientId) {
    return findOriginal(patientId)
        .map(original ->
            revisions.stream()
                .map(stored ->
                    isOrder(stored)
                            && ReusedNumbers.isChange(stored)
                            && stored.getPatientId().equals(patientId)
                            && original.getValidFrom() < stored.getValidFrom()
                        ? stored.toBuilder()
                            .setValidFrom(original.getValidFrom())
                            .setValidFromDate(original.getValidFromDate())
                            .build()
                        : stored)
                .toList())
        .orElse(revisions);
  }

  /** Whether {@code stored} is a further original, with another drug than the first. */
  boolean isNewOrder(Fact stored) {
    return isOrder(stored)
        && !ReusedNumbers.isChange(stored)
        && findOriginal(stored.getPatientId())
            .filter(first -> !first.getCode().equals(stored.getCode()))
            .isPresent();
  }

  private boolean isOrder(Fact stored) {
    return stored.getType() == Fact.Type.MEDICATION_ORDER && releases.isFromEarlierRelease(stored);
  }
}
