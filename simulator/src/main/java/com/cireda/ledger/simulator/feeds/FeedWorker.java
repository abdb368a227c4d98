package com.cireda.ledger.simulator.feeds;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.simulator.cluster.ClusterObserver;
import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.measure.RecordedTransport;
import com.cireda.ledger.simulator.measure.RunPlan;
import com.cireda.ledger.simulator.measure.Slice;
import com.cireda.ledger.simulator.measure.SlowSyncBudget;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.measure.Worker;
import com.cireda.ledger.simulator.population.Fact;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.population.RowStream;
import com.cireda.ledger.simulator.scenario.Scenario;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;

/** Sends a slice of one feed's batches, and samples how soon their rows are reflected. */
public final class FeedWorker implements Worker {
  /** Batches queue behind admission control, and hedging them sooner would only add load. */
  private static final Duration BULK_HEDGE_DELAY = Duration.ofSeconds(5);

  private static final int REFLECTION_SAMPLE_COUNT = 100;
  private static final int WARMUP_BATCH_COUNT = 50;
  private static final int MAX_WARMUP_ROWS_PER_SECOND = 8000;

  /** About 600 MB of JSON over all of a feed's workers. */
  private static final int MAX_ENCODED_ROW_COUNT = 3_000_000;

  private static final double MIN_POLL_SECONDS = 0.02;

  private final RunPlan plan;
  private final String feedName;
  private final Scenario.Feed feed;
  private final Slice slice;
  private final Population population;
  private final RecordedTransport transport;
  private final AdminClient admin;
  private final Sources sources;
  private final ClusterObserver observer;

  /** The full phase's leading batches by index, each until it is sent. */
  private final Map<Integer, EncodedBatch> encodedBatches = new ConcurrentHashMap<>();

  private record EncodedBatch(Request request, int rowCount, OptionalInt changedMemberIndex) {}

  public FeedWorker(RunPlan plan, String feedName, Slice slice)
      throws IOException, InterruptedException {
    this.plan = plan;
    this.feedName = feedName;
    this.slice = slice;
    feed = Objects.requireNonNull(plan.scenario().feeds().get(feedName));
    population = new Population(plan.population());
    transport = plan.openTransport(FeedWorker::configureBulk);
    admin = new AdminClient(transport.getTransport(), plan.readClusterFile().adminToken());
    sources = new Sources(population, admin);
    observer = new ClusterObserver(plan.readClusterFile());
    // Compiles the generator and the encoder; these batches are not sent.
    RowStream warmup = new RowStream(population, "warmup", feed.mix(), feed.batchRowCount());
    for (int index = 0; index < WARMUP_BATCH_COUNT; index++) {
      RowStream.Batch batch = warmup.generateBatch(index);
      sources.createRowsRequest(batch.sourceId(), batch.rows());
    }
    if (feed.rowCount() > 0 && !plan.scenario().search().enabled()) {
      encodeLeadingBatches();
    }
    sendWarmupRows();
  }

  /**
   * Feeds never stop in production. Without rows beside the tablets' warm-up, the timed part would
   * be the first time that a sync meets a pending member, and the nodes would compile it all again.
   */
  private void sendWarmupRows() throws IOException, InterruptedException {
    double rowsPerSecond =
        feed.rowCount() > 0
            ? MAX_WARMUP_ROWS_PER_SECOND
            : Math.min(feed.rowsPerSecond(), MAX_WARMUP_ROWS_PER_SECOND);
    double intervalSeconds = feed.batchRowCount() / rowsPerSecond;
    RowStream stream = createStream("w");
    var meter = new Meter(Instant.now());
    for (int index : slice.listIndexes((int) (feed.warmupSeconds() / intervalSeconds))) {
      EncodedBatch batch = encodeBatch(stream, index, feed.batchRowCount());
      sendRows(batch, index * intervalSeconds, meter);
      batch.changedMemberIndex().ifPresent(this::isPending);
    }
  }

  /** Encoding a row costs about as much as saving it, so it would limit a backfill's rate. */
  private void encodeLeadingBatches() throws IOException, InterruptedException {
    RowStream stream = createStream("f");
    int batchCount =
        (int) (Math.min(feed.rowCount(), MAX_ENCODED_ROW_COUNT) / feed.batchRowCount());
    TaskGroup.runForEach(
        slice.listIndexes(batchCount),
        Runtime.getRuntime().availableProcessors(),
        index -> encodedBatches.put(index, encodeBatch(stream, index, feed.batchRowCount())));
  }

  private RowStream createStream(String phaseName) {
    int feedIndex = List.copyOf(plan.scenario().feeds().keySet()).indexOf(feedName);
    String streamName = "%d.%s.%d".formatted(plan.runNumber(), phaseName, feedIndex);
    return new RowStream(population, streamName, feed.mix(), feed.batchRowCount());
  }

