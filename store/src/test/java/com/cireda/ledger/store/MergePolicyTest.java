package com.cireda.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MergePolicyTest {
  @ParameterizedTest
  @ValueSource(doubles = {0.1, 1, 2})
  void boundsTheRunsAndTheRewritesOfFlushesOfAnySize(double sigma) {
    var random = new Random(1);
    var policy = new MergePolicy(10);
    var runs = new ArrayList<Long>();
    long flushedBytes = 0;
    long mergedBytes = 0;
    long runCountSum = 0;
    int flushCount = 2000;
    for (int flush = 0; flush < flushCount; flush++) {
      runs.addFirst((long) (1e6 * Math.exp(sigma * random.nextGaussian())));
      flushedBytes += runs.getFirst();
      for (Optional<MergePolicy.Merge> merge = policy.findMerge(Longs.toArray(runs));
          merge.isPresent();
          merge = policy.findMerge(Longs.toArray(runs))) {
        List<Long> inputs = runs.subList(merge.get().from(), merge.get().to());
        long outputBytes = inputs.stream().mapToLong(Long::longValue).sum();
        inputs.clear();
        inputs.add(outputBytes);
        mergedBytes += outputBytes;
      }
      runCountSum += runs.size();
    }
    assertThat(runCountSum / flushCount).isLessThan(25);
    assertThat(mergedBytes).isLessThan(4 * flushedBytes);
  }
}
