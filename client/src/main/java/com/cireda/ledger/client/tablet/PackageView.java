package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Recommendation;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A verified package as of the device's time {@code now}, which ages it without a connection. */
public record PackageView(MemberPackage payload, Instant now) {
  public boolean isExpired() {
    return !now.isBefore(payload.expiresAt());
  }

  /** Whether the member as a whole must be flagged, even with no recommendation to show. */
  public boolean isStale() {
    return isStale(payload.stale(), payload.staleAt());
  }

  public boolean isStale(Recommendation recommendation) {
    return isStale(recommendation.stale(), recommendation.staleAt());
  }

  /** Whether anything has become stale or expired after {@code earlier}. */
  boolean hasAgedSince(Instant earlier) {
    var before = new PackageView(payload, earlier);
    return before.isExpired() != isExpired()
        || before.isStale() != isStale()
        || payload.recommendations().stream()
            .anyMatch(item -> before.isStale(item) != isStale(item));
  }

  private boolean isStale(boolean flagged, @Nullable Instant staleAt) {
    return flagged || isExpired() || (staleAt != null && now.isAfter(staleAt));
  }
}
