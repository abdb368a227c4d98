package com.cireda.ledger.server.scrub;

import com.cireda.ledger.server.config.NodeAddress;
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
 * <p>A node whose store is due names a system time just ahead. Every replica hashes its content as
 * of that time, collects the others' hashes and judges only itself.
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

  /** Limits hashing to 5% of one thread. */
  private static final Duration STEP_BUDGET = STEP_DELAY.dividedBy(20);

  /** Lets the peers learn of a scrub before they pass its system time. */
  private static final long LEAD_MICROS = TimeUnit.MICROSECONDS.convert(STEP_DELAY.multipliedBy(5));

  private static final Duration SCRUB_INTERVAL = Duration.ofDays(1);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
  private static final int MAX_RUNNING_COUNT = 8;

  private final Supplier<List<ScrubTarget>> targetSource;
  private final Transport transport;
  private final Cache<ScrubRequest, ScrubReply> replies =
      Caffeine.newBuilder()
          .expireAfterAccess(Duration.ofMinutes(1))
          .executor(Runnable::run)
          .build();
  private final Queue<ScrubRequest> invitations = new ConcurrentLinkedQueue<>();
  private final Map<Store, Finding> findings = Collections.synchronizedMap(new WeakHashMap<>());

  // Used only by runStep.
  private final List<Scrub> running = new ArrayList<>();
  private final Map<Store, Long> dueNanos = new WeakHashMap<>();

  public Scrubber(Supplier<List<ScrubTarget>> targetSource, Transport transport) {
    this.targetSource = targetSource;
    this.transport = transport;
  }

  /** Returns the result of the last comparison of {@code store}. Does not block. */
  public Finding getFinding(Store store) {
    return findings.getOrDefault(store, Finding.NO_DIFFERENCE);
  }

  /** Counts the stores that have peers and were not compared with one since they were opened. */
  public long countUnscrubbedStores() {
    return targetSource.get().stream()
        .filter(target -> !target.peers().isEmpty() && !findings.containsKey(target.store()))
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
    acceptInvitations(targets);
    inviteForDueStores(targets.values());
    acceptInvitations(targets);
    long deadlineNanos = System.nanoTime() + STEP_BUDGET.toNanos();
    for (Scrub scrub : List.copyOf(running)) {
      if (!advanceScrub(scrub, targets.get(scrub.request.getStoreId()), deadlineNanos)) {
        replies.asMap().replace(scrub.request, Scrub.RUNNING, Scrub.DECLINED);
        running.remove(scrub);
        scrub.close();
      }
    }
  }

  private void inviteForDueStores(Collection<ScrubTarget> targets) {
    long nowNanos = System.nanoTime();
    // Nodes that start together would otherwise each begin a scrub of the same stores.
    var shuffled = new ArrayList<>(targets);
    Collections.shuffle(shuffled);
    // An edited store answers nothing until it is compared.
    shuffled.sort(Comparator.comparing(target -> !target.store().isEdited()));
    shuffled.stream()
        .filter(target -> !target.peers().isEmpty())
        .filter(target -> nowNanos - dueNanos.getOrDefault(target.store(), nowNanos) >= 0)
        .filter(target ->
            running.stream().noneMatch(scrub -> scrub.target.storeId() == target.storeId()))
        .limit(Math.max(0, MAX_RUNNING_COUNT - running.size()))
        .forEach(target ->
            handleRequest(
                ScrubRequest.newBuilder()
                    .setStoreId(target.storeId())
                    .setSystemTime(target.appliedTime() + LEAD_MICROS)
                    .build()));
  }

  private void acceptInvitations(Map<Integer, ScrubTarget> targets) {
    while (!invitations.isEmpty()) {
      ScrubRequest request = invitations.remove();
      ScrubTarget target = targets.get(request.getStoreId());
      ContentScan scan =
          target == null ? null : target.store().openContentScan(request.getSystemTime());
      if (target == null || scan == null) {
        replies.put(request, Scrub.DECLINED);
      } else {
        running.add(new Scrub(request, target, scan));
      }
    }
  }

  /** Returns whether {@code scrub} needs another step. */
  private boolean advanceScrub(Scrub scrub, @Nullable ScrubTarget current, long deadlineNanos) {
    if (current == null || !current.store().equals(scrub.target.store())) {
      return false;
    }
    scrub.pollPeers(transport);
    try {
      replies.put(scrub.request, scrub.hashContent(current.appliedTime(), deadlineNanos));
    } catch (StoreException _) {
      // The store is closed, or has recorded the failure for which its replica is replaced.
      return false;
    }
    if (!scrub.isFinished()) {
      return true;
    }
    recordFinding(current, scrub.decideFinding());
    return false;
  }

  private void recordFinding(ScrubTarget target, @Nullable Finding finding) {
    Duration delay = finding == Finding.NO_DIFFERENCE ? SCRUB_INTERVAL : RETRY_DELAY;
    dueNanos.put(target.store(), System.nanoTime() + delay.toNanos());
    if (finding == Finding.NO_DIFFERENCE) {
      target.store().markVerified();
    }
    if (finding != null
        && findings.put(target.store(), finding) != finding
        && finding != Finding.NO_DIFFERENCE) {
      LOG.warn(
          "The content of store {} differs from another replica's: {}", target.storeId(), finding);
    }
  }
}