  private EncodedBatch encodeBatch(RowStream stream, int batchIndex, long maxRowCount)
      throws IOException {
    RowStream.Batch batch = stream.generateBatch(batchIndex);
    List<Fact> rows = batch.rows().subList(0, (int) Math.min(batch.rows().size(), maxRowCount));
    return new EncodedBatch(
        sources.createRowsRequest(batch.sourceId(), rows), rows.size(), batch.changedMemberIndex());
  }

  /** Adapts transport options to large requests. */
  public static TransportOptions configureBulk(TransportOptions options) {
    return options
        .withFailover(BULK_HEDGE_DELAY, options.failover().suspectDuration())
        .withTimeouts(options.timeouts().attempt(), RecordedTransport.REQUEST_TIMEOUT);
  }

  @Override
  public void runPhase(Phase phase, Meter meter) throws IOException, InterruptedException {
    double rowsPerSecond =
        feed.rowsPerSecond() + (phase.kind() == Phase.Kind.WARMUP ? feed.warmupRowsPerSecond() : 0);
    long rowCount =
        (phase.isFull() ? feed.rowCount() : 0) + Math.round(rowsPerSecond * phase.seconds());
    int batchCount = Math.toIntExact(Math.ceilDiv(rowCount, feed.batchRowCount()));
    RowStream stream =
        createStream(
            phase.isFull() && !plan.scenario().search().enabled()
                ? "f"
                : Integer.toString(phase.index()));
    var budget = new SlowSyncBudget(plan, phase);
    int samplingInterval = Math.ceilDiv(batchCount, REFLECTION_SAMPLE_COUNT);
    int concurrency = Math.ceilDiv(feed.concurrency(), feed.workerCount());
    try (var pollers = new TaskGroup()) {
      TaskGroup.runForEach(
          slice.listIndexes(batchCount),
          concurrency,
          batchIndex -> {
            if (budget.isExhausted()) {
              return;
            }
            long firstRow = (long) batchIndex * feed.batchRowCount();
            EncodedBatch batch = encodedBatches.remove(batchIndex);
            if (batch == null) {
              batch = encodeBatch(stream, batchIndex, rowCount - firstRow);
            }
            long dueNanos =
                sendRows(batch, rowsPerSecond == 0 ? 0 : firstRow / rowsPerSecond, meter);
            if (batchIndex % samplingInterval == 0) {
              batch
                  .changedMemberIndex()
                  .ifPresent(
                      index -> pollers.startTask(() -> awaitReflection(index, dueNanos, meter)));
            }
          });
      if (feed.rowCount() > 0 && phase.isFull()) {
        timeCatchUp(meter);
      }
      pollers.awaitAll();
    }
  }

  /** Times until every node has applied the saved rows, and until it has recomputed them. */
  private void timeCatchUp(Meter meter) throws IOException, InterruptedException {
    observer.awaitApplied(Watermarks.readClusterTime(admin));
    meter.addSample(feedName + ".allReadable", meter.toNanoTime(0), System.nanoTime());
    observer.awaitRecomputed();
    meter.addSample(feedName + ".allReflected", meter.toNanoTime(0), System.nanoTime());
  }

  /** Sends the rows when they fall due, and returns that {@link System#nanoTime}. */
  private long sendRows(EncodedBatch batch, double dueSeconds, Meter meter)
      throws IOException, InterruptedException {
    RecordedTransport.Interceptor refusalCounter =
        attempt -> {
          Reply reply = attempt.reply();
          meter.addCount(feedName + ".refusals", reply != null && reply.isRetryLater() ? 1 : 0);
          return false;
        };
    Request request = batch.request().withTag(refusalCounter);
    long dueNanos = meter.sleepUntil(dueSeconds);
    transport.getTransport().execute(request);
    meter.addSample(feedName + ".saved", dueNanos, System.nanoTime());
    meter.addCount(feedName + ".rows", batch.rowCount());
    return dueNanos;
  }

  /** Polls at a tenth of the time since the acknowledgement, which bounds both error and load. */
  private void awaitReflection(int memberIndex, long dueNanos, Meter meter)
      throws InterruptedException {

    double savedSeconds = meter.getElapsedSeconds();
    while (isPending(memberIndex)) {
      double pendingSeconds = meter.getElapsedSeconds() - savedSeconds;
      if (pendingSeconds > RecordedTransport.REQUEST_TIMEOUT.toSeconds()) {
        meter.addFailure(
            "%s is pendingRecompute after %.0f s"
                .formatted(Population.formatMemberId(memberIndex), pendingSeconds));
        return;
      }
      meter.sleepFor(Math.max(MIN_POLL_SECONDS, pendingSeconds / 10));
    }
    meter.addSample(feedName + ".reflected", dueNanos, System.nanoTime());
  }

  private boolean isPending(int memberIndex) {
    String path = "/v1/members/" + Population.formatMemberId(memberIndex) + "/recommendations";
    return admin.get(path).findValuesAsText("reason").contains("pendingRecompute");
  }

  @Override
  public void close() {
    observer.close();
    transport.close();
  }
}
