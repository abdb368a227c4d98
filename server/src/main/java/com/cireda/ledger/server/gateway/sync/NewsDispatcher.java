package com.cireda.ledger.server.gateway.sync;

import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.service.devices.NewsDetector;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Holds the long polls of connected devices, and answers each when its device should sync. */
public final class NewsDispatcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NewsDispatcher.class);
  private static final long TICK_MILLIS = 500;

  /**
   * News for every device, as after a change of rules, causes at most 300 syncs a second per node.
   */
  private static final int MAX_SIGNALS_PER_TICK = 150;

  /**
   * A reconnecting device's earlier polls may not have ended yet, and installations may share an
   * id.
   */
  private static final int MAX_POLLS_PER_DEVICE = 4;

  private record Poll(
      NewsDetector.Watch watch, long deadlineNanos, CompletableFuture<Boolean> answer) {}

  private final Supplier<Predicate<NewsDetector.Watch>> newsReader;
  private final BooleanSupplier readiness;
  private final ListMultimap<String, Poll> pollsByDevice = LinkedListMultimap.create();
  private final ScheduledExecutorService timer =
      Executors.newScheduledThreadPool(2, Thread.ofPlatform().name("news-", 0).daemon().factory());

  public NewsDispatcher(
      Supplier<Predicate<NewsDetector.Watch>> newsReader, BooleanSupplier readiness) {
    this.newsReader = newsReader;
    this.readiness = readiness;
  }

  /** Polls expire on a thread of their own, because reading news waits for the partitions. */
  public void startTimers() {
    var _ =
        timer.scheduleWithFixedDelay(
            this::signalNews, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    var _ =
        timer.scheduleWithFixedDelay(
            this::expirePolls, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Completes with whether there is news. */
  public synchronized CompletableFuture<Boolean> startPoll(
      Principal device, long afterTime, Duration timeout) {
    List<Poll> polls = pollsByDevice.get(device.id());
    polls.add(
        new Poll(
            new NewsDetector.Watch(device, afterTime),
            System.nanoTime() + timeout.toNanos(),
            new CompletableFuture<>()));
    if (polls.size() > MAX_POLLS_PER_DEVICE) {
      polls
          .removeFirst()
          .answer()
          .completeExceptionally(
              Problem.OVERLOADED.toException(
                  "A device may have " + MAX_POLLS_PER_DEVICE + " polls at once"));
    }
    return polls.getLast().answer();
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  void signalNews() {
    try {
      List<Poll> polls = listPolls();
      if (!polls.isEmpty()) {
        Predicate<NewsDetector.Watch> hasNews = newsReader.get();
        polls.stream()
            .filter(poll -> hasNews.test(poll.watch()))
            .limit(MAX_SIGNALS_PER_TICK)
            .forEach(poll -> poll.answer().complete(true));
      }
    } catch (RuntimeException e) {
      LOG.atLevel(e instanceof LedgerException ? Level.DEBUG : Level.WARN)
          .log("The news for connected devices could not be read", e);
    }
  }

  /**
   * A node that is not ready would miss news. It refuses the next poll, which then goes elsewhere.
   */
  void expirePolls() {
    boolean isReady = readiness.getAsBoolean();
    long nowNanos = System.nanoTime();
    listPolls().stream()
        .filter(poll -> !isReady || nowNanos - poll.deadlineNanos() >= 0)
        .forEach(poll -> poll.answer().complete(false));
  }

  private synchronized List<Poll> listPolls() {
    pollsByDevice.values().removeIf(poll -> poll.answer().isDone());
    return List.copyOf(pollsByDevice.values());
  }
}
