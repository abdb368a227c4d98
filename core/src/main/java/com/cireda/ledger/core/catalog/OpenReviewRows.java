package com.cireda.ledger.core.catalog;

import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.OpenReviewRow;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.KeyValueWriter;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.RowScanner;
import com.cireda.ledger.core.storage.Table;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The keys of the review rows with an open item. As of an earlier time, they are the current ones
 * and those that were closed since, so a read does not cost the reviews that were resolved before.
 */
public final class OpenReviewRows {
  private static final int BATCH_KEY_COUNT = 1024;

  private final KeyValueReader reader;

  OpenReviewRows(KeyValueReader reader) {
    this.reader = reader;
  }

  /**
   * Iterates over at least the rows of {@code [fromTime, toTime)} that were open at {@code asOf}.
   */
  public Iterator<byte[]> iterateKeys(long fromTime, long toTime, long asOf) {
    byte[] to = Keys.encode(toTime);
    return Stream.iterate(
            fromTime < toTime ? listKeys(Keys.encode(fromTime), to, asOf) : List.<byte[]>of(),
            keys -> !keys.isEmpty(),
            keys ->
                keys.size() < BATCH_KEY_COUNT
                    ? List.of()
                    : listKeys(Keys.getSuccessor(keys.getLast()), to, asOf))
        .flatMap(List::stream)
        .iterator();
  }

  private List<byte[]> listKeys(byte[] from, byte[] to, long asOf) {
    var keys = new TreeSet<byte[]>(Arrays::compareUnsigned);
    // In this order, a row that is closed concurrently is in at least one of the two scans.
    reader
        .scan(Table.OPEN_REVIEW_ROWS, from, to, BATCH_KEY_COUNT, false)
        .forEach(row -> keys.add(row.key()));
    for (Row row :
        RowScanner.scanRows(
            reader, Table.CLOSED_REVIEW_ROWS, Keys.encode(asOf + 1), Keys.LAST, false)) {
      if (Arrays.compareUnsigned(row.value(), from) >= 0
          && Arrays.compareUnsigned(row.value(), to) < 0
          && keys.add(row.value())
          && keys.size() > BATCH_KEY_COUNT) {
        keys.removeLast();
      }
    }
    return List.copyOf(keys);
  }

  void applyChange(CatalogChange change, long systemTime, KeyValueWriter writer) {
    for (OpenReviewRow row : change.getOpenReviewRowsList()) {
      writer.put(
          Table.OPEN_REVIEW_ROWS, row.getKey().toByteArray(), Keys.encode(row.getOpenCount()));
    }
    byte[] key = change.getResolvedReviewKey().toByteArray();
    byte[] stored = key.length == 0 ? null : reader.get(Table.OPEN_REVIEW_ROWS, key);
    if (stored != null && Keys.decodeNumber(stored) > 1) {
      writer.put(Table.OPEN_REVIEW_ROWS, key, Keys.encode(Keys.decodeNumber(stored) - 1));
    } else if (stored != null) {
      writer.put(Table.CLOSED_REVIEW_ROWS, Keys.encode(systemTime), key);
      writer.delete(Table.OPEN_REVIEW_ROWS, key);
    }
  }
}
