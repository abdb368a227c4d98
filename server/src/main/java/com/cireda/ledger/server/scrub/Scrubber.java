package com.cireda.ledger.server.scrub;

import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.scheduling.PreemptibleThreads;
import com.cireda.ledger.server.transport.wire.ScrubReply;
import com.cireda.ledger.server.transport.wire.ScrubRequest;
import com.cireda.ledger.store.ContentScan;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.store.StoreException;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the stored content of this node's replicas with that of their peers: after a store is
 * opened, and then daily. The rolling digests cover only what was written, so they miss an edited
 * store and a fault in a drain, merge or compaction (journal/scrubber.md).
 *
 * <p>A node whose store is due names a system time just ahead. Every replica hashes one range of
 * its content as of that time, collects the others' hashes and judges only itself.
 */
public final class Scrubber {
  /** Sends a request to the {@link #handleRequest} of another node. */
  @FunctionalInterface
  public interface Transport {
    CompletableFuture<ScrubReply> sendRequest(NodeAddress peer, ScrubRequest request);
  }

  /** The delay between calls of {@link #runStep}. */
  public static final Duration STEP_DELAY = Duration.ofMillis(100);

  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  /** Limits hashing to 5% of each of its threads. */
  private static final Duration STEP_BUDGET = STEP_DELAY.dividedBy(20);

  /** Lets the peers learn of a scrub before they pass its system time. */
  private static final long LEAD_MICROS = TimeUnit.MICROSECONDS.convert(STEP_DELAY.multipliedBy(5));

  private static final int MAX_RUNNING_COUNT = 8;

  /** A replica that hashes more slowly than the majority must not accumulate snapshots. */
  private static final int MAX_ACCEPTED_COUNT = 8 * MAX_RUNNING_COUNT;

  /** Bounds the time for which a snapshot is held, and the work that a restart repeats. */
  private static final long RANGE_BYTES = 64 << 20;

  /** Keeps a pass at a few hours as the stores grow. */
  private static final long STORED_BYTES_PER_THREAD = 32L << 30;

  private final long rangeBytes;
  private final long storedBytesPerThread;

  /** Its threads exist only while they are in use, so it needs no closing. */
  private final Executor hashThreads =
      Executors.newCachedThreadPool(PreemptibleThreads.createLowPriorityFactory("scrubber-hash-"));

  private final Supplier<List<ScrubTarget>> targetSource;
  private final Transport transport;
  private final Cache<ScrubRequest, ScrubReply> replies =
      Caffeine.newBuilder()
          .expireAfterAccess(Duration.ofMinutes(1))
          .executor(Runnable::run)
          .build();
  private final Queue<ScrubRequest> invitations = new ConcurrentLinkedQueue<>();
  private final Map<Store, ScrubProgress> progressByStore =
      Collections.synchronizedMap(new WeakHashMap<>());

  // Used only by runStep.
  private final List<Scrub> running = new ArrayList<>();

  public Scrubber(Supplier<List<ScrubTarget>> targetSource, Transport transport) {
    this(targetSource, transport, RANGE_BYTES, STORED_BYTES_PER_THREAD);
  }

  Scrubber(
      Supplier<List<ScrubTarget>> targetSource,
      Transport transport,
      long rangeBytes,
      long storedBytesPerThread) {
    this.rangeBytes = rangeBytes;
    this.storedBytesPerThread = storedBytesPerThread;
    this.targetSource = targetSource;
    this.transport = transport;
  }

  /** Returns the result of the last comparison of {@code store}. Does not block. */
  public Finding getFinding(Store store) {
    ScrubProgress progress = progressByStore.get(store);
    return progress == null ? Finding.NO_DIFFERENCE : progress.getFinding();
  }

  /** Counts the stores that have peers and were not compared with one since they were opened. */
  public long countUnscrubbedStores() {
    return targetSource.get().stream()
        .filter(target -> !target.peers().isEmpty())
        .map(target -> progressByStore.get(target.store()))
        .filter(progress -> progress == null || !progress.isCompared())
        .count();
  }

  /** Answers a peer. Does not block. */
  public ScrubReply handleRequest(ScrubRequest request) {
    return replies.get(
        request,
        _ -> {
          invitations.add(request);
          return Scrub.RUNNING;
        });
  }

  /** One thread calls this repeatedly. */
  public void runStep() {
    var targets = new HashMap<Integer, ScrubTarget>();
    targetSource.get().forEach(target -> targets.put(target.storeId(), target));
    while (!invitations.isEmpty()) {
      ScrubRequest request = invitations.remove();
      startScrub(request, targets.get(request.getStoreId()), /* isInitiator= */ false);
    }
    startDueScrubs(targets.values());
    var hashable = new ArrayList<Scrub>();
    for (Scrub scrub : List.copyOf(running)) {
      if (!advanceScrub(scrub, targets.get(scrub.request.getStoreId()), hashable)) {
        replies.asMap().replace(scrub.request, Scrub.RUNNING, Scrub.DECLINED);
        running.remove(scrub);
        scrub.close();
      }
    }
    if (!hashable.isEmpty()) {
      hashRanges(hashable, targets.values());
    }
  }

