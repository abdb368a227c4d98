package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.ChartIndex;
import com.cireda.ledger.model.Fact;
import java.util.HashSet;
import java.util.List;

/**
 * The limits of one chart, in distinct revisions and their serialized bytes. They decide what
 * entries write, so changing one takes an engine version.
 */
public final class ChartLimits {
  /** Facts that a split has moved away still count, because as-of reads load them. */
  public static final int MAX_FACT_COUNT = 250_000;

  public static final int MAX_BYTES = 48 << 20;

  /** Lower, so that one faulty feed leaves space for the others. */
  public static final int MAX_IDENTIFIER_FACT_COUNT = 100_000;

  public static final int MAX_IDENTIFIER_BYTES = 32 << 20;

  /** Archived readings count toward no other limit. Listing a chart streams them all. */
  static final long MAX_ARCHIVED_BYTES = 1L << 30;

  private static final String QUARANTINE_ID = "cireda-chart-limit";
  private static final String MARKER_RECORD_ID = '\u0001' + QUARANTINE_ID;

  private ChartLimits() {}

  /** Returns the fact that flags the member whose chart has refused a row of an identifier. */
  static Fact createMarker(String sourceId, String patientId) {
    return Fact.newBuilder()
        .setSourceId(sourceId)
        .setPatientId(patientId)
        .setRecordId(MARKER_RECORD_ID)
        .setRevision(1)
        .setQuarantineId(QUARANTINE_ID)
        .setDisplay("Rows past the chart's size limit")
        .build();
  }

  /** Returns whether {@code timeline} lacks rows of any identifier because of the limits. */
  public static boolean hasMarker(Timeline timeline) {
    return timeline.getRecords().keySet().stream()
        .anyMatch(key -> key.recordId().equals(MARKER_RECORD_ID));
  }

  public static boolean isMarker(Fact fact) {
    return fact.getRecordId().equals(MARKER_RECORD_ID);
  }

  /** Returns whether {@code timeline} lacks rows of an identifier because of the limits. */
  public static boolean isTruncated(Timeline timeline, String sourceId, String patientId) {
    return timeline.getRecords().containsKey(new RecordKey(sourceId, patientId, MARKER_RECORD_ID));
  }

  /**
   * Returns {@code block}, whose facts have their system times, with markers for the {@code
   * refused} ones.
   */
  public static ChartBlock.Builder replaceRefused(ChartBlock block, List<Fact> refused) {
    ChartBlock.Builder stored = block.toBuilder();
    var refusedSet = new HashSet<>(refused);
    for (int index = 0; !refused.isEmpty() && index < block.getFactsCount(); index++) {
      Fact fact = block.getFacts(index);
      if (refusedSet.contains(fact)) {
        stored.setFacts(index, createMarker(fact.getSourceId(), fact.getPatientId()));
      }
    }
    return stored;
  }

  /** The remaining quarter exceeds what is appended between two compactions. */
  public static boolean isNearlyFull(ChartIndex index) {
    return index.getFactCount() > MAX_FACT_COUNT / 4 * 3
        || index.getByteCount() > MAX_BYTES / 4 * 3
        || index.getUsagesList().stream()
            .anyMatch(usage ->
                usage.getFactCount() > MAX_IDENTIFIER_FACT_COUNT / 4 * 3
                    || usage.getByteCount() > MAX_IDENTIFIER_BYTES / 4 * 3);
  }
}
