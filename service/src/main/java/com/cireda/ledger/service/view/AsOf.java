package com.cireda.ledger.service.view;

import org.jspecify.annotations.Nullable;

/**
 * An answer as of a system time. With the same {@code asOf}, a non-null {@code nextCursor} gives
 * the rest of its lists.
 */
public record AsOf<T>(long asOf, T value, @Nullable String nextCursor) {
  public AsOf(long asOf, T value) {
    this(asOf, value, null);
  }
}
