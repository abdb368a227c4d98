package com.cireda.ledger.service.paging;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Batches the reads of a list. The first batch is as long as the page, so that a short page costs
 * the same in a long list. Later ones save round trips where a filter passes few rows.
 */
record ReadAhead(int firstCount) {
  static final int MAX_COUNT = 64;

  /** One more row shows whether a next page exists. */
  static ReadAhead ofPage(PageRequest request) {
    return new ReadAhead(Math.min(request.limit(), MAX_COUNT - 1) + 1);
  }

  <T> Iterator<List<T>> partitionItems(Iterator<T> items) {
    return new AbstractIterator<>() {
      private int count = firstCount;

      @Override
      protected @Nullable List<T> computeNext() {
        List<T> batch = ImmutableList.copyOf(Iterators.limit(items, count));
        count = MAX_COUNT;
        return batch.isEmpty() ? endOfData() : batch;
      }
    };
  }
}
