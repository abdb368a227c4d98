package com.cireda.ledger.service.transaction;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.service.view.ReviewView;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Locates a review from its id. */
public final class ReviewIds {
  /** See {@link ReviewView#formatId} and {@link ReviewView#withUpdate}. */
  public static final Pattern PATTERN =
      Pattern.compile(
          "([0-9a-f]{1,15})\\.([0-9]{1,9})\\.((?:[\\w-]{4})*(?:[\\w-]{2,3})?)"
              + "(?:\\.([0-9a-f]{1,15}))?");

  private ReviewIds() {}

  /** Returns the system time of the latest cause that a valid {@code reviewId} names. */
  public static long parseCauseTime(String reviewId) {
    MatchResult id = PATTERN.matcher(reviewId).results().findFirst().orElseThrow();
    return Long.parseLong(Objects.requireNonNullElse(id.group(4), id.group(1)), 16);
  }

  /** Returns the member that a valid {@code reviewId} names. */
  public static String parseMemberId(String reviewId) {
    String encoded = PATTERN.matcher(reviewId).results().findFirst().orElseThrow().group(3);
    return new String(Base64.getUrlDecoder().decode(encoded), StandardCharsets.UTF_8);
  }

  public static Read.Get planRowRead(Snapshot snapshot, String memberId, long systemTime) {
    byte[] key = Keys.append(Keys.encode(systemTime), memberId);
    return new Read.Get(snapshot.catalog().getPartition(memberId), Table.REVIEWS, key);
  }
}
