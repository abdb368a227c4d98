package com.cireda.ledger.service.rules;

import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.rules.Rule;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.Page;
import com.cireda.ledger.service.view.RuleChange;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Compares members' standing recommendations and {@code cannotAssess} with those that an activation
 * would leave.
 */
final class RulePreview {
  private static final int BATCH_MEMBER_COUNT = 500;

  /** A larger chart is read alone. */
  private static final int BATCH_CHART_HEAP_BYTES = 256 << 10;

  /** Bounds one request; the page's cursor continues with the next member. */
  private static final int MAX_BATCH_COUNT = 20;

  private final Snapshot snapshot;
  private final Set<String> unchangedRuleIds;

  private final Environment candidateEnvironment;

  RulePreview(Snapshot snapshot, RuleBundle candidate) {
    this.snapshot = snapshot;
    Environment active = snapshot.getEnvironment();
    unchangedRuleIds =
        candidate.getRules().stream()
            .filter(active.rules().getRules()::contains)
            .map(Rule::id)
            .collect(Collectors.toSet());
    candidateEnvironment =
        new Environment(active.sources(), candidate, snapshot.asOf(), active.engineVersion());
  }

  /** A page ends with a whole member. */
  Page<RuleChange> readPage(PageRequest page) {
    var changes = new ArrayList<RuleChange>();
    String cursor = page.cursor();
    for (int batch = 0; batch < MAX_BATCH_COUNT; batch++) {
      // Concurrent previews take turns by the batch.
      snapshot.cluster().releaseMemory();
      List<Member> members =
          snapshot
              .catalog()
              .getDirectory()
              .listMembers("", cursor, snapshot.asOf(), BATCH_MEMBER_COUNT);
      if (members.isEmpty()) {
        return new Page<>(snapshot.asOf(), changes, null);
      }
      List<String> memberIds = members.stream().map(Member::getMemberId).toList();
      Iterator<List<Row>> states =
          snapshot.streamRows(memberIds.stream().map(snapshot::planStateRead).toList());
      Iterator<List<Row>> answers =
          snapshot
              .readRows(
                  memberIds.stream()
                      .map(id -> snapshot.planChartRead(id, BATCH_CHART_HEAP_BYTES))
                      .toList())
              .iterator();
      for (Member member : members) {
        if (changes.size() >= page.limit()) {
          return new Page<>(snapshot.asOf(), changes, cursor);
        }
        cursor = member.getMemberId();
        MemberState state = Snapshot.parseState(states.next());
        List<Row> rows = answers.next();
        changes.addAll(
            DryRunChanges.omitSuspendedFailure(
                snapshot,
                cursor,
                () ->
                    snapshot.decodeChart(
                        member.getMemberId(),
                        rows,
                        chart -> listCausedChanges(member, state, chart))));
      }
    }
    return new Page<>(snapshot.asOf(), changes, cursor);
  }

  /**
   * Every rule is evaluated, because any value set can classify a code for all of them. What a
   * pending evaluation would do to an unchanged rule in any case is omitted.
   */
  private List<RuleChange> listCausedChanges(Member member, MemberState state, StoredChart chart) {
    List<RuleChange> changes = listChanges(candidateEnvironment, member, state, chart);
    if (changes.stream().noneMatch(change -> unchangedRuleIds.contains(change.ruleId()))) {
      return changes;
    }
    List<RuleChange> pending = listChanges(snapshot.getEnvironment(), member, state, chart);
    return changes.stream()
        .filter(change -> !unchangedRuleIds.contains(change.ruleId()) || !pending.contains(change))
        .toList();
  }

  private List<RuleChange> listChanges(
      Environment environment, Member member, MemberState state, StoredChart chart) {
    var dryRun = new DryRunChanges(snapshot, environment);
    return dryRun.listChanges(member, member, state, dryRun.createTimeline(chart));
  }
}
