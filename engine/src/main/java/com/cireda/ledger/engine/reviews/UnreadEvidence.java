package com.cireda.ledger.engine.reviews;

import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.timeline.ChartHandle;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds actions whose supporting records have left the rules' value sets, or are past the limits of
 * a chart that release 0.1.0 stored. Their retraction still raises a review.
 */
public final class UnreadEvidence {
  private UnreadEvidence() {}

  /** Returns whether the member may have such an action, of its own or inherited. */
  public static boolean isCited(
      KeyValueReader reader, MemberStore.Head head, Timeline timeline, Environment environment) {
    var isFound = new AtomicBoolean();
    // Selects nothing, so that the scans keep no action.
    Predicate<List<Fact>> inspector =
        supporting -> {
          isFound.compareAndSet(false, containsUnread(supporting, timeline, environment));
          return false;
        };
    String memberId = head.member().getMemberId();
    var actions = new AppliedActions(environment.engineVersion());
    if (Recommendations.hasDecision(head.state())) {
      var _ =
          actions.addOwn(
              reader,
              memberId,
              Long.MAX_VALUE,
              ActionFilter.of(version -> inspector.test(version.getSupportingList())));
    }
    var _ =
        actions.addInherited(
            reader, memberId, Long.MAX_VALUE, action -> inspector.test(action.getSupportingList()));
    return isFound.get();
  }

  public static boolean containsUnread(
      List<Fact> supporting, Timeline timeline, Environment environment) {
    return supporting.stream()
            .anyMatch(
                fact -> isTruncated(fact, timeline) && StandingEvidence.isUnloaded(fact, timeline))
        || supporting.stream()
            .map(fact -> timeline.getRecords().get(RecordKey.of(fact)))
            .anyMatch(history ->
                history != null
                    && !history.listEffective().stream().allMatch(environment.rules()::isRelevant));
  }

  /**
   * Returns the history of {@code cited}, if {@code timeline} lacked it at {@code systemTime}
   * because of the chart limits.
   */
  static @Nullable RecordHistory restoreHistory(
      Fact cited, Timeline timeline, long systemTime, int engineVersion) {
    if (!isTruncated(cited, timeline)) {
      return null;
    }
    List<Fact> revisions = StandingEvidence.listLaterRevisions(cited, timeline);
    if (revisions.stream().anyMatch(fact -> fact.getSystemTime() <= systemTime)) {
      return null;
    }
    var block = ChartBlock.newBuilder().addFacts(cited).addAllFacts(revisions).build();
    return Timeline.ofBlocks(List.of(block), _ -> true, engineVersion)
        .getRecords()
        .get(RecordKey.of(cited));
  }

  /**
   * Reads the highest streamed revision of each record that has a row after {@code systemTime} in
   * {@code timeline}. It stands for the citation of an inherited action, which has only ids.
   */
  static Map<RecordKey, Fact> readStreamedRevisions(
      KeyValueReader reader, String memberId, Timeline timeline, long systemTime) {
    var highestRevisions = new HashMap<RecordKey, Fact>();
    Iterable<byte[]> streamed = ChartHandle.open(reader, memberId).loadChart().streamedSegments();
    for (ChartBlock block : new StoredChart(streamed, List.of()).parseBlocks(systemTime)) {
      for (Fact fact : block.getFactsList()) {
        RecordHistory history = timeline.getRecords().get(RecordKey.of(fact));
        if (history != null && history.getRevisions().getLast().getSystemTime() > systemTime) {
          highestRevisions.merge(
              RecordKey.of(fact),
              fact,
              BinaryOperator.maxBy(Comparator.comparingLong(Fact::getRevision)));
        }
      }
    }
    return highestRevisions;
  }

  private static boolean isTruncated(Fact fact, Timeline timeline) {
    return ChartLimits.isTruncated(timeline, fact.getSourceId(), fact.getPatientId());
  }
}
