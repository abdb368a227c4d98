package com.cireda.ledger.service.sync;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.DeviceAuthors;
import com.cireda.ledger.engine.catalog.LostIntervals;
import com.cireda.ledger.engine.catalog.Schedule;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.storage.CacheCounter;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.SigningKeys;
import com.cireda.ledger.service.advice.RenderedVersions;
import com.cireda.ledger.service.devices.SavedActions;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SyncCommit;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.HeldPackage;
import com.cireda.ledger.service.view.SyncReply;
import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The main job: one log entry saves a device's actions, decides them and issues its packages. */
public final class SyncService {
  /**
   * What a device wants to be told beyond its own notices and the recalls of its held packages.
   *
   * @param followsClinician whether notices cover the clinician's other devices, and conflicts
   * @param cited packages that the device no longer holds, but of which it keeps facts or summaries
   */
  public record Inbox(boolean followsClinician, List<HeldPackage> cited) {
    static final Inbox DEVICE_ONLY = new Inbox(false, List.of());
  }

  /**
   * A device's upload.
   *
   * @param actions with consecutive sequences from at least 1
   * @param noticesAfter the system time through which the device has its notices
   * @param statesCursor whether the device sent {@code noticesAfter}
   * @param lastVerdictTime the system time of the last verdict that the device retains, or zero
   * @param authorId the clinician who recorded all of {@code actions}, or empty if none is stated
   */
  public record Request(
      List<Action> actions,
      List<HeldPackage> held,
      boolean includePackages,
      long noticesAfter,
      boolean statesCursor,
      long lastVerdictTime,
      Inbox inbox,
      boolean includeCharts,
      String authorId) {
    /** Creates the request of a device that retains no verdict. */
    public Request(
        List<Action> actions, List<HeldPackage> held, boolean includePackages, long noticesAfter) {
      this(actions, held, includePackages, noticesAfter, true, 0, Inbox.DEVICE_ONLY, false, "");
    }

    /** Assumes that the device has the notices of the reply that carried its newest package. */
    public Request(List<Action> actions, List<HeldPackage> held, boolean includePackages) {
      this(
          actions,
          held,
          includePackages,
          held.stream()
              .mapToLong(item -> PackageIds.parseSystemTime(item.packageId()))
              .max()
              .orElse(Long.MAX_VALUE),
          false,
          0,
          Inbox.DEVICE_ONLY,
          false,
          "");
    }

    public Request withLastVerdictTime(long systemTime) {
      return new Request(
          actions,
          held,
          includePackages,
          noticesAfter,
          statesCursor,
          systemTime,
          inbox,
          includeCharts,
          authorId);
    }

    public Request withInbox(Inbox replacement) {
      return new Request(
          actions,
          held,
          includePackages,
          noticesAfter,
          statesCursor,
          lastVerdictTime,
          replacement,
          includeCharts,
          authorId);
    }

    public Request withAuthor(String clinicianId) {
      return withActions(actions, clinicianId);
    }

    private Request withActions(List<Action> replacement, String clinicianId) {
      return new Request(
          replacement,
          held,
          includePackages,
          noticesAfter,
          statesCursor,
          lastVerdictTime,
          inbox,
          includeCharts,
          clinicianId);
    }

    /** The token of {@code device} proves a stated author, which no lost package can. */
    Request applyAuthor(Snapshot snapshot, Principal device) {
      if (authorId.isEmpty()
          || snapshot.catalog().getLostIntervals().findLastInterval(snapshot.asOf()).isEmpty()
          || actions.stream().noneMatch(action -> TabletService.needsAuthor(snapshot, action))) {
        return this;
      }
      Credential credential = device.findValidCredential(snapshot);
      if (credential == null
          || !snapshot.getEnvironment().isEnabled(EngineFeature.STATED_AUTHORS)) {
        return this;
      }
      String author =
          credential.getClinicianId().equals(authorId) ? authorId : DeviceAuthors.UNPROVEN_AUTHOR;
      return withActions(
          actions.stream()
              .map(action -> TabletService.addAuthor(snapshot, action, author))
              .toList(),
          authorId);
    }

    public Request withoutPackages() {
      return new Request(
          actions,
          held,
          false,
          noticesAfter,
          statesCursor,
          lastVerdictTime,
          inbox,
          false,
          authorId);
    }

    public Request withCharts(boolean isRequested) {
      return new Request(
          actions,
          held,
          includePackages,
          noticesAfter,
          statesCursor,
          lastVerdictTime,
          inbox,
          isRequested && includePackages,
          authorId);
    }
  }

