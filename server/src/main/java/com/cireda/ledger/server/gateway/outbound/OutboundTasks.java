package com.cireda.ledger.server.gateway.outbound;

import com.cireda.ledger.server.runtime.NodeRuntime;
import com.cireda.ledger.server.runtime.NodeStatus;
import com.cireda.ledger.server.scheduling.PreemptibleThreads;
import com.cireda.ledger.server.scheduling.ProcessLoad;
import com.cireda.ledger.service.outbound.DecisionReport;
import com.cireda.ledger.service.outbound.Subscriptions;
import com.cireda.ledger.service.outbound.Worklist;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.store.StoreException;
import com.google.common.collect.Maps;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The work that follows the event feed. The log's leader does it; a second node only repeats it.
 */
public final class OutboundTasks implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OutboundTasks.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration SLOW_INTERVAL = Duration.ofSeconds(10);

  /** Limits a maintenance task to 1% of a thread while the node is busy. */
  private static final int BUSY_REST_FACTOR = 100;

  /** A new leader has the backlog of an election or a restart, and its first steps cost most. */
  private static final Duration BUSY_LEADER_DELAY = Duration.ofSeconds(30);

  private record RunningSender(WebhookSender sender, Future<?> task, Gauge lag) {
    void stopSender() {
      sender.stopDelivery();
      task.cancel(true);
    }
  }

  private final NodeRuntime runtime;
  private final Cluster cluster;
  private final WebhookBudget budget = new WebhookBudget();
  private final MeterRegistry meters;
  private final Worklist worklist;
  private final ScheduledExecutorService scheduler =
      Executors.newScheduledThreadPool(4, PreemptibleThreads.createLongSliceFactory("outbound-"));
  private final ExecutorService senderThreads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<String, RunningSender> sendersById = new HashMap<>();
  private volatile boolean isLeader;
  private volatile long leadershipStartNanos;
  private volatile double undeliveredSeconds = Double.NaN;

  public OutboundTasks(NodeRuntime runtime, Worklist worklist, MeterRegistry meters) {
    this.runtime = runtime;
    cluster = runtime.getCluster();
    this.meters = meters;
    this.worklist = worklist;
    Gauge.builder(
            "cireda.undelivered.critical.age.seconds",
            () -> isLeader ? undeliveredSeconds : Double.NaN)
        .register(meters);
    repeatEverySecond(this::reconcileSenders);
    repeatEverySecond(new Maintenance(SLOW_INTERVAL, this::measureUndelivered));
    repeatEverySecond(new Maintenance(INTERVAL, worklist::pruneNextKeys));
    repeatEverySecond(new Maintenance(SLOW_INTERVAL, new DecisionReport(cluster)::storeNextTotals));
  }

  public static boolean isReadyLeader(NodeRuntime runtime) {
    NodeStatus status = runtime.getStatus();
    return status.ready() && status.nodeId().equals(status.leaderId());
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
    scheduler.close();
    sendersById.values().forEach(RunningSender::stopSender);
    senderThreads.close();
  }

  private void repeatEverySecond(Runnable task) {
    var _ =
        scheduler.scheduleWithFixedDelay(
            () -> {
              try {
                task.run();
              } catch (LedgerException | StoreException e) {
                LOG.debug("An outbound task will retry: {}", e.toString());
              } catch (RuntimeException e) {
                LOG.atLevel(scheduler.isShutdown() ? Level.DEBUG : Level.WARN)
                    .setCause(e)
                    .log("An outbound task failed");
              }
            },
            1,
            1,
            TimeUnit.SECONDS);
  }

  /** Returns false, because no measurement leaves work to do. */
  private boolean measureUndelivered() {
    undeliveredSeconds = worklist.measureUndeliveredMicros() / 1e6;
    return false;
  }

  private boolean isNewLeader() {
    return System.nanoTime() - leadershipStartNanos < BUSY_LEADER_DELAY.toNanos();
  }

  private void reconcileSenders() {
    if (!isLeader) {
      leadershipStartNanos = System.nanoTime();
      undeliveredSeconds = Double.NaN;
    }
    isLeader = isReadyLeader(runtime);
    List<String> ids =
        isLeader
            ? new Subscriptions(cluster, null)
                .listLocalSubscriptions().stream()
                    .map(status -> status.subscription().getSubscriptionId())
                    .toList()
            : List.of();
    Map<String, RunningSender> ended = Maps.filterKeys(sendersById, id -> !ids.contains(id));
    for (RunningSender sender : ended.values()) {
      sender.stopSender();
      meters.remove(sender.lag());
    }
    ended.clear();
    ids.forEach(id -> sendersById.computeIfAbsent(id, this::startSender));
  }

  private RunningSender startSender(String subscriptionId) {
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    var sender =
        new WebhookSender(
            client,
            budget,
            cluster,
            subscriptionId,
            () -> isReadyLeader(runtime),
            runtime.getClock());
    Future<?> task =
        senderThreads.submit(() -> {
          try {
            sender.deliverUntilStopped();
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          } finally {
            client.shutdownNow();
          }
        });
    return new RunningSender(
        sender,
        task,
        Gauge.builder(
                "cireda.subscription.lag.seconds",
                () -> sender.measureLagSeconds(cluster.getCatalog().getPosition().systemTime()))
            .tag("subscription", subscriptionId)
            .register(meters));
  }

  /** Runs the steps of a task that can wait. A step returns whether it left work to do. */
  private final class Maintenance implements Runnable {
    private final Duration idleInterval;
    private final BooleanSupplier step;
    private final ProcessLoad load = new ProcessLoad();
    private long idleUntilNanos = System.nanoTime();
    private long restUntilNanos = System.nanoTime();

    Maintenance(Duration idleInterval, BooleanSupplier step) {
      this.idleInterval = idleInterval;
      this.step = step;
    }

    @Override
    public void run() {
      boolean isQuiet = load.wasQuiet();
      long startNanos = System.nanoTime();
      if (!isLeader
          || startNanos - idleUntilNanos < 0
          || (!isQuiet && (isNewLeader() || startNanos - restUntilNanos < 0))) {
        return;
      }
      boolean hasWork = step.getAsBoolean();
      long endNanos = System.nanoTime();
      restUntilNanos = endNanos + BUSY_REST_FACTOR * (endNanos - startNanos);
      idleUntilNanos = hasWork ? endNanos : endNanos + idleInterval.minus(INTERVAL).toNanos();
    }
  }
}
