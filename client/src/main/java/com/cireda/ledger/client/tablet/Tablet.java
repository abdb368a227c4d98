package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.KeySet;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Recommendation;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.UnavailableException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/** A device that works offline. Thread-safe: decisions can be recorded while a sync runs. */
public final class Tablet {
  private static final int ACTIONS_PER_REQUEST = 1000;
  private static final int RESEND_COUNT_MAX = 8;
  private static final Duration KEY_MAX_AGE = Duration.ofHours(12);

  private final DeviceClient client;
  private final TabletStorage storage;
  private final InstantSource clock;
  private Outbox outbox;
  private final PackageStore packages;

  /** Serializes syncs. The monitor guards the state and is never held across a request. */
  private final ReentrantLock syncLock = new ReentrantLock();

  /** Guarded by {@link #syncLock}. 1 while looking for a reused sequence. */
  private int batchSize = ACTIONS_PER_REQUEST;

  public Tablet(DeviceClient client, TabletStorage storage, InstantSource clock) {
    this.client = client;
    this.storage = storage;
    this.clock = clock;
    TabletState state = storage.loadState();
    outbox = new Outbox(state);
    packages = new PackageStore(client.getDeviceId(), state);
  }

  public synchronized List<PackageView> getPackages() {
    return packages.getPackages().stream()
        .map(held -> new PackageView(held.payload(), clock.instant()))
        .toList();
  }

  public synchronized Optional<PackageView> findPackage(String memberId) {
    return packages.findPackage(memberId).map(payload -> new PackageView(payload, clock.instant()));
  }

  /** Returns pending actions and retained ones with their verdicts, in sequence order. */
  public synchronized List<OutboxEntry> getOutbox() {
    return outbox.getEntries();
  }

  public synchronized List<Action> getPendingActions() {
    return outbox.getPendingActions();
  }

  /** Durably queues a decision on {@code recommendation} as {@code shown} presented it. */
  public synchronized Action recordDecision(
      MemberPackage shown, Recommendation recommendation, Decision decision) {
    var action =
        new Action(
            outbox.getLastSequence() + 1,
            shown.memberId(),
            shown.packageId(),
            recommendation.recommendationId(),
            recommendation.version(),
            decision.kind(),
            clock.instant().truncatedTo(ChronoUnit.MILLIS),
            decision.overrideReason(),
            decision.note(),
            decision.deferUntil());
    storage.appendAction(action);
    outbox.addAction(action);
    return action;
  }

  /** Uploads the outbox and replaces the packages. An incomplete sync keeps both. */
  public SyncReport sync() {
    return runSync(true);
  }

  /** Uploads the outbox and applies recalls, without downloading packages. */
  public SyncReport uploadActions() {
    return runSync(false);
  }

  private SyncReport runSync(boolean download) {
    List<SyncReply.Result> results = new ArrayList<>();
    List<SyncReply.Recall> recalls = new ArrayList<>();
    syncLock.lock();
    try {
      batchSize = ACTIONS_PER_REQUEST;
      int resendCount = 0;
      while (resendCount <= RESEND_COUNT_MAX) {
        switch (sendSync(download, results, recalls)) {
          case COMPLETE -> {
            return new SyncReport(null, results, recalls);
          }
          case PARTIAL -> resendCount = 0;
          case RESEND ->
              LockSupport.parkNanos(
                  TimeUnit.MILLISECONDS.toNanos(
                      ThreadLocalRandom.current().nextLong(25, 50) << resendCount++));
        }
      }
      return new SyncReport(
          new IllegalStateException(
              "verdicts are still missing after " + RESEND_COUNT_MAX + " resends"),
          results,
          recalls);
    } catch (ApiException
        | UnavailableException
        | InvalidPackageException
        | UncheckedIOException e) {
      return new SyncReport(e, results, recalls);
    } finally {
      syncLock.unlock();
    }
  }

  private enum Progress {
    COMPLETE,
    PARTIAL,
    RESEND
  }

