package com.cireda.ledger.engine.patient;

import com.cireda.ledger.model.SourcePatient;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Orders a statement among its patient's others. One outranks another only in the fields that it
 * has.
 */
public record UpdateTimes(SourcePatient.Builder known, OptionalLong statedAt) {
  /** Follows the indexes of the {@link DemographicField}s. */
  public static final int VITAL_STATUS_INDEX = 3;

  /** Senders may round their times to minutes. */
  private static final long PRECISION_MICROS = TimeUnit.MINUTES.toMicros(1);

  boolean isOutdated() {
    return statedAt.orElse(Long.MAX_VALUE) < known.getUpdatedAt();
  }

  boolean isLatest(int fieldIndex) {
    return known.getFieldUpdatedAtCount() == 0
        ? !isOutdated()
        : statedAt.orElse(Long.MAX_VALUE) >= known.getFieldUpdatedAt(fieldIndex);
  }

  /** Returns whether a statement that arrived before this one's time is dated after it. */
  boolean isOutrankedByFutureTime(long now) {
    long time = statedAt.orElse(Long.MAX_VALUE);
    return known.getFutureReceivedAt() != 0
        && time >= known.getFutureReceivedAt() - PRECISION_MICROS
        && time <= now + PRECISION_MICROS
        && time < Collections.max(known.getFieldUpdatedAtList());
  }

  public void recordField(int fieldIndex, long now) {
    initializeFieldTimes();
    if (statedAt.orElse(0) > Collections.max(known.getFieldUpdatedAtList())) {
      known.setFutureReceivedAt(statedAt.getAsLong() > now + PRECISION_MICROS ? now : 0);
    }
    known.setFieldUpdatedAt(fieldIndex, computeTime(known.getFieldUpdatedAt(fieldIndex)));
  }

  /** Makes this statement the latest. Earlier ones stay outdated. */
  public void lowerLaterTimes() {
    long time = statedAt.orElseThrow();
    List<Long> lowered =
        known.getFieldUpdatedAtList().stream().map(stored -> Math.min(stored, time)).toList();
    known
        .setUpdatedAt(Math.min(known.getUpdatedAt(), time))
        .clearFutureReceivedAt()
        .clearFieldUpdatedAt()
        .addAllFieldUpdatedAt(lowered);
  }

  void recordUpdate() {
    initializeFieldTimes();
    known.setUpdatedAt(computeTime(known.getUpdatedAt()));
  }

  private void initializeFieldTimes() {
    if (known.getFieldUpdatedAtCount() == 0) {
      known.addAllFieldUpdatedAt(Collections.nCopies(VITAL_STATUS_INDEX + 1, known.getUpdatedAt()));
    }
  }

  private long computeTime(long previous) {
    return Math.max(previous, Math.max(statedAt.orElse(1), 1));
  }
}
