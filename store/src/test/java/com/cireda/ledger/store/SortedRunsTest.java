package com.cireda.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SortedRunsTest {
  private static final SortedRuns.Run SMALL_RUN = new SortedRuns.Run(0, List.of(), 1 << 20);

  @Test
  void firstMergeIncludesTheOldestRun() {
    assertThat(createRuns(0).findDueRuns(MergePolicy.MIN_GROWTH)).hasSize(3);
  }

  @Test
  void laterMergeLeavesALargeOldestRun() {
    assertThat(createRuns(6).findDueRuns(MergePolicy.MIN_GROWTH))
        .containsExactly(SMALL_RUN, SMALL_RUN);
  }

  private static SortedRuns createRuns(int oldestLevel) {
    var oldest = new SortedRuns.Run(oldestLevel, List.of(), 100 << 20);
    return new SortedRuns(List.of(SMALL_RUN, SMALL_RUN, oldest), 1, 1, 0);
  }
}
