package com.cireda.ledger.service.outbound;

import com.cireda.ledger.engine.catalog.LostIntervals.Interval;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.service.transaction.LedgerException;
import com.google.common.base.Splitter;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A position in the feed: the lowest unread key, and how many of that key's events are read.
 *
 * @param restores those before the position, oldest first, which identify its history. Empty in a
 *     cursor that stays inside the cluster, or that was returned before engine version 5.
 */
@SuppressWarnings("ArrayRecordComponent")
public record FeedCursor(byte[] key, int skipCount, List<Interval> restores) {
  private static final Pattern TEXT =
      Pattern.compile("((?:[0-9a-f]{2}){8,500})-([0-9]{1,9})((?:-[0-9a-f]{32})*+)");

  FeedCursor(byte[] key, int skipCount) {
    this(key, skipCount, List.of());
  }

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
        HexFormat.of().parseHex(parts.group(1)),
        Integer.parseInt(parts.group(2)),
        Splitter.on('-')
            .omitEmptyStrings()
            .splitToStream(parts.group(3))
            .map(digits ->
                new Interval(
                    HexFormat.fromHexDigitsToLong(digits, 0, 16),
                    HexFormat.fromHexDigitsToLong(digits, 16, 32)))
            .toList());
  }

  FeedCursor withRestores(List<Interval> earlierRestores) {
    return new FeedCursor(key, skipCount, earlierRestores);
  }

  /**
   * Returns the last time that this cursor's history shares with the one that has {@code
   * otherRestores}, unless that one has all of this cursor's restores.
   */
  OptionalLong findForkTime(List<Interval> otherRestores) {
    for (int index = 0; index < restores.size(); index++) {
      Interval own = restores.get(index);
      if (index == otherRestores.size()) {
        return OptionalLong.of(own.backupTime());
      }
      if (!own.equals(otherRestores.get(index))) {
        return OptionalLong.of(Math.min(own.backupTime(), otherRestores.get(index).backupTime()));
      }
    }
    return OptionalLong.empty();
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
    return HexFormat.of().formatHex(key)
        + '-'
        + skipCount
        + restores.stream()
            .map(lost -> "-%016x%016x".formatted(lost.backupTime(), lost.restoreTime()))
            .collect(Collectors.joining());
  }
}
