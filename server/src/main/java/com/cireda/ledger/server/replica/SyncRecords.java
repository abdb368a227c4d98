package com.cireda.ledger.server.replica;

import com.cireda.ledger.core.Position;
import com.cireda.ledger.core.storage.ByteSpan;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.ScanLimit;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.storage.WireReader;
import com.cireda.ledger.core.storage.WireWriter;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.store.WriteSet;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One record per sync, with its events of all of this node's partitions. A partition keeps a
 * pointer under each event's key. For measurement (journal/history-layout.md): replica copies and
 * backups omit the records, and a crash can leave pointers without one.
 */
public final class SyncRecords implements AutoCloseable {
  private static final byte[] POINTER = {2};

  /** The slices of a sync arrive within this many later syncs, or are appended to its record. */
  private static final int OPEN_RECORD_COUNT = 256;

  private final Store store;
  private final SequencedMap<Long, WireWriter> openRecords = new LinkedHashMap<>();

  public SyncRecords(StorageEngine engine, Path directory) {
    store = Files.exists(directory) ? engine.openStore(directory) : engine.createStore(directory);
  }

  /** Returns the row that the partition stores for {@code event}. */
  synchronized byte[] addEvent(byte[] key, byte[] event) {
    if (event[0] != 0) {
      return event;
    }
    WireWriter record = openRecords.computeIfAbsent(decodeTime(key), _ -> new WireWriter(10 << 10));
    record.appendDelimited(getMemberKey(key));
    record.appendDelimited(ByteSpan.of(event));
    writeRecords(OPEN_RECORD_COUNT);
    return POINTER;
  }

  KeyValueReader resolvePointers(KeyValueReader partition) {
    return new KeyValueReader() {
      @Override
      public byte @Nullable [] get(Table table, byte[] key) {
        byte[] value = partition.get(table, key);
        return table == Table.EVENTS && value != null ? resolveRow(key, value) : value;
      }

      @Override
      public <T> T decodeValue(Table table, byte[] key, Function<ByteBuffer, T> decoder) {
        return partition.decodeValue(table, key, decoder);
      }

      @Override
      public List<Row> scan(Table table, byte[] from, byte[] to, ScanLimit limit, boolean reverse) {
        List<Row> rows = partition.scan(table, from, to, limit, reverse);
        return table != Table.EVENTS
            ? rows
            : rows.stream()
                .map(row -> new Row(row.key(), resolveRow(row.key(), row.value())))
                .toList();
      }
    };
  }

  @Override
  public synchronized void close() {
    writeRecords(0);
    store.flush();
    store.close();
  }

  private void writeRecords(int keptCount) {
    while (openRecords.size() > keptCount) {
      var oldest = openRecords.pollFirstEntry();
      var writes = new WriteSet();
      writes.append(Table.AUDIT, Keys.encode(oldest.getKey()), oldest.getValue().toByteArray());
      store.commit(new Position(store.getState().position().index() + 1, 0), writes);
    }
  }

  private byte[] resolveRow(byte[] key, byte[] row) {
    if (!Arrays.equals(row, POINTER)) {
      return row;
    }
    synchronized (this) {
      WireWriter open = openRecords.get(decodeTime(key));
      byte[] event = open == null ? null : findEvent(open.toSpan(), key);
      if (event != null) {
        return event;
      }
    }
    byte[] record = Objects.requireNonNull(store.get(Table.AUDIT, Keys.encode(decodeTime(key))));
    return Objects.requireNonNull(findEvent(ByteSpan.of(record), key));
  }

  private static byte @Nullable [] findEvent(ByteSpan record, byte[] key) {
    for (var input = new WireReader(record); !input.isAtEnd(); ) {
      boolean isMatch = input.readBytes().equals(getMemberKey(key));
      ByteSpan event = input.readBytes();
      if (isMatch) {
        return event.toByteString().toByteArray();
      }
    }
    return null;
  }

  private static ByteSpan getMemberKey(byte[] key) {
    return new ByteSpan(key, 0, key.length - Long.BYTES);
  }

  private static long decodeTime(byte[] key) {
    return Keys.decodeNumber(Arrays.copyOfRange(key, key.length - Long.BYTES, key.length));
  }
}
