package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.model.History;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table that keeps each key's few versions in one value, so an as-of read is one lookup. */
record VersionedTable<V>(KeyValueReader reader, Table table, Function<ByteString, V> decoder) {
  private static final int MIN_FIRST_SCAN_ROW_COUNT = 32;
  private static final int MAX_FIRST_SCAN_ROW_COUNT = 256;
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

  /** Omits the versions that {@link HistoryArchiver} has moved. */
  Versions<V> getVersions(byte[] key) {
    byte[] stored = reader.get(table, key);
    return stored == null ? new Versions<>(List.of()) : decodeVersions(stored);
  }

  @Nullable V get(byte[] key, long asOf) {
    byte[] stored = reader.get(table, key);
    return stored == null ? null : decodeValue(key, stored, asOf);
  }

  /**
   * Decodes only the version of {@code stored}, the history of {@code key}, that held at {@code
   * asOf}.
   */
  @Nullable V decodeValue(byte[] key, byte[] stored, long asOf) {
    Version<V> version = decodeVersion(key, stored, asOf);
    return version == null ? null : version.value();
  }

  /** Streams the versions of {@code key} up to {@code asOf}, newest first and on demand. */
  Stream<Version<V>> streamVersions(byte[] key, long asOf) {
    byte[] stored = reader.get(table, key);
    return stored == null ? Stream.empty() : streamVersions(key, stored, asOf);
  }

  Stream<Version<V>> streamVersions(byte[] key, byte[] stored, long asOf) {
    return Stream.iterate(
            Optional.ofNullable(decodeVersion(key, stored, asOf)),
            Optional::isPresent,
            later -> later.map(version -> decodeVersion(key, stored, version.systemTime() - 1)))
        .map(Optional::orElseThrow);
  }

  @Nullable Version<V> decodeVersion(byte[] key, byte[] stored, long asOf) {
    ByteSpan latest = null;
    boolean hasArchive = false;
    for (var fields = new WireReader(ByteSpan.of(stored)); fields.nextField(); ) {
      if (fields.getFieldNumber() == History.HAS_ARCHIVE_FIELD_NUMBER) {
        hasArchive = fields.getVarint() != 0;
      } else if (WireReader.findVarint(fields.getBytes(), History.Version.SYSTEM_TIME_FIELD_NUMBER)
          <= asOf) {
        latest = fields.getBytes();
      }
    }
    if (latest != null) {
      var fields = new WireReader(latest);
      return new Version<>(
          WireReader.findVarint(latest, History.Version.SYSTEM_TIME_FIELD_NUMBER),
          fields.seekField(History.Version.VALUE_FIELD_NUMBER)
              ? decoder.apply(fields.getBytes().toByteString())
              : null);
    }
    return hasArchive
        ? decodeVersion(key, HistoryArchiver.readArchived(reader, table, key, asOf), asOf)
        : null;
  }

  Iterable<Row> scanRows(byte[] from, byte[] to) {
    return RowScanner.scanRows(reader, table, from, to, false);
  }

  List<V> listValues(byte[] from, byte[] to, long asOf, int limit) {
    return listValues(from, to, asOf, ScanLimit.ofRows(limit), value -> true);
  }

  /**
   * Returns the values as of {@code asOf} that pass {@code filter}, up to {@code limit} by their
   * serialized size.
   */
  List<V> listValues(byte[] from, byte[] to, long asOf, ScanLimit limit, Predicate<V> filter) {
    var values = new ArrayList<V>();
    long valueBytes = 0;
    byte[] next = from;
    // Each scan also reads all recent writes in the remaining range, so a long list takes few.
    for (int rowCount =
            Math.clamp(limit.rowCount(), MIN_FIRST_SCAN_ROW_COUNT, MAX_FIRST_SCAN_ROW_COUNT);
        ;
        rowCount = Math.min(4 * rowCount, MAX_SCAN_ROW_COUNT)) {
      var scanLimit = new ScanLimit(rowCount, ScanLimit.BATCH.byteCount());
      List<Row> rows = reader.scan(table, next, to, scanLimit, false);
      for (Row row : rows) {
        V value = decodeValue(row.key(), row.value(), asOf);
        if (value != null && filter.test(value)) {
          values.add(value);
          valueBytes += value instanceof MessageLite message ? message.getSerializedSize() : 0;
          if (limit.isReachedBy(values.size(), valueBytes)) {
            return values;
          }
        }
      }
      if (!scanLimit.isReachedBy(rows)) {
        return values;
      }
      next = Keys.getSuccessor(rows.getLast().key());
    }
  }

  /**
   * Lists a page of the values whose id starts with {@code prefix}, in id order after {@code
   * afterId}.
   */
  List<V> listByPrefix(String prefix, String afterId, long asOf, int limit) {
    return listByPrefix(prefix, afterId, asOf, limit, _ -> true);
  }

  List<V> listByPrefix(String prefix, String afterId, long asOf, int limit, Predicate<V> filter) {
    byte[] terminated = Keys.encode(prefix);
    byte[] start = Arrays.copyOf(terminated, terminated.length - 1);
    byte[] after = Keys.getSuccessor(Keys.encode(afterId));
    byte[] from = Arrays.compareUnsigned(start, after) > 0 ? start : after;
    return listValues(from, Keys.getPrefixEnd(start), asOf, ScanLimit.ofPage(limit), filter);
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
