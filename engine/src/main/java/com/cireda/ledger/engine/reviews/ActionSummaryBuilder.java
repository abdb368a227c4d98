package com.cireda.ledger.engine.reviews;

import com.cireda.ledger.engine.event.ActionBatches;
import com.cireda.ledger.engine.event.ActionBatches.CountedAction;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.ActionSummary;
import com.cireda.ledger.model.ActionSummaryWrite;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.SummarizedTimes;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Function;

/** Summarizes consecutive events of one member. */
public final class ActionSummaryBuilder {
  private record GroupKey(VersionId version, String deviceId) {}

  private record Group(ActionSummary.Group.Builder totals, SummarizedTimes.Group.Builder times) {}

  private final String memberId;
  private final ActionSummary.Builder summary;

  /** In the order of their last actions. */
  private final LinkedHashMap<GroupKey, Group> groups = new LinkedHashMap<>();

  /** {@code startTime} is the end of the member's previous summary. */
  public ActionSummaryBuilder(String memberId, long startTime) {
    this.memberId = memberId;
    summary = ActionSummary.newBuilder().setStartTime(startTime);
  }

  /** Adds the next event. */
  public void addEvent(MemberEvent event) {
    long time = event.getSystemTime();
    summary.setEndTime(time + 1);
    for (CountedAction counted : ActionBatches.countActions(memberId, event)) {
      if (!ActionScan.isAppliedDecision(counted.action())) {
        continue;
      }
      var key =
          new GroupKey(VersionId.of(memberId, counted.action().getAction()), event.getDeviceId());
      Group group = groups.computeIfAbsent(key, ActionSummaryBuilder::createGroup);
      groups.putLast(key, group);
      if (group.totals().getLastEventTime() != time) {
        group.times().addIntervals(time - group.totals().getLastEventTime());
      }
      group.totals().setLastEventTime(time).setCount(group.totals().getCount() + counted.count());
    }
  }

  public ActionSummaryWrite.Builder buildWrite(
      Function<List<VersionId>, Iterator<RecommendationVersion>> versionReader) {
    var write = ActionSummaryWrite.newBuilder().setMemberId(memberId).setSummary(summary);
    for (Group group : groups.sequencedValues().reversed()) {
      write.getSummaryBuilder().addGroups(group.totals());
      write.getTimesBuilder().addGroups(group.times());
    }
    var hashes = new TreeSet<Integer>();
    versionReader
        .apply(groups.keySet().stream().map(GroupKey::version).distinct().toList())
        .forEachRemaining(version ->
            version
                .getSupportingList()
                .forEach(fact -> hashes.add(ActionSummaries.hashRecord(RecordKey.of(fact)))));
    return write.addAllRecordHashes(hashes);
  }

  private static Group createGroup(GroupKey key) {
    return new Group(
        ActionSummary.Group.newBuilder()
            .setRuleId(key.version().ruleId())
            .setVersion(key.version().version())
            .setDeviceId(key.deviceId()),
        SummarizedTimes.Group.newBuilder());
  }
}
