package com.cireda.ledger.core.service.outbound;

import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.storage.Keys;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A position in the feed: the lowest unread key, and how many of that key's events are read. */
@SuppressWarnings("ArrayRecordComponent")
public record FeedCursor(byte[] key, int skipCount) {
  private static final Pattern TEXT = Pattern.compile("((?:[0-9a-f]{2}){8,500})-([0-9]{1,9})");

  /** Returns the position before the events of {@code systemTime}. */
  public static FeedCursor ofTime(long systemTime) {
    return new FeedCursor(Keys.encode(systemTime), 0);
  }

  public static FeedCursor parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw createError();
    }
    return new FeedCursor(
        HexFormat.of().parseHex(parts.group(1)), Integer.parseInt(parts.group(2)));
  }

  static LedgerException createError() {
    return new LedgerException(
        LedgerException.Code.INVALID_REQUEST,
        "after is not a cursor that this cluster's feed returned");
  }

  long getSystemTime() {
    return Keys.decodeNumber(key);
  }

  public String format() {
    return HexFormat.of().formatHex(key) + '-' + skipCount;
  }
}