  private Progress sendSync(
      boolean download, List<SyncReply.Result> results, List<SyncReply.Recall> recalls) {
    SyncRequest request;
    boolean lastBatch;
    long sentThrough;
    synchronized (this) {
      List<Action> pending = outbox.getPendingActions();
      lastBatch = pending.size() <= batchSize;
      List<Action> batch = lastBatch ? pending : pending.subList(0, batchSize);
      sentThrough = batch.isEmpty() ? outbox.getLastSequence() : batch.getLast().sequence();
      request = new SyncRequest(batch, packages.getHeld(), download && lastBatch ? null : "none");
    }
    Reply httpReply;
    try {
      httpReply = client.sendSync(request);
    } catch (ApiException e) {
      return switch (e.getCode()) {
        case "sequenceGap" -> rewindOutbox(getAcknowledgedThrough(e));
        case "sequenceReused" -> resolveReuse(request, getAcknowledgedThrough(e));
        default -> throw e;
      };
    }
    SyncReply reply = httpReply.parseBody(SyncReply.class);
    if (reply.acknowledgedThrough() < sentThrough) {
      return rewindOutbox(reply.acknowledgedThrough());
    }
    results.addAll(reply.results());
    recalls.addAll(reply.recalls());
    boolean decided =
        httpReply.status() == 200 && reply.results().size() == request.actions().size();
    applyReply(reply, decided && request.packages() == null);
    if (!decided) {
      return Progress.RESEND;
    }
    return lastBatch ? Progress.COMPLETE : Progress.PARTIAL;
  }

  private synchronized Progress rewindOutbox(long acknowledgedThrough) {
    outbox.rewindTo(acknowledgedThrough);
    saveState();
    return Progress.RESEND;
  }

  private synchronized Progress resolveReuse(SyncRequest refused, long acknowledgedThrough) {
    if (refused.actions().size() > 1) {
      // The batch may begin with actions that were saved without a reply, and must keep their
      // numbers.
      batchSize = 1;
      return Progress.PARTIAL;
    }
    // The new numbers are durable before they are sent, or a restart would send the actions twice.
    var resolved = new Outbox(createState(outbox));
    resolved.resolveReuse(acknowledgedThrough);
    storage.saveState(createState(resolved));
    outbox = resolved;
    batchSize = ACTIONS_PER_REQUEST;
    return Progress.PARTIAL;
  }

  private static long getAcknowledgedThrough(ApiException refusal) {
    return refusal.getProblem().required("acknowledgedThrough").asLong();
  }

  /** Verdicts and recalls are saved even if the packages turn out to be invalid. */
  private void applyReply(SyncReply reply, boolean hasPackages) {
    synchronized (this) {
      outbox.recordResults(reply);
      packages.removeRecalled(reply.recalls());
    }
    try {
      if (hasPackages && !installWithCachedKeys(reply)) {
        KeySet keys = client.fetchKeys();
        synchronized (this) {
          packages.replaceKeys(keys, reply.systemTime());
          packages.replacePackages(reply.packages(), reply.systemTime());
        }
      }
    } finally {
      saveState();
    }
  }

  /** Returns false if the keys are old enough to hide a revocation, or may have been rotated. */
  private synchronized boolean installWithCachedKeys(SyncReply reply) {
    if (reply.systemTime().isAfter(packages.getKeysFetchedAt().plus(KEY_MAX_AGE))) {
      return false;
    }
    try {
      packages.replacePackages(reply.packages(), reply.systemTime());
      return true;
    } catch (InvalidPackageException _) {
      return false;
    }
  }

  private synchronized void saveState() {
    storage.saveState(createState(outbox));
  }

  private TabletState createState(Outbox savedOutbox) {
    return new TabletState(
        savedOutbox.getLastSequence(),
        savedOutbox.getEntries(),
        packages.getPackages().stream().map(PackageStore.Verified::signed).toList(),
        packages.getKeys(),
        packages.getKeysFetchedAt());
  }
}
