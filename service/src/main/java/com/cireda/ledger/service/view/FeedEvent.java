package com.cireda.ledger.service.view;

import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.model.Decision;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Withdrawal;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One event of the feed. Its id and content never change. */
public record FeedEvent(
    String eventId, long systemTime, Type type, String memberId, Content content) {
  /** A type's name in the API is in lower case, with a dot. */
  public enum Type {
    IDENTITY_CHANGED,
    RECOMMENDATION_ISSUED,
    RECOMMENDATION_WITHDRAWN,
    ACTION_APPLIED,
    ACTION_CONFLICT,
    ACTION_REJECTED,
    ACTION_UNDERMINED,
    REVIEW_RESOLVED;

    private final String apiName = name().toLowerCase(Locale.ROOT).replace('_', '.');

    public String formatName() {
      return apiName;
    }
  }

  /** What happened. */
  public sealed interface Content {}

  /** A merge or split. */
  public record Changed(IdentityChange change) implements Content {}

  /** {@code decision} is one that survived a finding, or that precedes the feed. */
  public record Issued(RecommendationVersion version, @Nullable Decision decision)
      implements Content {}

  /** The end of a recommendation. */
  public record Withdrawn(VersionId id, Withdrawal withdrawal) implements Content {}

  /** {@code version} is the one that has an applied decision, and otherwise the cited one. */
  public record Decided(ActionView action, VersionId version) implements Content {}

  /** An action whose review was opened, updated or resolved. */
  public record Reviewed(ReviewView review) implements Content {}

  /** Lists the members whose data the event shows. */
  public List<String> listMemberIds() {
    return content instanceof Changed(IdentityChange change)
        ? List.of(change.getFromMemberId(), change.getIntoMemberId())
        : List.of(memberId);
  }

  public @Nullable ActionView findAction() {
    return switch (content) {
      case Decided decided -> decided.action();
      case Reviewed(ReviewView review) -> review.action();
      default -> null;
    };
  }
}
