package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.service.SourceZones;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;

/** Compares what the revisions of a record state. */
public final class RecordContents {
  private RecordContents() {}

  public static boolean isActive(Fact fact) {
    return fact.getStatus() == Fact.Status.ACTIVE;
  }

  /** Returns {@code fact} without what orders it. Every withdrawal has the same effect. */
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
            .build()
        : Fact.getDefaultInstance();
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

  /** Whether {@code stored} and {@code row} differ at most by the zones in which they were read. */
  public static boolean hasSameInput(SourceZones zones, Fact stored, Fact row) {
    return getContent(SourceZones.copyTimes(stored, row)).equals(getContent(stored))
        && zones.hasSameLocalTimes(stored, row);
  }
}
