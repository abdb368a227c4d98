package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.freshness.Environment;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.timeline.RecordKey;
import com.cireda.ledger.core.timeline.Timeline;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * Finds actions whose supporting records have left the rules' value sets. Their retraction still
 * raises a review.
 */
final class UnreadEvidence {
  private UnreadEvidence() {}

  /** Returns whether the member may have such an action, of its own or inherited. */
  static boolean isCited(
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
              version -> inspector.test(version.getSupportingList()));
    }
    var _ =
        actions.addInherited(
            reader, memberId, Long.MAX_VALUE, action -> inspector.test(action.getSupportingList()));
    return isFound.get();
  }

  static boolean containsUnread(List<Fact> supporting, Timeline timeline, Environment environment) {
    return supporting.stream()
        .map(fact -> timeline.getRecords().get(RecordKey.of(fact)))
        .anyMatch(history ->
            history != null
                && !history.listEffective().stream().allMatch(environment.rules()::isRelevant));
  }
}
