package com.cireda.ledger.log.state;

import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Decodes a closed segment once for a tail that reads through it. Ratis caches two segments, so
 * tails on different old ones would each reload a whole file every few entries.
 */
final class ClosedSegments {
  private static final int MAX_SEGMENT_COUNT = 8;

  private final Path directory;

  /** By first index, least recently loaded first. */
  private final SequencedMap<Long, SoftReference<List<LogEntryProto>>> decoded =
      new LinkedHashMap<>();

  ClosedSegments(Path directory) {
    this.directory = directory;
  }

  /**
   * Returns the entries from {@code index} to the end of their segment. Returns none unless that
   * segment is closed, readable, and ends at or before {@code committedIndex}, so cannot change.
   */
  List<LogEntryProto> readFrom(long index, long committedIndex) {
    List<LogEntryProto> cached = findDecoded(index);
    if (!cached.isEmpty()) {
      return cached;
    }
    try {
      for (Segment segment : Segment.listSegments(directory)) {
        long lastIndex = segment.lastIndex().orElse(Long.MAX_VALUE);
        if (segment.firstIndex() <= index && index <= lastIndex && lastIndex <= committedIndex) {
          List<LogEntryProto> entries = new ArrayList<>();
          segment.readEntries(entries::add);
          addDecoded(segment.firstIndex(), entries);
        }
      }
    } catch (IOException | IllegalStateException _) {
      // The caller reads through Ratis, which tells a truncation from damage.
    }
    return findDecoded(index);
  }

  /** Drops the segment that ends at {@code index}, which a tail has finished. */
  synchronized void releaseSegment(long index) {
    decoded
        .entrySet()
        .removeIf(segment -> {
          List<LogEntryProto> entries = segment.getValue().get();
          return entries == null || segment.getKey() + entries.size() - 1 == index;
        });
  }

  private synchronized void addDecoded(long firstIndex, List<LogEntryProto> entries) {
    decoded.putLast(firstIndex, new SoftReference<>(entries));
    if (decoded.size() > MAX_SEGMENT_COUNT) {
      decoded.pollFirstEntry();
    }
  }

  private synchronized List<LogEntryProto> findDecoded(long index) {
    for (var segment : decoded.entrySet()) {
      List<LogEntryProto> entries = segment.getValue().get();
      long offset = index - segment.getKey();
      if (entries != null && offset >= 0 && offset < entries.size()) {
        return entries.subList((int) offset, entries.size());
      }
    }
    return List.of();
  }
}
