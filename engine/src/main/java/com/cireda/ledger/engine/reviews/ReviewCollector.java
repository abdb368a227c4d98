package com.cireda.ledger.engine.reviews;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.LostIntervals;
import com.cireda.ledger.engine.chart.Triggers;
import com.cireda.ledger.engine.event.ActionBatches;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.engine.writes.ListIndex;
import com.cireda.ledger.model.AppliedAction;
import com.cireda.ledger.model.DecidedAction;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.ReviewItems;
import com.cireda.ledger.model.Verdict;
import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Collects the review items that one slice raises. */
public final class ReviewCollector {
  private final KeyValueReader reader;
  private final Environment environment;
  private final Map<String, List<ReviewItem>> itemsByMember = new LinkedHashMap<>();
  private final Map<String, byte[]> flatConflictsByMember = new LinkedHashMap<>();
  private final Map<String, List<Identifier>> importedByMember = new HashMap<>();
  private final Map<String, RepeatedCorrections> correctionsByMember = new LinkedHashMap<>();

  public ReviewCollector(KeyValueReader reader, Environment environment) {
    this.reader = reader;
    this.environment = environment;
  }

  public void addConflicts(String memberId, MemberEvent event) {
    addItems(memberId, ReviewRows.listConflicts(memberId, event));
  }

  /** {@code row} is a result of {@link ReviewRows#encodeConflicts}. */
  public void addFlatConflicts(String memberId, byte[] row) {
    flatConflictsByMember.put(memberId, row);
  }

  /** Raises the actions on packages that a restore lost: the clinician did act on a patient. */
  public void addLostPackageActions(
      String memberId, MemberEvent event, LostIntervals lostIntervals) {
    long systemTime = event.getSystemTime();
    for (DecidedAction action : ActionBatches.unpackActions(memberId, event)) {
      long issuedAt = PackageIds.parseSystemTime(action.getAction().getPackageId());
      if (isUnknownPackage(action.getVerdict())
          && lostIntervals.findInterval(issuedAt, systemTime) != null) {
        addReview(memberId, ReviewItem.Cause.RESTORE, event.getDeviceId(), systemTime, action, 0);
      }
    }
  }

  public static boolean isUnknownPackage(Verdict verdict) {
    return verdict.getReason() == Verdict.Reason.UNKNOWN_PACKAGE;
  }

  private void addReview(
      String memberId,
      ReviewItem.Cause cause,
      String deviceId,
      long actionTime,
      DecidedAction action,
      long omittedCount) {
    itemsByMember
        .computeIfAbsent(memberId, _ -> new ArrayList<>())
        .add(
            ReviewItem.newBuilder()
                .setCause(cause)
                .setDeviceId(deviceId)
                .setActionTime(actionTime)
                .setAction(action)
                .setOmittedCount(omittedCount)
                .build());
  }

