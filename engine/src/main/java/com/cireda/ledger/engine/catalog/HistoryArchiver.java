package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.History;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;

/**
 * Bounds the histories that requests can extend without limit. A sample of the appends moves a long
 * history to {@link Table#ARCHIVED_HISTORIES}, where only reads of earlier system times look.
 */
record HistoryArchiver(
    KeyValueReader reader, KeyValueWriter writer, long systemTime, Set<Table> tables)
    implements KeyValueWriter {
  /** Archived from engine version 2. */
  static final Set<Table> DIRECTORY_AND_SCHEDULE_TABLES =
      Collections.unmodifiableSet(
          EnumSet.of(
              Table.MEMBERS,
              Table.LINKS,
              Table.VISITS,
              Table.CLINICIAN_VISITS,
              Table.MEMBER_VISITS));

  /** Archived from engine version 4, which counts every further holder of a placeholder. */
  static final Set<Table> STRONG_ID_TABLES = Set.of(Table.STRONG_IDS, Table.SHARED_STRONG_IDS);

  private static final int SAMPLE_PERIOD_BYTES = 2048;
  private static final int ARCHIVED_BYTES = 1024;

  /** Returns the archived history of {@code key} that was current at {@code asOf}. */
  static byte[] readArchived(KeyValueReader reader, Table table, byte[] key, long asOf) {
    return reader
        .scan(
            Table.ARCHIVED_HISTORIES,
            encodeKey(table, key, asOf + 1),
            encodeKey(table, key, Long.MAX_VALUE),
            1,
            false)
        .getFirst()
        .value();
  }

  @Override
  public void append(Table table, byte[] key, byte[] suffix) {
    byte[] stored =
        tables.contains(table)
                && Keys.isSampled(
                    Arrays.hashCode(key), systemTime, suffix.length, SAMPLE_PERIOD_BYTES)
            ? reader.get(table, key)
            : null;
    if (stored == null || stored.length < ARCHIVED_BYTES) {
      writer.append(table, key, suffix);
    } else {
      writer.put(Table.ARCHIVED_HISTORIES, encodeKey(table, key, systemTime), stored);
      writer.put(
          table,
          key,
          Messages.parse(History.parser(), suffix).toBuilder()
              .setHasArchive(true)
              .build()
              .toByteArray());
    }
  }

  @Override
  public void put(Table table, byte[] key, byte[] value) {
    writer.put(table, key, value);
  }

  @Override
  public void delete(Table table, byte[] key) {
    writer.delete(table, key);
  }

  private static byte[] encodeKey(Table table, byte[] key, long archivedAt) {
    return Keys.append(
        ByteBuffer.allocate(1 + key.length).put(table.getId()).put(key).array(), archivedAt);
  }
}