  private final Cluster cluster;
  private final Transactions transactions;

  public SyncService(Cluster cluster, Transactions transactions) {
    this.cluster = cluster;
    this.transactions = transactions;
  }

  /** As {@link #startSync}, for a thread that may block. */
  public SyncReply syncDevice(Principal device, Request request) {
    return syncDevice(device, request, _ -> {});
  }

  public SyncReply syncDevice(Principal device, Request request, RenderedVersions rendered) {
    return syncDevice(device, request, RenewalOffer.NONE, rendered);
  }

  public SyncReply syncDevice(
      Principal device, Request request, RenewalOffer offer, RenderedVersions rendered) {
    Request attributed = request.applyAuthor(transactions.getLocalSnapshot(), device);
    return runSync(new SyncPlan(device, attributed, offer, null), rendered);
  }

  /** Returns the executor of the calling request's blocking steps. */
  public Executor createRequestExecutor() {
    return cluster.createRequestExecutor();
  }

  public SigningKeys getSigningKeys(SyncReply reply) {
    return cluster.getCatalog().getCredentials().getSigningKeys(reply.systemTime());
  }

  /**
   * Returns when {@code packageId} was issued, or zero if the device's copies of its versions may
   * differ from a reply's: a restore has lost that history, or engine version 4 abridged them.
   */
  public long findIssueTime(String packageId) {
    long issuedAt = PackageIds.parseSystemTime(packageId);
    return cluster.getCatalog().getLostIntervals().findInterval(issuedAt, Long.MAX_VALUE) == null
            && issuedAt
                >= cluster
                    .getCatalog()
                    .getEnvironments()
                    .findStartTime(EngineFeature.RELEASE_0_5_WRITES)
        ? issuedAt
        : 0;
  }

  /**
   * Syncs without actions, and issues the package of the caseload's only member that passes {@code
   * filter}. Otherwise fails with {@code NOT_FOUND} and records nothing.
   */
  public SyncReply issuePackage(Principal device, Predicate<String> filter) {
    return runSync(
        new SyncPlan(device, new Request(List.of(), List.of(), true), RenewalOffer.NONE, filter),
        _ -> {});
  }

