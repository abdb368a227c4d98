package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.AppliedAction;
import com.cireda.ledger.core.model.DecidedAction;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.MemberEventOrBuilder;
import com.cireda.ledger.core.model.MemberState;
import com.cireda.ledger.core.model.MemberUpdate;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.model.ReviewItem;
import com.cireda.ledger.core.model.ReviewItems;
import com.cireda.ledger.core.rules.RuleBundle;
import com.cireda.ledger.core.storage.KeyValueWriter;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.timeline.RecordHistory;
import com.cireda.ledger.core.timeline.RecordKey;
import com.cireda.ledger.core.timeline.Timeline;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Collects the review items that one slice raises. */
final class ReviewCollector {
  private final MemberStore store;
  private final RuleBundle rules;
  private final Map<String, Set<ReviewItem>> itemsByMember = new LinkedHashMap<>();
  private final Map<String, List<Identifier>> importedByMember = new HashMap<>();

  ReviewCollector(MemberStore store, RuleBundle rules) {
    this.store = store;
    this.rules = rules;
  }

  void addConflicts(String memberId, MemberEventOrBuilder event) {
    if (event.getVerdictsList().stream().anyMatch(Revalidation::isConflict)) {
      for (DecidedAction action : ActionBatches.unpackActions(event)) {
        if (Revalidation.isConflict(action.getVerdict())) {
          addReview(
              memberId,
              ReviewItem.Cause.CONFLICT,
              event.getDeviceId(),
              event.getSystemTime(),
              action);
        }
      }
    }
  }

  private void addReview(
      String memberId,
      ReviewItem.Cause cause,
      String deviceId,
      long actionTime,
      DecidedAction action) {
    itemsByMember
        .computeIfAbsent(memberId, _ -> new LinkedHashSet<>())
        .add(
            ReviewItem.newBuilder()
                .setCause(cause)
                .setDeviceId(deviceId)
                .setActionTime(actionTime)
                .setAction(action)
                .build());
  }

  /**
   * Excludes the facts that {@code update} imports from {@link #addAfterRetractions}: their
   * previous holder has raised the retractions that happened there.
   */
  void excludeImports(MemberUpdate update) {
    importedByMember.put(
        update.getMember().getMemberId(),
        update.getImportsList().stream()
            .flatMap(source -> source.getIdentifiersList().stream())
            .toList());
  }

  /**
   * Raises the applied actions that a split undermines. {@code before} precedes the split, which
   * puts {@code separated} on its other side.
   */
  void addAfterSplit(MemberStore.Head before, List<Identifier> separated) {
    int endedVersion = before.member().getIdentityVersion();
    listApplied(before, version -> Recommendations.isAffected(version, endedVersion, separated))
        .forEach(action -> addApplied(before, ReviewItem.Cause.SPLIT, action));
  }

  /**
   * Raises the applied actions whose supporting evidence was retracted since the evaluation of
   * {@code before}, or corrected so that no rule reads it or the recommendation no longer stands.
   */
  void addAfterRetractions(MemberStore.Head before, MemberState after, Timeline timeline) {
    long evaluatedAt = before.state().getEvaluation().getSystemTime();
    if (timeline.getRecords().values().stream().noneMatch(r -> r.isReplacedSince(evaluatedAt))) {
      return;
    }
    List<Identifier> imported =
        importedByMember.getOrDefault(before.member().getMemberId(), List.of());
    BiPredicate<String, List<Fact>> isUndermined =
        (ruleId, supporting) -> {
          boolean withdrawnNow =
              Recommendations.findStanding(before.state(), ruleId) != null
                  && Recommendations.findStanding(after, ruleId) == null;
          return supporting.stream()
              .filter(fact -> !Timeline.isFrom(fact, imported))
              .map(fact -> timeline.getRecords().get(RecordKey.of(fact)))
              .anyMatch(history ->
                  history != null
                      && history.isReplacedSince(evaluatedAt)
                      && (withdrawnNow || !isEvidence(history)));
        };
    listApplied(
            before, version -> isUndermined.test(version.getRuleId(), version.getSupportingList()))
        .forEach(action -> addApplied(before, ReviewItem.Cause.RETRACTION, action));
    store.listInheritedActions(before.member().getMemberId()).stream()
        .filter(action -> isUndermined.test(action.getRuleId(), action.getSupportingList()))
        .forEach(action -> addApplied(before, ReviewItem.Cause.RETRACTION, action));
  }

  boolean isEmpty() {
    return itemsByMember.isEmpty();
  }

  void writeReviews(long systemTime, KeyValueWriter writer) {
    itemsByMember.forEach((memberId, items) ->
        writer.put(
            Table.REVIEWS,
            Keys.append(Keys.encode(systemTime), memberId),
            ReviewItems.newBuilder()
                .setMemberId(memberId)
                .setSystemTime(systemTime)
                .addAllItems(items)
                .build()
                .toByteArray()));
  }

  private boolean isEvidence(RecordHistory history) {
    return history.getRevisions().stream()
        .anyMatch(fact -> history.isEffective(fact) && rules.isRelevant(fact));
  }

  private void addApplied(MemberStore.Head head, ReviewItem.Cause cause, AppliedAction action) {
    addReview(
        head.member().getMemberId(),
        cause,
        action.getDeviceId(),
        action.getActionTime(),
        action.getAction());
  }

  private List<AppliedAction> listApplied(
      MemberStore.Head head, Predicate<RecommendationVersion> filter) {
    if (head.state().getRecommendationsList().stream()
        .noneMatch(state -> state.hasDecision() || state.hasPreviousDecision())) {
      return List.of();
    }
    String memberId = head.member().getMemberId();
    List<RecommendationVersion> versions =
        store.listVersions(memberId).stream().filter(filter).toList();
    long earliest =
        versions.stream()
            .mapToLong(RecommendationVersion::getSystemTime)
            .min()
            .orElse(Long.MAX_VALUE);
    return versions.isEmpty()
        ? List.of()
        : AppliedActions.joinWithVersions(
            memberId, store.listEventsFrom(memberId, earliest), versions);
  }
}
