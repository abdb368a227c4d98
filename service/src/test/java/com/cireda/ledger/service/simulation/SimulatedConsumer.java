package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.cireda.ledger.model.Verdict;
import com.cireda.ledger.service.outbound.EventFeed;
import com.cireda.ledger.service.outbound.FeedCursor;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.view.FeedEvent;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import org.assertj.core.groups.Tuple;

/** Reads the event feed in pages of any size from any gateway, and compares it with the model. */
final class SimulatedConsumer {
  private final Random random;
  private final Client client;
  private final Coverage coverage;
  private final List<FeedEvent> events = new ArrayList<>();
  private FeedCursor cursor = FeedCursor.ofTime(0);

  SimulatedConsumer(Random random, Client client, Coverage coverage) {
    this.random = random;
    this.client = client;
    this.coverage = coverage;
  }

  /** Several calls may be in flight at once. Only the first to end stores its page. */
  boolean consumePage() {
    FeedCursor start = cursor;
    EventFeed.EventPage page = readPage(start, random.nextInt(1, 200));
    if (cursor.equals(start)) {
      page.items().forEach(item -> events.add(item.event()));
      cursor = page.cursor();
    }
    return page.hasMore();
  }

  /** No other request may be in flight. */
  void checkEvents() {
    for (boolean hasMore = true; hasMore; ) {
      hasMore = consumePage();
    }
    ReferenceModel model = client.getModel();
    assertThat(events).map(FeedEvent::eventId).doesNotHaveDuplicates();
    assertThat(events).map(FeedEvent::systemTime).isSorted();
    assertThat(readPage(FeedCursor.ofTime(0), Integer.MAX_VALUE).items())
        .as("the feed in one page")
        .map(EventFeed.Item::event)
        .isEqualTo(events);
    var actions = new ArrayList<Tuple>();
    var issues = new ArrayList<Tuple>();
    var changeTimes = new TreeMap<String, Long>();
    var standing = new TreeMap<String, Integer>();
    for (FeedEvent event : events) {
      coverage.recordSituation("event " + event.type());
      switch (event.content()) {
        case FeedEvent.Decided(var view, _) -> {
          actions.add(
              tuple(
                  view.deviceId(),
                  event.systemTime(),
                  view.action().getSequence(),
                  view.verdict().getReason()));
          assertThat(event.type() == FeedEvent.Type.ACTION_APPLIED)
              .isEqualTo(view.verdict().getReason() == Verdict.Reason.APPLIED);
        }
        case FeedEvent.Issued(var version, _) -> {
          issues.add(
              tuple(
                  event.memberId(), version.getRuleId(), version.getVersion(), event.systemTime()));
          standing.put(event.memberId() + ":" + version.getRuleId(), version.getVersion());
        }
        case FeedEvent.Withdrawn(var id, _) ->
            assertThat(standing.remove(id.memberId() + ":" + id.ruleId())).isEqualTo(id.version());
        case FeedEvent.Changed(var change) ->
            changeTimes.put(change.getChangeId(), event.systemTime());
        case FeedEvent.Reviewed _ -> {}
      }
    }

    assertThat(actions)
        .isEqualTo(
            model.actions.stream()
                .map(saved ->
                    tuple(
                        saved.deviceId(),
                        saved.time(),
                        saved.action().getSequence(),
                        saved.reason()))
                .toList());
    assertThat(changeTimes)
        .isEqualTo(Maps.transformValues(model.changes, ReferenceModel.LinkChange::time));
    var expectedIssues = new ArrayList<Tuple>();
    var expectedStanding = new TreeMap<String, Integer>();
    model.members.forEach((memberId, member) -> {
      member.versions.forEach(version ->
          expectedIssues.add(tuple(memberId, version.ruleId(), version.number(), version.time())));
      member.standing.forEach(
          (ruleId, version) -> expectedStanding.put(memberId + ":" + ruleId, version.number()));
    });
    assertThat(issues).containsExactlyInAnyOrderElementsOf(expectedIssues);
    assertThat(standing).as("the replayed recommendations").isEqualTo(expectedStanding);
    assertThat(events)
        .filteredOn(event -> event.type() == FeedEvent.Type.ACTION_UNDERMINED)
        .map(event ->
            tuple(event.findAction().deviceId(), event.findAction().action().getSequence()))
        .as("the events of actions that a split undermined")
        .containsAll(
            model.actionsUnderminedBySplit.stream()
                .map(saved -> tuple(saved.deviceId(), saved.action().getSequence()))
                .toList());
  }

  private EventFeed.EventPage readPage(FeedCursor after, int limit) {
    var query = new EventFeed.Query(after, EnumSet.allOf(FeedEvent.Type.class), "", limit);
    return client.retryGatewayRead(
        gateway -> new EventFeed(gateway).listEvents(Principal.ROOT, OptionalLong.empty(), query));
  }
}
