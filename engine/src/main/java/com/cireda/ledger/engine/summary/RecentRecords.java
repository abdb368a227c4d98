package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Fact;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The latest records of a chart, whose corrections, retractions and redeliveries need no read of
 * the history. Each has one fact at its highest revision, and only facts that a source stated about
 * that record alone. A section keeps the candidates that they hide.
 */
final class RecentRecords {
  /** For findings and for other records each, so that visits do not displace a feed's rows. */
  private static final int MIN_COUNT = 16;

  /** For the other records that arrived within {@link #MAX_AGE_MICROS}. */
  private static final int MAX_COUNT = 64;

  private static final long MAX_AGE_MICROS = TimeUnit.DAYS.toMicros(30);

  private static final int ENTRY_BYTES = Integer.BYTES + 4 * Long.BYTES + 2;
  private static final List<ChartSection> SECTIONS = List.of(ChartSection.values());

  /**
   * The highest revision of one record.
   *
   * @param recordHash that of its {@link Candidate}
   * @param section has that candidate; null if the record has none
   */
  record Entry(
      int recordHash,
      long idHash,
      long revision,
      long contentHash,
      long systemTime,
      boolean isFinding,
      @Nullable ChartSection section) {
    /** Returns null if {@code record} does not qualify. */
    static @Nullable Entry of(RecordHistory record, ChartLayout layout, long asOf) {
      Fact latest = record.getRevisions().getFirst();
      int variantCount = 0;
      for (Fact fact : record.getRevisions()) {
        if (fact.getPrefix()
            || fact.hasDerivation()
            || fact.hasFormerReading()
            || fact.getDisputedRecordIdsCount() > 0
            || !Timeline.isObservation(fact)) {
          return null;
        }
        if (fact.getRevision() > latest.getRevision()) {
          latest = fact;
          variantCount = 0;
        }
        variantCount += fact.getRevision() == latest.getRevision() ? 1 : 0;
      }
      if (variantCount > 1) {
        return null;
      }
      Placement placement = record.isEffective(latest) ? layout.placeFact(latest, asOf) : null;
      return new Entry(
          RecordFilter.hashRecord(latest),
          hashFact(
              Fact.newBuilder()
                  .setSourceId(latest.getSourceId())
                  .setPatientId(latest.getPatientId())
                  .setRecordId(latest.getRecordId())),
          latest.getRevision(),
          hashFact(latest.toBuilder().clearSystemTime()),
          latest.getSystemTime(),
          RecentRecords.isFinding(record),
          placement == null ? null : placement.section());
    }

    private static long hashFact(Fact.Builder fact) {
      return Hashing.farmHashFingerprint64().hashBytes(fact.build().toByteArray()).asLong();
    }
  }

  /** Oldest first. */
  private final List<Entry> entries = new ArrayList<>(2 * MIN_COUNT);

  /** Decodes a result of {@link #encodeEntries}. */
  RecentRecords(ByteSpan encoded) {
    ByteBuffer input = ByteBuffer.wrap(encoded.data(), encoded.start(), encoded.getLength());
    while (input.hasRemaining()) {
      int ordinal = input.get();
      entries.add(
          new Entry(
              input.getInt(),
              input.getLong(),
              input.getLong(),
              input.getLong(),
              input.getLong(),
              input.get() != 0,
              ordinal < 0 ? null : SECTIONS.get(ordinal)));
    }
  }

  /** Selects the records with which a derivation starts. */
  static List<RecordHistory> listLatest(List<RecordHistory> records) {
    return selectLatest(records, MIN_COUNT);
  }

  /** Selects the new records of an extension that {@link #removeOldEntries} may keep. */
  static List<RecordHistory> listRetainable(List<RecordHistory> records) {
    return selectLatest(records, MAX_COUNT);
  }

  private static List<RecordHistory> selectLatest(List<RecordHistory> records, int maxOtherCount) {
    var newestFirst = new ArrayList<RecordHistory>();
    int findingCount = 0;
    int otherCount = 0;
    for (RecordHistory record : records.reversed()) {
      if (isFinding(record) ? ++findingCount <= MIN_COUNT : ++otherCount <= maxOtherCount) {
        newestFirst.add(record);
      }
    }
    return newestFirst.reversed();
  }

  private static boolean isFinding(RecordHistory record) {
    return record.getRevisions().getFirst().getSourceId().equals(Findings.SOURCE_ID);
  }

  ByteSpan encodeEntries() {
    ByteBuffer output = ByteBuffer.allocate(ENTRY_BYTES * entries.size());
    for (Entry entry : entries) {
      output
          .put((byte) (entry.section() == null ? -1 : SECTIONS.indexOf(entry.section())))
          .putInt(entry.recordHash())
          .putLong(entry.idHash())
          .putLong(entry.revision())
          .putLong(entry.contentHash())
          .putLong(entry.systemTime())
          .put((byte) (entry.isFinding() ? 1 : 0));
    }
    return ByteSpan.of(output.array());
  }

  /** Returns the entry that has the record of {@code other}. */
  @Nullable Entry findEntry(Entry other) {
    for (Entry entry : entries) {
      if (entry.idHash() == other.idHash() && entry.recordHash() == other.recordHash()) {
        return entry;
      }
    }
    return null;
  }

  boolean mayContain(Candidate candidate) {
    for (Entry entry : entries) {
      if (entry.recordHash() == candidate.recordHash) {
        return true;
      }
    }
    return false;
  }

  /** Replaces the record's earlier entry. */
  void putEntry(Entry entry) {
    entries.remove(findEntry(entry));
    entries.add(entry);
  }

  void removeOldEntries(long asOf) {
    int findingCount = 0;
    int otherCount = 0;
    for (Iterator<Entry> newestFirst = entries.reversed().iterator(); newestFirst.hasNext(); ) {
      Entry entry = newestFirst.next();
      int otherLimit = asOf - entry.systemTime() > MAX_AGE_MICROS ? MIN_COUNT : MAX_COUNT;
      if (entry.isFinding() ? ++findingCount > MIN_COUNT : ++otherCount > otherLimit) {
        newestFirst.remove();
      }
    }
  }
}
