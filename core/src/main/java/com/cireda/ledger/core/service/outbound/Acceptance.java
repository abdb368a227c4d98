package com.cireda.ledger.core.service.outbound;

import com.cireda.ledger.core.model.Action;
import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.model.RecommendationState;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.model.Verdict;
import com.cireda.ledger.core.partition.FlatEvent;
import com.cireda.ledger.core.partition.Recommendations;
import com.cireda.ledger.core.partition.VersionId;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.view.ActionView;
import com.cireda.ledger.core.view.FeedEvent;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An applied acceptance, which has a FHIR Task, and its version without the evidence. */
public record Acceptance(ActionView action, RecommendationVersion version) {
  /**
   * Returns the acceptance whose Task an event of {@code type} about {@code action} creates or
   * changes.
   */
  static @Nullable Acceptance findAcceptance(
      Snapshot snapshot, FeedEvent.Type type, ActionView action) {
    boolean isApplied = type == FeedEvent.Type.ACTION_APPLIED;
    ActionView accepted =
        switch (action.action().getKind()) {
          case ACCEPT -> isApplied || type == FeedEvent.Type.ACTION_UNDERMINED ? action : null;
          case DISMISS, DEFER ->
              isApplied
                  ? findReplacedDecision(snapshot.rewindTo(action.systemTime()), action)
                  : null;
          default -> null;
        };
    return accepted == null || accepted.action().getKind() != Action.Kind.ACCEPT
        ? null
        : new Acceptance(
            accepted,
            Recommendations.removeEvidence(
                snapshot.streamVersions(List.of(accepted.getCitedVersionId())).next()));
  }

  /** Before engine version 5, a later decision left the Task unchanged. */
  private static @Nullable ActionView findReplacedDecision(Snapshot atSync, ActionView action) {
    if (atSync.getEnvironment().engineVersion() < 5) {
      return null;
    }
    VersionId cited = action.getCitedVersionId();
    ActionView inSameSync =
        findLastDecision(atSync, cited, action.systemTime(), action.action().getSequence());
    if (inSameSync != null) {
      return inSameSync;
    }
    RecommendationState before =
        Recommendations.findStanding(
            atSync.rewindTo(action.systemTime() - 1).readState(cited.memberId()), cited.ruleId());
    return before != null
            && before.getDecision().getKind() == Action.Kind.ACCEPT
            && before.getVersion() >= cited.version()
        ? findLastDecision(atSync, cited, before.getDecision().getSystemTime(), Long.MAX_VALUE)
        : null;
  }

  /**
   * Searches the sync at {@code systemTime}, before {@code endSequence}, for a decision on the rule
   * of {@code cited}.
   */
  private static @Nullable ActionView findLastDecision(
      Snapshot snapshot, VersionId cited, long systemTime, long endSequence) {
    MemberEvent event =
        Objects.requireNonNull(
            FlatEvent.parseFirst(
                snapshot.readRows(snapshot.planEventRead(cited.memberId(), systemTime))));
    return snapshot.listActions(cited.memberId(), event).reversed().stream()
        .filter(other ->
            other.action().getSequence() < endSequence
                && other.verdict().getReason() == Verdict.Reason.APPLIED
                && !other.action().hasObservation()
                && other.getCitedVersionId().ruleId().equals(cited.ruleId()))
        .findFirst()
        .orElse(null);
  }
}
