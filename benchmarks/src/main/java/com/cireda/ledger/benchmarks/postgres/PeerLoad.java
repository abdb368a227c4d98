package com.cireda.ledger.benchmarks.postgres;

import com.cireda.ledger.simulator.measure.Measurement.Sample;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.measure.Waits;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.population.RowStream;
import com.cireda.ledger.simulator.population.Seeds;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.cireda.ledger.simulator.tablets.Arrivals;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.stream.LongStream;

/** The timed work on the peer, with the sizes and skew of a storm scenario. */
final class PeerLoad {
  record StormResult(int writerCount, Waits waits, double backfillSeconds) {}

  private static final double NANOS_PER_SECOND = 1e9;
  private static final int WARMUP_CONNECTION_COUNT = 4;

  private final PostgresCluster cluster;
  private final Scenario scenario;
  private final Scenario.Feed feed;
  private final Population population;
  private final FactEncoder encoder;
  private final long seed;
  private final SyncClient syncClient;
  private int streamCount;

  PeerLoad(
      PostgresCluster cluster,
      Scenario scenario,
      Population population,
      FactEncoder encoder,
      long seed) {
    this.cluster = cluster;
    this.scenario = scenario;
    this.population = population;
    this.encoder = encoder;
    this.seed = seed;
    feed = Objects.requireNonNull(scenario.feeds().get("backfill"));
    syncClient =
        scenario.syncs().visit().isEnabled()
            ? new VisitSyncClient(scenario, population.getSpec(), seed)
            : new FullSyncClient(scenario, population.getSpec(), seed);
  }

  /** Touches the pages that the measurements write, so that they need no full-page images. */
  void warmUp(int rowDivisor) throws IOException, InterruptedException, SQLException {
    try (var pool = new ConnectionPool(cluster, WARMUP_CONNECTION_COUNT)) {
      runSyncs(pool, scenario.devices().count(), WARMUP_CONNECTION_COUNT);
    }
    insertBatches(generateBatches(feed.rowCount() / rowDivisor), WARMUP_CONNECTION_COUNT);
  }

  /** Open loop: each wait counts from the time at which the sync fell due. */
  StormResult runStorm(int connectionCount, int writerCount)
      throws IOException, InterruptedException, SQLException {
    Scenario.Syncs syncs = scenario.syncs();
    List<FactEncoder.Batch> batches = generateBatches(feed.rowCount());
    double[] offsets =
        Arrivals.computeOffsets(
            syncs.arrival(),
            syncs.perSecond(),
            syncs.seconds(),
            Seeds.createRandom(seed, "arrivals", streamCount));
    Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    DoubleAdder rowsPerSecond = new DoubleAdder();
    try (var pool = new ConnectionPool(cluster, connectionCount);
        var tasks = new TaskGroup()) {
      runSyncs(pool, 10 * connectionCount, connectionCount); // Fills each session's plan cache.
      tasks.startTask(() -> rowsPerSecond.add(insertBatches(batches, writerCount)));
      long startNanos = System.nanoTime();
      for (double offset : offsets) {
        long dueNanos = startNanos + (long) (offset * NANOS_PER_SECOND);
        Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
        tasks.startTask(() -> {
          pool.runWithConnection(syncClient::syncNextDevice);
          samples.add(
              new Sample((dueNanos - startNanos) / 1000, (System.nanoTime() - dueNanos) / 1000));
        });
      }
      tasks.awaitAll();
    }
    return new StormResult(
        writerCount, Waits.of(List.copyOf(samples)), feed.rowCount() / rowsPerSecond.sum());
  }

  /** Closed loop, with no feed and no latency limit. Returns syncs per second. */
  double measureCapacity(int connectionCount, double seconds)
      throws IOException, InterruptedException, SQLException {
    AtomicLong syncCount = new AtomicLong();
    try (var pool = new ConnectionPool(cluster, connectionCount);
        var tasks = new TaskGroup()) {
      long startNanos = System.nanoTime();
      for (int index = 0; index < connectionCount; index++) {
        tasks.startTask(() -> {
          while (computeSecondsSince(startNanos) < seconds) {
            pool.runWithConnection(syncClient::syncNextDevice);
            syncCount.incrementAndGet();
          }
        });
      }
      tasks.awaitAll();
      return syncCount.get() / computeSecondsSince(startNanos);
    }
  }

  /** Inserts a new backfill alone. Returns rows per second. */
  double measureBackfill(int writerCount) throws IOException, InterruptedException {
    return insertBatches(generateBatches(feed.rowCount()), writerCount);
  }

  long countActions() {
    return syncClient.countActions();
  }

  private void runSyncs(ConnectionPool pool, int syncCount, int concurrency)
      throws IOException, InterruptedException {
    TaskGroup.runForEach(
        Collections.<ConnectionPool.Work>nCopies(syncCount, syncClient::syncNextDevice),
        concurrency,
        pool::runWithConnection);
  }

  /** Generates the rows of a new stream in advance, so that the client limits no measurement. */
  private List<FactEncoder.Batch> generateBatches(long rowCount) {
    var stream = new RowStream(population, "b" + streamCount++, feed.mix(), feed.batchRowCount());
    return LongStream.range(0, Math.ceilDiv(rowCount, feed.batchRowCount()))
        .parallel()
        .mapToObj(index -> encoder.encodeBatch(stream.generateBatch(index).rows()))
        .toList();
  }

  private double insertBatches(List<FactEncoder.Batch> batches, int writerCount)
      throws IOException, InterruptedException {
    try (var pool = new ConnectionPool(cluster, writerCount)) {
      long startNanos = System.nanoTime();
      TaskGroup.runForEach(
          batches, writerCount, batch -> pool.runWithConnection(batch::insertRows));
      return batches.stream().mapToLong(FactEncoder.Batch::getRowCount).sum()
          / computeSecondsSince(startNanos);
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private static double computeSecondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / NANOS_PER_SECOND;
  }
}
