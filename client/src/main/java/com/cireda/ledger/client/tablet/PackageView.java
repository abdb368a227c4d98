package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.Chart;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Recommendation;
import com.cireda.ledger.client.api.SyncReply;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A verified package as of the device's time {@code now}, which ages it without a connection.
 *
 * @param isAgeUnknown whether the clock was set back, so that more time may have passed
 * @param isOutdated whether a sync has found the package changed or unscheduled, and ended before
 *     replacing it
 */
public record PackageView(
    MemberPackage payload, Instant now, boolean isAgeUnknown, boolean isOutdated) {
  private static final Duration UNKNOWN_LAG = Duration.ofMinutes(15);

  public PackageView(MemberPackage payload, Instant now) {
    this(payload, now, false);
  }

  public PackageView(MemberPackage payload, Instant now, boolean isAgeUnknown) {
    this(payload, now, isAgeUnknown, false);
  }

  public boolean isExpired() {
    return !now.isBefore(payload.expiresAt());
  }

  /** Whether the member as a whole must be flagged, even with no recommendation to show. */
  public boolean isStale() {
    return isStale(payload.stale(), payload.staleAt()) || isReassessmentDue();
  }

  /** Whether time alone may have changed a rule's outcome since the download. */
  public boolean isReassessmentDue() {
    Instant reassessAt = payload.reassessAt();
    return reassessAt != null && !now.isBefore(reassessAt);
  }

  public boolean isStale(Recommendation recommendation) {
    return isStale(recommendation.stale(), recommendation.staleAt());
  }

  /** Whether {@code section} may lack items by now. Its own flag is that of the download. */
  public boolean isStale(Chart.Section section) {
    return isStale(section.stale(), section.staleAt());
  }

  /**
   * Returns the package's disposition of {@code recommendation}, or open once its deferral has
   * ended.
   */
  public String getDisposition(Recommendation recommendation) {
    SyncReply.Decision decision = recommendation.decision();
    Instant deferUntil = decision == null ? null : decision.deferUntil();
    return (recommendation.disposition().equals("deferred")
            && deferUntil != null
            && !now.isBefore(deferUntil))
        ? "open"
        : recommendation.disposition();
  }

  /**
   * Whether sources besides those in {@code staleReasons} may be behind by now, so that no rule's
   * silence can be trusted. If one was behind at the download, {@code staleAt} is that source's and
   * says nothing of the others.
   */
  public boolean hasAged() {
    Instant staleAt = payload.staleAt();
    return isAgeUnknown
        || isOutdated
        || isExpired()
        || (staleAt != null
            && now.isAfter(
                staleAt.isAfter(payload.systemTime())
                    ? staleAt
                    : payload.systemTime().plus(UNKNOWN_LAG)));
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
    return flagged
        || isAgeUnknown
        || isOutdated
        || isExpired()
        || (staleAt != null && now.isAfter(staleAt));
  }
}
