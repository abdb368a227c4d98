package com.cireda.ledger.service.outbound;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Verdict;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.FeedEvent;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An applied acceptance, which has a FHIR Task. From engine version 5, the next decision on its
 * recommendation cancels that Task.
 *
 * @param version without its evidence
 * @param laterDecision the kind of the decision that has cancelled the Task, or null
 */
public record Acceptance(
    ActionView action, RecommendationVersion version, Action.@Nullable Kind laterDecision) {
  /** Returns {@code action} if an event of {@code type} about it creates or changes its Task. */
  static @Nullable Acceptance findOwn(Snapshot atEvent, FeedEvent.Type type, ActionView action) {
    boolean isUndermined = type == FeedEvent.Type.ACTION_UNDERMINED;
    if (action.action().getKind() != Action.Kind.ACCEPT
        || !(isUndermined || type == FeedEvent.Type.ACTION_APPLIED)) {
      return null;
    }
    ActionView last =
        isUndermined && cancelsTasks(atEvent)
            ? findLastDecision(atEvent, action.getCitedVersionId())
            : null;
    boolean isReplaced =
        last != null
            && (last.systemTime() != action.systemTime()
                || last.action().getSequence() != action.action().getSequence());
    return new Acceptance(
        action,
        readVersion(atEvent, action),
        last != null && isReplaced ? last.action().getKind() : null);
  }

  /**
   * Returns the acceptance whose Task an event of {@code type} about {@code action} cancels. One
   * from before a withdrawal or an identity change concerned other advice.
   */
  static @Nullable Acceptance findReplaced(
      Snapshot atEvent, FeedEvent.Type type, ActionView action) {
    if (type != FeedEvent.Type.ACTION_APPLIED
        || action.action().hasObservation()
        || !cancelsTasks(atEvent)) {
      return null;
    }
    VersionId cited = action.getCitedVersionId();
    ActionView earlier =
        findDecisionInSync(atEvent, cited, action.systemTime(), action.action().getSequence());
    if (earlier == null) {
      earlier = findLastDecision(atEvent.rewindTo(action.systemTime() - 1), cited);
    }
    if (earlier == null || earlier.action().getKind() != Action.Kind.ACCEPT) {
      return null;
    }
    RecommendationVersion accepted = readVersion(atEvent, earlier);
    boolean isSameAdvice =
        accepted.getVersion() >= cited.version()
            || (accepted.getIdentityVersion() == readVersion(atEvent, action).getIdentityVersion()
                && !hasWithdrawal(atEvent, VersionId.of(accepted), cited));
    return isSameAdvice ? new Acceptance(earlier, accepted, action.action().getKind()) : null;
  }

  private static boolean cancelsTasks(Snapshot atEvent) {
    return atEvent.getEnvironment().isEnabled(EngineFeature.CANCELLED_TASKS);
  }

  private static RecommendationVersion readVersion(Snapshot snapshot, ActionView action) {
    return Recommendations.removeEvidence(
        snapshot.streamVersions(List.of(action.getCitedVersionId())).next());
  }

  /** Whether a version from {@code first} on, and before {@code end}, was withdrawn. */
  private static boolean hasWithdrawal(Snapshot snapshot, VersionId first, VersionId end) {
    int partition = snapshot.catalog().getPartition(first.memberId());
    return !snapshot
        .readRows(
            new Read.Scan(
                partition, Table.WITHDRAWALS, first.encodeKey(), end.encodeKey(), 1, false))
        .isEmpty();
  }

  /** Returns the last applied decision on any version of the recommendation of {@code cited}. */
  private static @Nullable ActionView findLastDecision(Snapshot snapshot, VersionId cited) {
    MemberState member = snapshot.readState(cited.memberId());
    int index = Recommendations.findIndex(member, cited.ruleId());
    if (index < 0) {
      return null;
    }
    RecommendationState state = member.getRecommendations(index);
    long systemTime =
        (state.hasDecision() ? state.getDecision() : state.getPreviousDecision()).getSystemTime();
    return systemTime == 0 ? null : findDecisionInSync(snapshot, cited, systemTime, Long.MAX_VALUE);
  }

  /**
   * Searches the sync at {@code systemTime}, before {@code endSequence}, for a decision on the rule
   * of {@code cited}.
   */
  private static @Nullable ActionView findDecisionInSync(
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
