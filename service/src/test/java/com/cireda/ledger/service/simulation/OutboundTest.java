package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.service.outbound.DecisionReport;
import com.cireda.ledger.service.outbound.EventFeed;
import com.cireda.ledger.service.outbound.FeedCursor;
import com.cireda.ledger.service.outbound.Worklist;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.FeedEvent;
import com.cireda.ledger.service.view.Page;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutboundTest {
  private static final String ALERT =
      "o order rx:860975 9; e lab loinc:33914-3 1 value=24 unit=mL/min";
  private static final Worklist.Filter UNDELIVERED =
      new Worklist.Filter(Severity.CRITICAL, null, false);

  @Test
  void pruningTheWorklistChangesNoAnswer() {
    var scenario = new ScenarioLedger();
    var worklist = new Worklist(scenario.cluster.connectGateway(_ -> {}));
    scenario.enrollMember("a");
    var answersByTime = new HashMap<Long, List<Worklist.Item>>();
    for (int revision = 1; revision <= 3; revision++) {
      scenario.ingestFacts("a", ALERT + " revision=" + revision);
      scenario.createAcceptances("tablet");
      scenario.advanceClock(1);
      Page<Worklist.Item> page =
          worklist
              .listRecommendations(Principal.ROOT, UNDELIVERED, ScenarioLedger.FIRST_PAGE)
              .items();
      assertThat(page.items()).map(item -> item.version().getVersion()).containsExactly(revision);
      answersByTime.put(page.asOf(), page.items());
    }
    var transactions = new Transactions(scenario.cluster.connectGateway(_ -> {}), null);

    IntStream.range(0, transactions.getLocalSnapshot().catalog().getPartitionCount())
        .forEach(_ -> worklist.pruneNextKeys());

    assertThat(
            transactions
                .beginRead(Principal.ROOT, OptionalLong.empty())
                .scanRows(Table.WORKLIST, "a", Keys.FIRST, Keys.LAST))
        .hasSize(1);
    answersByTime.forEach((asOf, expected) ->
        assertThat(
                worklist
                    .listRecommendations(
                        Principal.ROOT, UNDELIVERED, new PageRequest(OptionalLong.of(asOf), "", 10))
                    .items()
                    .items())
            .isEqualTo(expected));
    assertThat(worklist.measureUndeliveredMicros() / FactNotation.DAY).isEqualTo(3);
  }

  @Test
  void aDecisionIsADeliveryAndLeavesEarlierPagesUnchanged() {
    var scenario = new ScenarioLedger();
    var worklist = new Worklist(scenario.cluster.connectGateway(_ -> {}));
    List<String> memberIds = IntStream.range(0, 150).mapToObj(index -> "m" + index).toList();
    for (String memberId : memberIds) {
      scenario.enrollMember(memberId);
      scenario.ingestFacts(memberId, ALERT.replaceAll("(^| )([oe]) ", "$1$2" + memberId + " "));
    }
    List<Action> acceptances = scenario.createAcceptances("tablet");
    long earlierTime = scenario.getTime();
    List<String> earlierIds = listUndelivered(worklist, earlierTime);
    assertThat(earlierIds).containsExactlyInAnyOrderElementsOf(memberIds);

    List<String> decidedIds = earlierIds.subList(0, 100);
    scenario.syncDevice(
        "tablet",
        acceptances.stream().filter(action -> decidedIds.contains(action.getMemberId())).toList(),
        0);

    for (int repeat = 0; repeat < 2; repeat++) {
      assertThat(listUndelivered(worklist, scenario.getTime()))
          .isEqualTo(earlierIds.subList(100, 150));
      assertThat(listUndelivered(worklist, earlierTime)).isEqualTo(earlierIds);
    }
  }

  private static List<String> listUndelivered(Worklist worklist, long asOf) {
    var memberIds = new ArrayList<String>();
    for (String cursor = ""; cursor != null; ) {
      Page<Worklist.Item> page =
          worklist
              .listRecommendations(
                  Principal.ROOT, UNDELIVERED, new PageRequest(OptionalLong.of(asOf), cursor, 40))
              .items();
      page.items().forEach(item -> memberIds.add(item.version().getMemberId()));
      cursor = page.nextCursor();
    }
    return memberIds;
  }

  @Test
  void storedTotalsGiveTheSameCountsAsTheActions() {
    var scenario = new ScenarioLedger();
    var report = new DecisionReport(scenario.cluster.connectGateway(_ -> {}));
    scenario.enrollMember("a");
    scenario.ingestFacts("a", ALERT);
    Action acceptance = scenario.createAcceptances("tablet").getFirst();
    var boundaries = new ArrayList<>(List.of(0L));
    for (int syncCount : List.of(1, 0, 12, 2)) {
      IntStream.range(0, syncCount)
          .forEach(_ -> scenario.syncDevice("tablet", Collections.nCopies(1000, acceptance), 0));
      scenario.advanceClock(syncCount % 2);
      boundaries.add(scenario.getTime());
    }
    scenario.advanceClock(1);
    int reportCount = 0;
    do {
      reportCount++;
      assertThat(
              report.countDecisions(Principal.ROOT, OptionalLong.empty(), _ -> boundaries).value())
          .map(period -> Iterables.getOnlyElement(period.counts().values(), 0L))
          .containsExactly(1000L, 0L, 12_000L, 2000L);
    } while (report.storeNextTotals());
    assertThat(reportCount).isEqualTo(4);
  }

  @Test
  void anUpgradeAnnouncesEachStandingVersionOnceWithItsDecision() {
    var scenario = new ScenarioLedger(3, RuleBundles.readBundledSource());
    scenario.enrollMember("a");
    scenario.ingestFacts("a", ALERT);
    scenario.syncDevice("tablet", scenario.createAcceptances("tablet"), 0);

    scenario.cluster.getLog().raiseEngineVersion(4);
    for (int index = 0; index < 2; index++) {
      scenario.ingestFacts("a", "k" + index + " order rx:314076 1");
      scenario.createAcceptances("tablet");
    }

    var query =
        new EventFeed.Query(FeedCursor.ofTime(0), EnumSet.allOf(FeedEvent.Type.class), "", 10);
    assertThat(
            new EventFeed(scenario.cluster.connectGateway(_ -> {}))
                .listEvents(Principal.ROOT, OptionalLong.empty(), query)
                .items())
        .map(item -> ((FeedEvent.Issued) item.event().content()).decision().getKind())
        .containsExactly(Action.Kind.ACCEPT);
  }
}
