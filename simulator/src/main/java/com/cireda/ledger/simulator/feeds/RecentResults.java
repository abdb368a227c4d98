package com.cireda.ledger.simulator.feeds;

import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.population.Fact;
import com.cireda.ledger.simulator.population.Population;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Sends one lab result for each visited member, which outdates whatever a sync has cached. */
public final class RecentResults {
  private static final int ROWS_PER_REQUEST = 1000;
  private static final int CONCURRENCY = 4;

  private RecentResults() {}

  /** {@code recordPrefix} must be unique per cluster. */
  public static void sendResults(
      Population population, Sources sources, Transport transport, String recordPrefix)
      throws IOException, InterruptedException {
    List<List<Fact>> batches =
        IntStream.range(0, population.getSpec().size().visitedMemberCount())
            .mapToObj(index -> population.generateRecentResult(index, recordPrefix))
            .collect(Collectors.groupingBy(Fact::sourceId))
            .values()
            .stream()
            .flatMap(rows -> rows.stream().gather(Gatherers.windowFixed(ROWS_PER_REQUEST)))
            .toList();
    TaskGroup.runForEach(
        batches,
        CONCURRENCY,
        rows -> transport.execute(sources.createRowsRequest(rows.getFirst().sourceId(), rows)));
  }
}
