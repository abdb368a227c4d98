package com.cireda.ledger.service.view;

import com.cireda.ledger.engine.storage.ScanLimit;
import com.google.protobuf.MessageLite;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Part of a list. With the same {@code asOf}, a non-null {@code nextCursor} gives the rest. */
public record Page<T>(long asOf, List<T> items, @Nullable String nextCursor) {
  /**
   * Returns a page of {@code items}, which were listed in id order up to {@link ScanLimit#ofPage}.
   */
  public static <T extends MessageLite> Page<T> ofIds(
      long asOf, List<T> items, int limit, Function<T, String> getId) {
    long byteCount = items.stream().mapToLong(MessageLite::getSerializedSize).sum();
    boolean isFull = ScanLimit.ofPage(limit).isReachedBy(items.size(), byteCount);
    return new Page<>(asOf, items, isFull ? getId.apply(items.getLast()) : null);
  }
}
