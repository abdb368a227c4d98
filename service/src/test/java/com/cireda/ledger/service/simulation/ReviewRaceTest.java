package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.migration.IndexBuilder;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.reviews.ReviewIndexer;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.view.AccessReview;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unscheduled accesses, indexers and resolutions interleave on lagging and restarting nodes. */
class ReviewRaceTest {
  private static final int MEMBER_COUNT = 60;
  private static final int TASK_COUNT = 300;
  private static final int CONCURRENCY = 6;

  private final Map<String, String> acknowledgedNotes = new HashMap<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void openCountIsExactAndNoResolutionIsLost(long seed) {
    var random = new Random(seed);
    var scheduler = new Scheduler(random);
    var cluster = new SimulatedCluster(random, scheduler, new Coverage(), 1_000_000);
    var ledger = new Ledger(cluster.connectGateway(_ -> {}));
    ledger
        .getSetup()
        .enrollMembers(
            ROOT,
            IntStream.range(0, MEMBER_COUNT)
                .mapToObj(i -> Member.newBuilder().setMemberId("m" + i).build())
                .toList());
    Principal device = ledger.getAccess().putDevice(ROOT, "tablet", "nurse").principal();

    cluster.enableFaults();
    for (int startedCount = 0; startedCount < TASK_COUNT || scheduler.getTaskCount() > 0; ) {
      if (startedCount < TASK_COUNT && scheduler.getTaskCount() < CONCURRENCY) {
        int taskIndex = startedCount++;
        scheduler.startTask(() -> runTask(cluster.connectGateway(_ -> {}), device, taskIndex));
      } else if (random.nextInt(3) == 0) {
        cluster.runBackgroundStep();
      } else {
        scheduler.resumeRandomTask();
      }
    }
    cluster.disableFaults();

    assertThat(ledger.getReviews().countOpenReviews(ROOT))
        .isEqualTo(listReviews(ledger, true).size());
    List<AccessReview> reviews = listReviews(ledger, false);
    assertThat(reviews)
        .map(AccessReview::accessCount)
        .isEqualTo(IntStream.rangeClosed(11, 40).boxed().toList());
    assertThat(acknowledgedNotes).isNotEmpty();
    assertThat(
            reviews.stream()
                .filter(review -> review.resolution() != null)
                .collect(
                    Collectors.toMap(
                        AccessReview::reviewId, review -> review.resolution().getNote())))
        .containsAllEntriesOf(acknowledgedNotes);
  }

  private void runTask(Cluster gateway, Principal device, int taskIndex) {
    var ledger = new Ledger(gateway);
    try {
      switch (taskIndex % 4) {
        case 0 ->
            ledger
                .getSetup()
                .grantUnscheduledAccess(device, "m" + taskIndex / 4 % MEMBER_COUNT, "urgent");
        case 1 -> {
          new ReviewIndexer(gateway).indexNewItems();
          new IndexBuilder(gateway).advanceListIndexes();
        }
        default -> resolveNewestItem(ledger, "note " + taskIndex);
      }
    } catch (LedgerException e) {
      assertThat(e.getCode())
          .isIn(
              Code.UNAVAILABLE,
              Code.OUTCOME_UNKNOWN,
              Code.ALREADY_RESOLVED,
              Code.ACCESS_LIMIT_REACHED);
    }
  }

  private void resolveNewestItem(Ledger ledger, String note) {
    List<AccessReview> open = listReviews(ledger, true);
    if (!open.isEmpty()) {
      ledger
          .getReviews()
          .resolveReview(ROOT, open.getLast().reviewId(), note, OptionalLong.empty());
      assertThat(acknowledgedNotes.put(open.getLast().reviewId(), note)).isNull();
    }
  }

  private static List<AccessReview> listReviews(Ledger ledger, boolean openOnly) {
    return ledger
        .getReviews()
        .listReviews(ROOT, "", openOnly, new PageRequest(OptionalLong.empty(), "", 100))
        .items()
        .stream()
        .map(AccessReview.class::cast)
        .toList();
  }
}
