package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Link;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The history of each identifier's member, with the latest links indexed in memory. */
final class Links {
  private static final int SCAN_ROW_COUNT = 4096;
  private static final int SCANS_PER_STEP = 8;

  private final VersionedTable<String> stored;
  private final LinkIndex index;

  /** Whether every stored link has been offered to the index. */
  private volatile boolean indexLoaded;

  private byte[] unreadKey = Keys.FIRST;

  Links(KeyValueReader reader, CacheSizes cacheSizes) {
    index = new LinkIndex(cacheSizes.getLinkBytes());
    stored = new VersionedTable<>(reader, Table.LINKS, ByteString::toStringUtf8);
  }

  @Nullable String getMemberId(String sourceId, String patientId, long asOf) {
    String indexed = index.findMemberId(sourceId, patientId, asOf);
    if (indexed != null || (indexLoaded && index.isAbsent(sourceId, patientId))) {
      return indexed;
    }
    return stored.get(Keys.encode(sourceId, patientId), asOf);
  }

  List<String> listPatientIds(String sourceId, String afterId, int limit) {
    return stored
        .reader()
        .scan(
            Table.LINKS,
            Keys.getSuccessor(Keys.encode(sourceId, afterId)),
            Keys.getPrefixEnd(Keys.encode(sourceId)),
            limit,
            false)
        .stream()
        .map(row -> Keys.decodeId(row.key()).substring(sourceId.length() + 1))
        .toList();
  }

  /** Speeds up the lookups for {@code facts} that follow. */
  void prefetchLinks(List<Fact> facts) {
    index.prefetchLinks(facts);
  }

  void put(Link link, long systemTime, KeyValueWriter writer) {
    Identifier identifier = link.getIdentifier();
    index.put(identifier.getSourceId(), identifier.getPatientId(), link.getMemberId(), systemTime);
    byte[] key = Keys.encode(identifier.getSourceId(), identifier.getPatientId());
    stored.put(writer, key, systemTime, link.getMemberIdBytes());
  }

  /**
   * Indexes the next stored links, if any remain, on one thread. It may run concurrently with
   * {@link #put}, whose later links take precedence. Returns whether more remain.
   */
  boolean loadIndex() {
    for (int scan = 0; scan < SCANS_PER_STEP && !indexLoaded && !index.isBudgetSpent(); scan++) {
      List<Row> rows =
          stored.reader().scan(Table.LINKS, unreadKey, Keys.LAST, SCAN_ROW_COUNT, false);
      for (Row row : rows) {
        String[] ids = Keys.decodeId(row.key()).split("\0", 2);
        VersionedTable.Version<String> latest =
            Objects.requireNonNull(stored.decodeVersion(row.key(), row.value(), Long.MAX_VALUE));
        index.put(ids[0], ids[1], Objects.requireNonNull(latest.value()), latest.systemTime());
      }
      indexLoaded = rows.size() < SCAN_ROW_COUNT;
      unreadKey = indexLoaded ? Keys.LAST : Keys.getSuccessor(rows.getLast().key());
    }
    return !indexLoaded && !index.isBudgetSpent();
  }
}