  /**
   * Excludes the facts that {@code update} imports from {@link #addAfterRetractions}: their
   * previous holder has raised the retractions that happened there.
   */
  public void excludeImports(MemberUpdate update) {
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
  public void addAfterSplit(MemberStore.Head before, List<Identifier> separated) {
    int endedVersion = before.member().getIdentityVersion();
    addApplied(
        before,
        ReviewItem.Cause.SPLIT,
        findApplied(
            before,
            ActionFilter.of(
                version -> Recommendations.isAffected(version, endedVersion, separated))));
  }

  /**
   * Raises the applied actions whose supporting evidence was retracted since the evaluation of
   * {@code before}, or corrected so that its value differs, no rule reads it or the recommendation
   * no longer stands.
   */
  public void addAfterRetractions(MemberStore.Head before, MemberState after, Timeline timeline) {
    long evaluatedAt = before.state().getEvaluation().getSystemTime();
    boolean mayLackEvidence =
        environment.isEnabled(EngineFeature.TRUNCATED_CHARTS)
            && Triggers.needsAllRecords(before.state().getEvaluation(), environment)
            && before.member().getIdentifiersList().stream()
                .anyMatch(
                    id -> ChartLimits.isTruncated(timeline, id.getSourceId(), id.getPatientId()));
    if (!mayLackEvidence && !timeline.mayHaveReplacedSince(evaluatedAt)) {
      return;
    }
    boolean readsAllRecords = Triggers.needsAllRecords(before.state().getEvaluation(), environment);
    var imported =
        new HashSet<>(importedByMember.getOrDefault(before.member().getMemberId(), List.of()));
    var isEquivalentByReplacedRecord = new HashMap<RecordKey, Boolean>();
    timeline
        .getRecords()
        .forEach((key, history) -> {
          if (history.isReplacedSince(evaluatedAt)
              && (readsAllRecords
                  || history.getRevisions().stream().anyMatch(environment.rules()::isRelevant))
              && !Timeline.isFrom(history.getRevisions().getFirst(), imported)) {
            isEquivalentByReplacedRecord.put(key, isEquivalent(history, evaluatedAt));
          }
        });
    if (!mayLackEvidence && isEquivalentByReplacedRecord.isEmpty()) {
      return;
    }
    Function<Fact, @Nullable Boolean> compareReplacement =
        cited -> {
          RecordHistory restored =
              mayLackEvidence
                  ? UnreadEvidence.restoreHistory(
                      cited, timeline, evaluatedAt, environment.engineVersion())
                  : null;
          return (restored != null && restored.isReplacedSince(evaluatedAt))
              ? Boolean.valueOf(isEquivalent(restored, evaluatedAt))
              : isEquivalentByReplacedRecord.get(RecordKey.of(cited));
        };
    List<String> withdrawnRuleIds =
        before.state().getRecommendationsList().stream()
            .filter(state -> !state.hasWithdrawal())
            .map(RecommendationState::getRuleId)
            .filter(ruleId -> Recommendations.findStanding(after, ruleId) == null)
            .toList();
    Set<Fact> retained =
        withdrawnRuleIds.isEmpty() || !environment.isEnabled(EngineFeature.REPEATED_CORRECTIONS)
            ? Set.of()
            : collectRetainedVariants(timeline, isEquivalentByReplacedRecord, evaluatedAt);
    RepeatedCorrections corrections = getCorrections(before.member().getMemberId());
    // A series requires that the cited record's key alone selects the actions.
    long startTime =
        mayLackEvidence
                || !retained.isEmpty()
                || !environment.isEnabled(EngineFeature.REPEATED_CORRECTIONS)
            ? 0
            : corrections.addCorrections(isEquivalentByReplacedRecord, withdrawnRuleIds);
    BiPredicate<String, List<Fact>> isUndermined =
        (ruleId, supporting) -> {
          boolean withdrawnNow = withdrawnRuleIds.contains(ruleId);
          return supporting.stream()
              .filter(cited -> !retained.contains(cited))
              .map(compareReplacement)
              .anyMatch(isEquivalent -> isEquivalent != null && (withdrawnNow || !isEquivalent));
        };
    AppliedActions own =
        findApplied(
            before,
            new ActionFilter(
                version -> isUndermined.test(version.getRuleId(), version.getSupportingList()),
                mayLackEvidence ? null : isEquivalentByReplacedRecord.keySet(),
                startTime));
    Supplier<Map<RecordKey, Fact>> streamedRevisions =
        Suppliers.memoize(() ->
            UnreadEvidence.readStreamedRevisions(
                reader, before.member().getMemberId(), timeline, evaluatedAt));
    // Only a record that seems replaced is worth a further pass over the chart.
    Function<Fact, Fact> completeCitation =
        cited ->
            mayLackEvidence && compareReplacement.apply(cited) != null
                ? streamedRevisions.get().getOrDefault(RecordKey.of(cited), cited)
                : cited;
    AppliedActions inherited =
        new AppliedActions(environment.engineVersion())
            .addInherited(
                reader,
                before.member().getMemberId(),
                Long.MAX_VALUE,
                action ->
                    isUndermined.test(
                        action.getRuleId(),
                        action.getSupportingList().stream().map(completeCitation).toList()));
    for (AppliedActions actions : List.of(own, inherited)) {
      actions.toList().forEach(corrections::addAction);
      addApplied(before, ReviewItem.Cause.RETRACTION, actions);
    }
  }

  /** Returns the earlier facts that stay effective beside an equivalent change of their record. */
  private static Set<Fact> collectRetainedVariants(
      Timeline timeline, Map<RecordKey, Boolean> isEquivalentByRecord, long evaluatedAt) {
    return Maps.filterValues(isEquivalentByRecord, Boolean::booleanValue).keySet().stream()
        .flatMap(
            key -> Objects.requireNonNull(timeline.getRecords().get(key)).listEffective().stream())
        .filter(fact -> fact.getSystemTime() <= evaluatedAt)
        .collect(Collectors.toSet());
  }

  private RepeatedCorrections getCorrections(String memberId) {
    return correctionsByMember.computeIfAbsent(memberId, id -> new RepeatedCorrections(reader, id));
  }

  /** Adds items that a gateway raised. */
  public void addItems(ReviewItems raised) {
    addItems(raised.getMemberId(), raised.getItemsList());
  }

  private void addItems(String memberId, List<ReviewItem> items) {
    itemsByMember.computeIfAbsent(memberId, _ -> new ArrayList<>()).addAll(items);
  }

  public boolean hasUndermined(String memberId) {
    RepeatedCorrections corrections = correctionsByMember.get(memberId);
    return (corrections != null && !corrections.listRepeatedSeriesIds().isEmpty())
        || itemsByMember.getOrDefault(memberId, List.of()).stream()
            .anyMatch(item ->
                ActionReviews.isUndermined(item)
                    || item.getAction().getVerdict().getReason() == Verdict.Reason.APPLIED);
  }

  public boolean isEmpty() {
    return itemsByMember.isEmpty()
        && flatConflictsByMember.isEmpty()
        && Iterables.all(correctionsByMember.values(), RepeatedCorrections::isEmpty);
  }

  public void writeReviews(long systemTime, Catalog catalog, KeyValueWriter writer) {
    if (isEmpty()) {
      return;
    }
    correctionsByMember.forEach((memberId, corrections) -> {
      corrections.writeRows(systemTime, writer);
      if (!corrections.listRepeatedSeriesIds().isEmpty()) {
        addItems(memberId, corrections.selectNewestItems());
      }
    });
    flatConflictsByMember.forEach((memberId, row) -> {
      if (itemsByMember.containsKey(memberId)) {
        addItems(ReviewRows.parseRow(row));
      } else {
        writeRow(memberId, systemTime, row, writer);
      }
    });
    itemsByMember.forEach((memberId, items) -> {
      var row = ReviewItems.newBuilder().setMemberId(memberId).setSystemTime(systemTime);
      if (environment.isEnabled(EngineFeature.INDEXED_ACTION_REVIEWS)) {
        RepeatedCorrections corrections = getCorrections(memberId);
        ActionReviews.addItems(row, removeDuplicates(items), corrections, catalog, reader, writer);
        row.addAllSeriesIds(corrections.listRepeatedSeriesIds());
      } else {
        row.addAllItems(removeDuplicates(items));
      }
      writeRow(memberId, systemTime, row.build().toByteArray(), writer);
    });
  }

  private void writeRow(String memberId, long systemTime, byte[] row, KeyValueWriter writer) {
    writer.put(Table.REVIEWS, Keys.append(Keys.encode(systemTime), memberId), row);
    ListIndex.putKey(
        ListIndex.REVIEWS_BY_MEMBER.encodeKey(memberId, systemTime), environment, writer);
  }

  /** A conflict is raised once, and hashing its message costs more than deciding it. */
  private static Collection<ReviewItem> removeDuplicates(List<ReviewItem> items) {
    return Iterables.all(items, item -> item.getCause() == ReviewItem.Cause.CONFLICT)
        ? items
        : new LinkedHashSet<>(items);
  }

  private boolean isEquivalent(RecordHistory replaced, long evaluatedAt) {
    return isEvidence(replaced)
        && (!environment.isEnabled(EngineFeature.EQUIVALENT_CORRECTIONS)
            || !replaced.hasValueChangedSince(evaluatedAt));
  }

  private boolean isEvidence(RecordHistory history) {
    return history.getRevisions().stream()
        .anyMatch(fact -> history.isEffective(fact) && environment.rules().isRelevant(fact));
  }

  private void addApplied(MemberStore.Head head, ReviewItem.Cause cause, AppliedActions actions) {
    String memberId = head.member().getMemberId();
    for (AppliedAction action : actions.toList()) {
      addReview(
          memberId,
          cause,
          action.getDeviceId(),
          action.getActionTime(),
          action.getAction(),
          action.getOmittedCount());
    }
    if (actions.isIncomplete()) {
      addIncompleteScan(memberId);
    }
  }

  /** Raises one item for all of the member's actions that this entry has not examined. */
  public void addIncompleteScan(String memberId) {
    addItems(
        ReviewItems.newBuilder()
            .setMemberId(memberId)
            .addItems(ReviewItem.newBuilder().setCause(ReviewItem.Cause.INCOMPLETE_SCAN))
            .build());
  }

  private AppliedActions findApplied(MemberStore.Head head, ActionFilter filter) {
    var actions = new AppliedActions(environment.engineVersion());
    return Recommendations.hasDecision(head.state())
        ? actions.addOwn(reader, head.member().getMemberId(), Long.MAX_VALUE, filter)
        : actions;
  }
}