  private SyncReply runSync(SyncPlan plan, RenderedVersions rendered) {
    try {
      return startSync(plan, rendered, cluster::startBlockingTask).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /**
   * Runs a sync on {@code eventLoop}, the calling thread, which it leaves only to read partitions.
   * Fails with {@code UNAVAILABLE} only if nothing was saved. The reply leaves out the content of
   * the packages' versions that are {@code rendered}.
   */
  public CompletableFuture<SyncReply> startSync(
      Principal device, Request request, RenderedVersions rendered, Executor eventLoop) {
    return startSync(device, request, RenewalOffer.NONE, rendered, eventLoop);
  }

  public CompletableFuture<SyncReply> startSync(
      Principal device,
      Request request,
      RenewalOffer offer,
      RenderedVersions rendered,
      Executor eventLoop) {
    Snapshot local = transactions.getLocalSnapshot();
    Optional<SequenceReuseCheck> reuseCheck =
        SequenceReuseCheck.findCheck(local, device.id(), request);
    CompletableFuture<SyncReply> reply =
        startSync(
            new SyncPlan(device, request.applyAuthor(local, device), offer, null),
            rendered,
            eventLoop);
    return reuseCheck
        .map(check ->
            reply
                .thenCompose(result ->
                    runAfterCommit(() ->
                        CompletableFuture.supplyAsync(
                            () -> runCheck(check, result), cluster.createRequestExecutor())))
                .thenApplyAsync(Function.identity(), eventLoop))
        .orElse(reply);
  }

  /**
   * Runs after the sync, so that a refused one applies nothing. A failure makes the client resend.
   */
  private SyncReply runCheck(SequenceReuseCheck check, SyncReply reply) {
    try {
      check.raiseReview(
          cluster, transactions.beginRead(Principal.ROOT, OptionalLong.of(reply.systemTime())));
    } catch (LedgerException e) {
      // After an incomplete reply the client keeps its cursors, so its next sync is checked too.
      if (reply.complete()) {
        throw e;
      }
    }
    return reply;
  }

  /**
   * Runs a {@code step} that follows a sync's commit. Its refusal would tell the device that
   * nothing was saved, so it becomes {@code OUTCOME_UNKNOWN}.
   */
  public static <T> CompletableFuture<T> runAfterCommit(Supplier<CompletableFuture<T>> step) {
    return CompletableFuture.completedFuture(step)
        .thenCompose(Supplier::get)
        .exceptionallyCompose(failure ->
            CompletableFuture.failedFuture(
                failure.getCause() instanceof LedgerException refusal
                    ? createUnknownOutcome(refusal)
                    : failure));
  }

  public static LedgerException createUnknownOutcome(RuntimeException cause) {
    return new LedgerException(
        Code.OUTCOME_UNKNOWN, "the sync is saved, but its reply failed: " + cause.getMessage());
  }

  private CompletableFuture<SyncReply> startSync(
      SyncPlan plan, RenderedVersions rendered, Executor eventLoop) {
    Executor workers = cluster.createRequestExecutor();
    return cacheCaseload(plan, workers, eventLoop)
        .thenComposeAsync(
            _ -> commitPlan(plan, workers), needsMatchSearch(plan) ? workers : Runnable::run)
        .thenComposeAsync(
            commit ->
                runAfterCommit(() -> assembleReply(plan, commit, rendered, eventLoop, workers)),
            eventLoop);
  }

  /** Reads on a worker what the plan and the reply would otherwise read on {@code eventLoop}. */
  private CompletableFuture<?> cacheCaseload(SyncPlan plan, Executor workers, Executor eventLoop) {
    Snapshot snapshot = transactions.getLocalSnapshot();
    Schedule schedule = snapshot.catalog().getSchedule();
    Credential device =
        snapshot
            .catalog()
            .getCredentials()
            .get(Credential.Kind.DEVICE, plan.getDeviceId(), snapshot.asOf());
    if (device != null && plan.getRequest().includePackages()) {
      schedule.recordSync(device.getClinicianId(), snapshot.asOf());
      if (!schedule.isCaseloadCached(device.getClinicianId(), snapshot.asOf())) {
        return CompletableFuture.runAsync(
                () -> schedule.cacheCaseload(device.getClinicianId(), snapshot.asOf()), workers)
            .thenRunAsync(() -> {}, eventLoop);
      }
    }
    return CompletableFuture.completedFuture(true);
  }

  /** Whether checking the offered packages may read the store. */
  private boolean needsMatchSearch(SyncPlan plan) {
    Catalog catalog = cluster.getCatalog();
    long asOf = catalog.getPosition().systemTime();
    return Iterables.any(
        plan.getOffer().packagesByMember().keySet(),
        memberId -> catalog.getProbableMatches().mayHaveMatches(memberId, asOf));
  }

  /** The plan authenticates its device itself. */
  private CompletableFuture<SyncCommit> commitPlan(SyncPlan plan, Executor workers) {
    Proposal proposal;
    try {
      proposal =
          plan.findSequenceBreak() == 0 && findLostInterval(plan) == null
              ? transactions.planLocally(Principal.ROOT, plan::createLocalProposal)
              : null;
    } catch (LedgerException _) {
      // The local catalog may be outdated, so the refusal needs confirmation.
      proposal = null;
    }
    if (proposal == null) {
      return replanAfter(0, plan, workers);
    }
    return cluster
        .submitSync(proposal)
        .thenCompose(result ->
            result.commit().admitted()
                ? CompletableFuture.completedFuture(result)
                : replanAfter(result.commit().position().index(), plan, workers));
  }

  private CompletableFuture<SyncCommit> replanAfter(long index, SyncPlan plan, Executor workers) {
    return CompletableFuture.supplyAsync(
        () -> {
          checkLastVerdict(plan);
          checkSequences(plan);
          cluster.awaitCatalog(index);
          Position position = transactions.commitPlan(Principal.ROOT, plan::createProposal);
          return new SyncCommit(new Cluster.Commit(position, true), Map.of());
        },
        workers);
  }

  private LostIntervals.@Nullable Interval findLostInterval(SyncPlan plan) {
    return cluster
        .getCatalog()
        .getLostIntervals()
        .findInterval(plan.getRequest().lastVerdictTime(), Long.MAX_VALUE);
  }

  /** The cursor does not show a loss once another installation has used the lost sequences. */
  private void checkLastVerdict(SyncPlan plan) {
    LostIntervals.Interval lost = findLostInterval(plan);
    if (lost != null) {
      Snapshot latest = transactions.beginRead(Principal.ROOT, OptionalLong.empty());
      plan.authenticateDevice(latest);
      throw new LedgerException(
          Code.LOST_SYSTEM_TIME,
          "lastVerdictTime is after the restored backup of "
              + Transactions.formatTime(lost.backupTime())
              + "; resend the actions after acknowledgedThrough",
          new SavedActions(latest.rewindTo(lost.backupTime()), plan.getDeviceId()).readCursor());
    }
  }

  private void checkSequences(SyncPlan plan) {
    int index = plan.findSequenceBreak();
    if (index > 0) {
      long previous = plan.getRequest().actions().get(index - 1).getSequence();
      long sequence = plan.getRequest().actions().get(index).getSequence();
      Snapshot latest = transactions.beginRead(Principal.ROOT, OptionalLong.empty());
      plan.authenticateDevice(latest);
      throw new LedgerException(
          sequence > previous ? Code.SEQUENCE_GAP : Code.SEQUENCE_REUSED,
          "sequence " + sequence + " follows " + previous + " in the request",
          new SavedActions(latest, plan.getDeviceId()).readCursor());
    }
  }

  private CompletableFuture<SyncReply> assembleReply(
      SyncPlan plan,
      SyncCommit commit,
      RenderedVersions rendered,
      Executor eventLoop,
      Executor workers) {
    Position position = commit.commit().position();
    Supplier<SyncAssembly> assembly =
        Suppliers.memoize(() ->
            new SyncAssembly(plan, transactions.awaitSnapshot(position), commit, rendered, false));
    try {
      if (!plan.lacksVerdicts()
          && commit.rowsByPartition().size() == plan.countPartitions()
          && cluster.getCatalog().getPosition().index() >= position.index()
          && !assembly.get().needsReads()) {
        CacheCounter.REPLIES.recordLookup(true);
        return CompletableFuture.completedFuture(assembly.get().buildReply());
      }
    } catch (LedgerException _) {
      return CompletableFuture.completedFuture(createIncompleteReply(plan, position));
    }
    CacheCounter.REPLIES.recordLookup(false);
    return CompletableFuture.supplyAsync(
            () -> {
              if (plan.lacksVerdicts()) {
                return buildPartialReply(plan, commit, rendered);
              }
              try {
                return assembly.get().buildReply();
              } catch (LedgerException _) {
                return buildPartialReply(plan, commit, rendered);
              }
            },
            workers)
        .thenApplyAsync(Function.identity(), eventLoop);
  }

  /** Returns all recalls and the packages of the partitions that serve, if another has halted. */
  private SyncReply buildPartialReply(SyncPlan plan, SyncCommit commit, RenderedVersions rendered) {
    Position position = commit.commit().position();
    if (!plan.getRequest().includePackages()
        || plan.isUploadOnly()
        || IntStream.range(0, cluster.getCatalog().getPartitionCount())
            .noneMatch(cluster::isHalted)) {
      return createIncompleteReply(plan, position);
    }
    try {
      return new SyncAssembly(plan, transactions.awaitSnapshot(position), commit, rendered, true)
          .buildReply();
    } catch (LedgerException _) {
      return createIncompleteReply(plan, position);
    }
  }

  private static SyncReply createIncompleteReply(SyncPlan plan, Position position) {
    List<Action> actions = plan.getRequest().actions();
    if (actions.isEmpty() || plan.isBlocked()) {
      throw new LedgerException(Code.OUTCOME_UNKNOWN, "the packages were not ready in time");
    }
    return SyncReply.ofIncomplete(position.systemTime(), actions.getLast().getSequence());
  }
}
