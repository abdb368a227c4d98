package com.cireda.ledger.core.view;

import com.cireda.ledger.core.model.Decision;
import com.cireda.ledger.core.model.RecommendationState;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.partition.VersionId;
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
    RecommendationState state,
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
    public static Disposition of(Decision decision, long systemTime) {
      return switch (decision.getKind()) {
        case ACCEPT -> ACCEPTED;
        case DISMISS -> DISMISSED;
        case DEFER -> systemTime < decision.getDeferUntil() ? DEFERRED : OPEN;
        case KIND_UNSPECIFIED, UNRECOGNIZED -> OPEN;
      };
    }
  }
}