  private void hashRanges(List<Scrub> scrubs, Collection<ScrubTarget> targets) {
    long storedBytes = targets.stream().mapToLong(target -> target.store().getStoredBytes()).sum();
    var queue = new ConcurrentLinkedQueue<>(scrubs);
    Runnable task =
        () -> {
          long deadlineNanos = System.nanoTime() + STEP_BUDGET.toNanos();
          for (Scrub scrub = queue.poll(); scrub != null; scrub = queue.poll()) {
            scrub.hashContent(deadlineNanos);
            replies.put(scrub.request, scrub.getOwnReply());
          }
        };
    PreemptibleThreads.runCopiesAndJoin(
        task, Math.min(1 + storedBytes / storedBytesPerThread, scrubs.size()), hashThreads);
  }

  private ScrubProgress getProgress(Store store) {
    ScrubProgress progress = progressByStore.get(store);
    if (progress == null) {
      // Reads a file, so it must not hold the map's lock.
      progress = new ScrubProgress(store.getDirectory(), store.isEdited());
      progressByStore.put(store, progress);
    }
    return progress;
  }

  private void startDueScrubs(Collection<ScrubTarget> targets) {
    // Nodes that start together would otherwise each begin a scrub of the same stores.
    var shuffled = new ArrayList<>(targets);
    Collections.shuffle(shuffled);
    // An edited store answers nothing until it is compared.
    shuffled.sort(Comparator.comparing(target -> !target.store().isEdited()));
    shuffled.stream()
        .filter(target -> !target.peers().isEmpty())
        .filter(target -> getProgress(target.store()).isDue())
        .filter(target ->
            running.stream().noneMatch(scrub -> scrub.target.storeId() == target.storeId()))
        .limit(Math.max(0, MAX_RUNNING_COUNT - running.size()))
        .toList()
        .forEach(target -> {
          ScrubRequest request =
              ScrubRequest.newBuilder()
                  .setStoreId(target.storeId())
                  .setSystemTime(target.appliedTime() + LEAD_MICROS)
                  .setStart(getProgress(target.store()).getNextStart())
                  .build();
          if (replies.asMap().putIfAbsent(request, Scrub.RUNNING) == null) {
            startScrub(request, target, /* isInitiator= */ true);
          }
        });
  }

  private void startScrub(ScrubRequest request, @Nullable ScrubTarget target, boolean isInitiator) {
    ContentScan scan =
        target == null || running.size() >= MAX_ACCEPTED_COUNT
            ? null
            : target
                .store()
                .openContentScan(request.getSystemTime(), request.getStart(), rangeBytes);
    if (target == null || scan == null) {
      replies.put(request, Scrub.DECLINED);
    } else {
      running.add(new Scrub(request, target, scan, isInitiator));
    }
  }

  /**
   * Returns whether {@code scrub} needs another step. Adds it to {@code hashable} if it has rows to
   * hash.
   */
  private boolean advanceScrub(Scrub scrub, @Nullable ScrubTarget current, List<Scrub> hashable) {
    if (scrub.getOwnReply().equals(Scrub.DECLINED)
        || current == null
        || !current.store().equals(scrub.target.store())) {
      return false;
    }
    scrub.pollPeers(transport);
    try {
      if (!scrub.isFinished() && scrub.prepareHashing(current.appliedTime())) {
        hashable.add(scrub);
        return true;
      }
    } catch (StoreException _) {
      // The store is closed, or has recorded the failure for which its replica is replaced.
      return false;
    }
    if (!scrub.isFinished()) {
      return true;
    }
    recordFinding(scrub);
    return false;
  }

  private void recordFinding(Scrub scrub) {
    ScrubProgress progress = getProgress(scrub.target.store());
    Finding finding = scrub.decideFinding();
    if (finding == null) {
      progress.scheduleRetry();
    } else if (finding == Finding.NO_DIFFERENCE) {
      progress.recordAgreement(
          scrub.request.getStart(), scrub.getOwnReply().getNextStart(), scrub.isInitiator);
      if (progress.isCompared() && progress.getFinding() == Finding.NO_DIFFERENCE) {
        scrub.target.store().markVerified();
      }
    } else {
      if (progress.getFinding() != finding) {
        LOG.warn(
            "The content of store {} differs from another replica's: {}",
            scrub.target.storeId(),
            finding);
      }
      progress.recordDifference(scrub.request.getStart(), finding);
    }
  }
}
