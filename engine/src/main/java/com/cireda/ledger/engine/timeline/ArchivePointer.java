package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Fact;
import com.google.common.base.Splitter;
import java.util.List;

/**
 * Locates readings of one test that a {@link ChartRollover} archived. It is stored as a fact of
 * their identifier, so a merge or split moves it and no reading. To rules it may be any results of
 * the readings' period, so one that depends on them cannot be assessed.
 *
 * @param holder the one under which the segments are stored
 * @param endSegment exclusive
 */
public record ArchivePointer(
    String holder, int firstSegment, int endSegment, long oldestValidFrom) {
  private static final String QUARANTINE_ID = "cireda-archived-readings";

  public static boolean isPointer(Fact fact) {
    return fact.getType() != Fact.Type.TYPE_UNSPECIFIED
        && fact.getQuarantineId().equals(QUARANTINE_ID);
  }

  public static ArchivePointer of(Fact pointer) {
    List<String> fields = Splitter.on('/').limit(5).splitToList(pointer.getRecordId());
    return new ArchivePointer(
        fields.get(4),
        Integer.parseInt(fields.get(1)),
        Integer.parseInt(fields.get(2)),
        Long.parseLong(fields.get(3)));
  }

  /** No source can send a control character, so none can replace or retract the result. */
  public Fact toFact(Fact newestReading) {
    return Fact.newBuilder()
        .setSourceId(newestReading.getSourceId())
        .setPatientId(newestReading.getPatientId())
        .setRecordId(
            "\u0002/" + firstSegment + '/' + endSegment + '/' + oldestValidFrom + '/' + holder)
        .setRevision(1)
        .setQuarantineId(QUARANTINE_ID)
        .setType(newestReading.getType())
        .setSystem(newestReading.getSystem())
        .setCode(newestReading.getCode())
        .setDisplay(newestReading.getDisplay())
        .addAllOtherCodings(newestReading.getOtherCodingsList())
        .setUnit(newestReading.getUnit())
        .setValidFrom(newestReading.getValidFrom())
        .build();
  }

  Read.Scan planScan(int partition) {
    return new Read.Scan(
        partition,
        Table.CHART_SEGMENTS,
        Keys.encode(holder, firstSegment),
        Keys.encode(holder, endSegment),
        ScanLimit.BATCH,
        false);
  }
}
