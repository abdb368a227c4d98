package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.OpenReviewRow;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the review rows with an open item. As of an earlier time, they are the current ones
 * and those that were closed since, so a read does not cost the reviews that were resolved before.
 */
public final class OpenReviewRows {
  private static final int MAX_BATCH_KEY_COUNT = 1024;

  private final KeyValueReader reader;

  OpenReviewRows(KeyValueReader reader) {
    this.reader = reader;
  }

  /**
   * Iterates over at least the rows of {@code [fromTime, toTime)} that were open at {@code asOf}.
   */
  public Iterator<byte[]> iterateKeys(long fromTime, long toTime, long asOf, int firstKeyCount) {
    byte[] to = Keys.encode(toTime);
    return Iterators.concat(
        new AbstractIterator<Iterator<byte[]>>() {
          private byte @Nullable [] from = fromTime < toTime ? Keys.encode(fromTime) : null;
          private int keyCount = firstKeyCount;

          @Override
          protected @Nullable Iterator<byte[]> computeNext() {
            if (from == null) {
              return endOfData();
            }
            List<byte[]> keys = listKeys(from, to, asOf, keyCount);
            from = keys.size() < keyCount ? null : Keys.getSuccessor(keys.getLast());
            keyCount = Math.min(4 * keyCount, MAX_BATCH_KEY_COUNT);
            return keys.iterator();
          }
        });
  }

  private List<byte[]> listKeys(byte[] from, byte[] to, long asOf, int keyCount) {
    var keys = new TreeSet<byte[]>(Arrays::compareUnsigned);
    // In this order, a row that is closed concurrently is in at least one of the two scans.
    reader
        .scan(Table.OPEN_REVIEW_ROWS, from, to, keyCount, false)
        .forEach(row -> keys.add(row.key()));
    for (Row row :
        RowScanner.scanRows(
            reader, Table.CLOSED_REVIEW_ROWS, Keys.encode(asOf + 1), Keys.LAST, false)) {
      if (Arrays.compareUnsigned(row.value(), from) >= 0
          && Arrays.compareUnsigned(row.value(), to) < 0
          && keys.add(row.value())
          && keys.size() > keyCount) {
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
