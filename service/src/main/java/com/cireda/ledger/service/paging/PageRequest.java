package com.cireda.ledger.service.paging;

import com.cireda.ledger.service.transaction.LedgerException;
import java.util.OptionalLong;

/** Requests at most {@code limit} items, at least 1; {@code cursor} is empty for the first page. */
public record PageRequest(OptionalLong asOf, String cursor, int limit) {
  public static LedgerException createCursorError() {
    return new LedgerException(
        LedgerException.Code.INVALID_REQUEST, "cursor is not one that this list returned");
  }
}
