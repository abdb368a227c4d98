package com.cireda.ledger.core.catalog;

import com.cireda.ledger.core.model.History;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.KeyValueWriter;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.Table;
import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A table that keeps each key's few versions in one value, so an as-of read is one lookup. */
record VersionedTable<V>(KeyValueReader reader, Table table, Function<ByteString, V> decoder) {
  private static final int FIRST_SCAN_ROW_COUNT = 256;
  private static final int MAX_SCAN_ROW_COUNT = 16_384;

  /** The decoded versions of one key, oldest first. */
  record Versions<V>(List<Version<V>> versions) {
    @Nullable V getAsOf(long asOf) {
      for (int i = versions.size() - 1; i >= 0; i--) {
        if (versions.get(i).systemTime() <= asOf) {
          return versions.get(i).value();
        }
      }
      return null;
    }
  }

  record Version<V>(long systemTime, @Nullable V value) {}

  static <V> VersionedTable<V> of(KeyValueReader reader, Table table, Parser<V> parser) {
    return new VersionedTable<>(reader, table, value -> Messages.parse(parser, value));
  }

  Versions<V> getVersions(byte[] key) {
    byte[] stored = reader.get(table, key);
    return stored == null ? new Versions<>(List.of()) : decodeVersions(stored);
  }

  @Nullable V get(byte[] key, long asOf) {
    return getVersions(key).getAsOf(asOf);
  }

  List<V> listValues(byte[] from, byte[] to, long asOf, int limit) {
    return listValues(from, to, asOf, limit, value -> true);
  }

  /** Returns the first {@code limit} values as of {@code asOf} that pass {@code filter}. */
  List<V> listValues(byte[] from, byte[] to, long asOf, int limit, Predicate<V> filter) {
    var values = new ArrayList<V>();
    byte[] next = from;
    // Each scan also reads all recent writes in the remaining range, so a long list takes few.
    for (int rowCount = FIRST_SCAN_ROW_COUNT;
        ;
        rowCount = Math.min(4 * rowCount, MAX_SCAN_ROW_COUNT)) {
      List<Row> rows = reader.scan(table, next, to, rowCount, false);
      for (Row row : rows) {
        V value = decodeVersions(row.value()).getAsOf(asOf);
        if (value != null && filter.test(value)) {
          values.add(value);
          if (values.size() == limit) {
            return values;
          }
        }
      }
      if (rows.size() < rowCount) {
        return values;
      }
      next = Keys.getSuccessor(rows.getLast().key());
    }
  }

  /** Lists the values whose id starts with {@code prefix}, in id order after {@code afterId}. */
  List<V> listByPrefix(String prefix, String afterId, long asOf, int limit) {
    byte[] terminated = Keys.encode(prefix);
    byte[] start = Arrays.copyOf(terminated, terminated.length - 1);
    byte[] after = Keys.getSuccessor(Keys.encode(afterId));
    byte[] from = Arrays.compareUnsigned(start, after) > 0 ? start : after;
    return listValues(from, Keys.getPrefixEnd(start), asOf, limit);
  }

  /** Adds a version; a null {@code value} removes the key from {@code systemTime} on. */
  void put(KeyValueWriter writer, byte[] key, long systemTime, @Nullable ByteString value) {
    var version = History.Version.newBuilder().setSystemTime(systemTime);
    if (value != null) {
      version.setValue(value);
    }
    writer.append(table, key, History.newBuilder().addVersions(version).build().toByteArray());
  }

  Versions<V> decodeVersions(byte[] stored) {
    var versions = new ArrayList<Version<V>>(1);
    for (History.Version version : Messages.parse(History.parser(), stored).getVersionsList()) {
      V value = version.hasValue() ? decoder.apply(version.getValue()) : null;
      versions.add(new Version<>(version.getSystemTime(), value));
    }
    return new Versions<>(versions);
  }
}
