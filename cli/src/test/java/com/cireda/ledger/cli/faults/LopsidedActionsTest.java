package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Extreme amounts of actions on one member. */
@Order(SharedCluster.BEFORE_START)
class LopsidedActionsTest extends SmallHeapTestBase {
  @Test
  void retractionAndMergeUnderManyActions() {
    LopsidedFeed.Tablet tablet = feed.createTablet("a");
    for (int sync = 0; sync < 100; sync++) {
      assertThat(tablet.uploadActions(1000, "n".repeat(8000))).isEqualTo("applied");
    }
    feed.sendRows(1, _ -> feed.createRetraction("a", "a-egfr", 2)).requireBody();
    assertThat(tablet.uploadActions(1, "")).isEqualTo("withdrawn");
    assertThat(
            client.readList("/v1/reviews?memberId=" + feed.formatMemberId("a"), "items").stream()
                .mapToLong(item -> 1 + item.path("omittedCount").asLong())
                .sum())
        .isEqualTo(100_001);
    feed.enrollMember("b", "Other");
    String changeId = feed.mergeMembers("a", "b");
    assertThat(client.read("/v1/identity/changes/" + changeId + "/trace").requireBody().has("next"))
        .isTrue();
    assertThat(
            client
                .send(feed.createRead("a", "changes?from=2000-01-01T00:00:00Z"))
                .requireBody()
                .has("next"))
        .isTrue();
    assertThat(feed.readList("b", "facts", "facts")).hasSize(1);
  }
}
