package com.cireda.ledger.service.view;

import com.cireda.ledger.engine.event.FlatDecision;
import com.cireda.ledger.engine.event.FlatRecommendation;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.RecommendationVersion;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A standing recommendation at one system time.
 *
 * @param content null only where the caller of a sync did not request it
 */
public record RecommendationView(
    VersionId id,
    @Nullable RecommendationVersion content,
    FlatRecommendation state,
    Disposition disposition,
    Staleness staleness) {
  public RecommendationVersion version() {
    return Objects.requireNonNull(content);
  }

  public enum Disposition {
    OPEN,
    ACCEPTED,
    DISMISSED,
    DEFERRED;

    /** A deferral ends by time alone, with no write. */
    public static Disposition of(@Nullable FlatDecision decision, long systemTime) {
      if (decision == null) {
        return OPEN;
      }
      return switch (decision.kind()) {
        case Action.Kind.ACCEPT_VALUE -> ACCEPTED;
        case Action.Kind.DISMISS_VALUE -> DISMISSED;
        case Action.Kind.DEFER_VALUE -> systemTime < decision.deferUntil() ? DEFERRED : OPEN;
        default -> OPEN;
      };
    }
  }
}
