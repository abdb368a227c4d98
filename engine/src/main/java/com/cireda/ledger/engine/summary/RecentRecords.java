package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Fact;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest records of a chart, whose corrections, retractions and redeliveries need no read of
 * the history. Each has one fact at its highest revision, and only facts that a source stated about
 * that record alone. A section keeps the candidates that they hide.
 */
final class RecentRecords {
  private static final int MAX_COUNT = 16;

  private static final int ENTRY_BYTES = Integer.BYTES + 3 * Long.BYTES + 1;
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
          placement == null ? null : placement.section());
    }

    private static long hashFact(Fact.Builder fact) {
      return Hashing.farmHashFingerprint64().hashBytes(fact.build().toByteArray()).asLong();
    }
  }

  /** Oldest first. */
  private final List<Entry> entries = new ArrayList<>(MAX_COUNT + 1);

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
              ordinal < 0 ? null : SECTIONS.get(ordinal)));
    }
  }

  static List<RecordHistory> listLatest(List<RecordHistory> records) {
    return records.subList(Math.max(0, records.size() - MAX_COUNT), records.size());
  }

  ByteSpan encodeEntries() {
    ByteBuffer output = ByteBuffer.allocate(ENTRY_BYTES * entries.size());
    for (Entry entry : entries) {
      output
          .put((byte) (entry.section() == null ? -1 : SECTIONS.indexOf(entry.section())))
          .putInt(entry.recordHash())
          .putLong(entry.idHash())
          .putLong(entry.revision())
          .putLong(entry.contentHash());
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

  /** Replaces the record's earlier entry, or else the oldest one beyond {@link #MAX_COUNT}. */
  void putEntry(Entry entry) {
    entries.remove(findEntry(entry));
    entries.add(entry);
    if (entries.size() > MAX_COUNT) {
      entries.removeFirst();
    }
  }
}
