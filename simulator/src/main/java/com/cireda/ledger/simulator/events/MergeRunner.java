package com.cireda.ledger.simulator.events;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.Split;
import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.measure.Slice;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.population.Member;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.scenario.Event;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Merges random pairs of visited members and splits them again, restoring the original links. */
record MergeRunner(String name, Event.Merges settings, EventContext context)
    implements EventRunner {
  @Override
  public void runEvent(Phase phase, Meter meter) throws IOException, InterruptedException {
    // Pairs are disjoint, so that no change is refused for depending on another.
    List<Integer> memberIndexes =
        new ArrayList<>(
            Slice.ALL.listIndexes(context.plan().population().size().visitedMemberCount()));
    Collections.shuffle(memberIndexes, context.plan().createRandom(name, phase.index()));
    int pairCount =
        (int)
            Math.min(
                memberIndexes.size() / 2,
                (long) ((phase.seconds() - settings.atSeconds()) * settings.perSecond()));
    TaskGroup.runForEach(
        Slice.ALL.listIndexes(pairCount),
        pairCount,
        pairIndex -> {
          meter.sleepUntil(settings.atSeconds() + pairIndex / settings.perSecond());
          mergeAndSplit(
              "%s-%d-%d-%d".formatted(name, context.plan().runNumber(), phase.index(), pairIndex),
              context.population().getMember(memberIndexes.get(2 * pairIndex)),
              Population.formatMemberId(memberIndexes.get(2 * pairIndex + 1)),
              meter);
        });
  }

  private void mergeAndSplit(String changeId, Member from, String intoMemberId, Meter meter)
      throws InterruptedException {
    AdminClient admin = context.admin();
    admin.mergeMembers(
        new Merge(changeId + "-merge", from.memberId(), intoMemberId, "Probable duplicate"));
    meter.sleepFor(settings.mergedSeconds());
    admin.splitMember(
        new Split(
            changeId + "-split",
            intoMemberId,
            from.identifiers(),
            from.memberId(),
            "Different people"));
    admin.getAllPages("/v1/identity/changes/" + changeId + "-merge/trace", "facts");
    admin.getAllPages("/v1/identity/changes/" + changeId + "-split/trace", "facts");
    meter.addCount("events." + name + ".mergeCount", 1);
  }
}
