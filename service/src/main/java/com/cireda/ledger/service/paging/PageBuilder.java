package com.cireda.ledger.service.paging;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.Page;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Fills a page from consecutive rows. A row may hold several items, so a cursor is a key in hex and
 * a count of that row's items to skip.
 */
final class PageBuilder<T> {
  private static final Pattern CURSOR = Pattern.compile("((?:[0-9a-f]{2})+)\\.([0-9]{1,9})");

  private final long asOf;
  private final ScanLimit limit;
  private final List<T> items = new ArrayList<>();
  private byte[] startKey = Keys.FIRST;
  private int skipCount;
  private long itemBytes;
  private @Nullable String nextCursor;

  PageBuilder(Snapshot snapshot, PageRequest request) {
    asOf = snapshot.asOf();
    limit = ScanLimit.ofPage(request.limit());
    if (!request.cursor().isEmpty()) {
      Matcher cursor = CURSOR.matcher(request.cursor());
      if (!cursor.matches()) {
        throw PageRequest.createCursorError();
      }
      startKey = HexFormat.of().parseHex(cursor.group(1));
      skipCount = Integer.parseInt(cursor.group(2));
    }
  }

  /** Returns the key of the request's cursor. */
  byte[] getStartKey() {
    return startKey;
  }

  /** Returns whether an item was left for the next page. */
  boolean isFull() {
    return nextCursor != null;
  }

  void addRows(List<Row> rows, List<List<T>> itemsByRow) {
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      Row row = rows.get(rowIndex);
      List<T> rowItems = itemsByRow.get(rowIndex);
      for (int index = Arrays.equals(row.key(), startKey) ? skipCount : 0;
          index < rowItems.size();
          index++) {
        if (limit.isReachedBy(items.size(), itemBytes)) {
          endPage(row.key(), index);
          return;
        }
        items.add(rowItems.get(index));
        itemBytes += row.value().length / rowItems.size();
      }
    }
  }

  void endPage(byte[] nextKey, int nextSkipCount) {
    nextCursor = HexFormat.of().formatHex(nextKey) + '.' + nextSkipCount;
  }

  Page<T> build() {
    return new Page<>(asOf, items, nextCursor);
  }
}
