package com.cireda.ledger.records;

import com.cireda.ledger.model.Fact;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.Collection;
import java.util.TreeSet;

/** Compares what facts state. */
public final class FactContents {
  private FactContents() {}

  public static boolean isActive(Fact fact) {
    return fact.getStatus() == Fact.Status.ACTIVE;
  }

  /** Hashes what stays the same when a record is only moved to another patient. */
  public static HashCode hashEssentials(Fact fact) {
    return Hashing.murmur3_128()
        .newHasher()
        .putInt(fact.getTypeValue())
        .putLong(fact.getValidFrom())
        .putDouble(fact.getValue())
        .putUnencodedChars(fact.getCode())
        .putChar('\0')
        .putUnencodedChars(fact.getValueText())
        .hash();
  }

  public static Fact removeFiling(Fact fact) {
    return fact.getGroupPrefix().isEmpty() && !fact.hasFiling()
        ? fact
        : fact.toBuilder().clearGroupPrefix().clearFiling().build();
  }

  /** Removes the gaps of a FHIR course, whose instants depend on the source's time zone. */
  public static Fact removeFhirGaps(Fact fact) {
    return fact.getRecordId().matches("(?s)(.*\\^)?Medication(Request|Statement)/.*")
        ? fact.toBuilder()
            .clearQualifiers()
            .addAllQualifiers(
                fact.getQualifiersList().stream().filter(text -> !text.startsWith("gap:")).toList())
            .build()
        : fact;
  }

  /** Returns {@code fact} with {@code labels} among its security labels. */
  public static Fact addSecurityLabels(Fact fact, Collection<String> labels) {
    if (fact.getSecurityLabelsList().containsAll(labels)) {
      return fact;
    }
    var union = new TreeSet<>(labels);
    union.addAll(fact.getSecurityLabelsList());
    return fact.toBuilder().clearSecurityLabels().addAllSecurityLabels(union).build();
  }

  public static Fact removeSecurityLabels(Fact fact) {
    return fact.getSecurityLabelsCount() == 0
        ? fact
        : fact.toBuilder().clearSecurityLabels().build();
  }

  /**
   * Returns {@code fact} without what orders or labels it. Every withdrawal has the same effect.
   */
  public static Fact getContent(Fact fact) {
    return isActive(fact)
        ? fact.toBuilder()
            .clearRevision()
            .clearReissueRevision()
            .clearFormerReading()
            .clearDerivation()
            .clearSystemTime()
            .clearFiling()
            .clearGroupPrefix()
            .clearSecurityLabels()
            .build()
        : Fact.getDefaultInstance();
  }
}
