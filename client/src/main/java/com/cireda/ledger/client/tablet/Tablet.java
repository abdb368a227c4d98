package com.cireda.ledger.client.tablet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.AccessReply;
import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.DeviceKeys;
import com.cireda.ledger.client.api.Finding;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Recommendation;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.client.compact.CompactJson;
import com.cireda.ledger.client.compact.DecodedReply;
import com.cireda.ledger.client.compact.HeldContent;
import com.cireda.ledger.client.compact.HeldPackages;
import com.cireda.ledger.client.compact.ReplyReader;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.UnavailableException;
import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A device that works offline. Thread-safe: decisions can be recorded while a sync runs. */
public final class Tablet {
  private static final int TEXT_BYTES_MAX = 16 * 1024;
  private static final int RESEND_COUNT_MAX = 8;
  private static final int HELD_COUNT_MAX = 10_000;
  private static final int READ_COUNT_MAX = 500;
  private static final Duration EXPIRED_RETENTION = Duration.ofDays(7);
  private static final Duration DOWNLOAD_SAVE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration CLOCK_TOLERANCE = Duration.ofMinutes(1);

  private final DeviceClient client;
  private final TabletStorage storage;
  private final InstantSource clock;
  private Outbox outbox;
  private PackageStore packages;
  private NoticeInbox notices;
  private List<DeviceKeys> deviceKeys;

  /** The clock's highest reading since the last download, so that packages never get younger. */
  private Instant latestDeviceTime;

  private long clockLagMillis;

  /** A failed save may have stored its state, with other sequences than those in memory. */
  private boolean hasFailedSave;

  /** Packages up to this system time were issued before a revocation or a reassignment. */
  private Instant accessEndTime = Instant.MIN;

  /** Serializes syncs. The monitor guards the state and is never held across a request. */
  private final ReentrantLock syncLock = new ReentrantLock();

  /** Guarded by {@link #syncLock}. */
  private BatchLimit batchLimit = new BatchLimit();

  /** Guarded by {@link #syncLock}. True while looking for a reused sequence. */
  private boolean sendsSingly;

  /** Guarded by {@link #syncLock}. As the next cursor, it confirms the recalls of that reply. */
  private @Nullable Instant lastReplacedReplyTime;

  private @Nullable Instant visitsOmittedFrom;

  /** Guarded by {@link #syncLock}. */
  private ResumeLimit resumeLimit = new ResumeLimit(Duration.ZERO);

  /**
   * Guarded by {@link #syncLock}. After a failed verification, a sync relies on no stored key or
   * content.
   */
  private boolean distrustsStore;

  /** Guarded by {@link #syncLock}. When the last reply began, from which its packages age. */
  private Instant replyDeviceTime = Instant.EPOCH;

  /**
   * Guarded by {@link #syncLock}. The access that the running sync requests, until its result
   * arrives.
   */
  private Wire.Incremental.@Nullable Access access;

  private Wire.IncrementalReply.AccessResult accessResult =
      Wire.IncrementalReply.AccessResult.getDefaultInstance();

  /** Recalled packages that are still stored. A sync without them would confirm their deletion. */
  private final Set<SyncRequest.Held> undeleted = new LinkedHashSet<>();

  public Tablet(DeviceClient client, TabletStorage storage, InstantSource clock) {
    this.client = client;
    this.storage = storage;
    this.clock = clock;
    TabletState state = storage.loadState();
    outbox = new Outbox(state);
    packages = PackageStore.loadStored(client.getDeviceId(), state);
    notices = state.notices();
    deviceKeys = state.deviceKeys();
    latestDeviceTime = state.latestDeviceTime();
    clockLagMillis = state.clockLagMillis();
  }

  public synchronized List<PackageView> getPackages() {
    Function<MemberPackage, PackageView> factory = createViewFactory();
    return packages.getPackages().stream().map(factory).toList();
  }

  public synchronized Optional<PackageView> findPackage(String memberId) {
    Function<MemberPackage, PackageView> factory = createViewFactory();
    return packages.findPackage(memberId).map(factory);
  }

  /** Reads the clock, deletes long-expired packages, and stores a reading that ages any other. */
  private Function<MemberPackage, PackageView> createViewFactory() {
    Instant deviceTime = clock.instant();
    Instant previous = latestDeviceTime.plusMillis(clockLagMillis);
    if (!deviceTime.isAfter(latestDeviceTime)) {
      boolean wasSetBack = deviceTime.plus(CLOCK_TOLERANCE).isBefore(latestDeviceTime);
      return held -> new PackageView(held, previous, wasSetBack, packages.isOutdated(held));
    }
    latestDeviceTime = deviceTime;
    Instant now = deviceTime.plusMillis(clockLagMillis);
    if (undeleted.addAll(
            packages.removePackages(held -> now.isAfter(held.expiresAt().plus(EXPIRED_RETENTION))))
        || packages.getPackages().stream()
            .anyMatch(held -> new PackageView(held, now).hasAgedSince(previous))) {
      saveState(outbox, packages);
    }
    return held -> new PackageView(held, now, false, packages.isOutdated(held));
  }

  /** Returns the applied decisions that were later undermined, until they are marked as read. */
  public synchronized List<SyncReply.Notice> getUnreadNotices() {
    return notices.unread().stream().filter(notice -> notice.reason() == null).toList();
  }

  /** Returns the clinician's unapplied decisions on any device, until they are marked as read. */
  public synchronized List<SyncReply.Notice> getUnreadConflicts() {
    return notices.unread().stream().filter(notice -> notice.reason() != null).toList();
  }

  /** Hides {@code notice} here, and after the next sync from the clinician's other devices. */
  public synchronized void markNoticeRead(SyncReply.Notice notice) {
    saveState(
        outbox,
        packages,
        notices.withRead(notice, client.getDeviceId()),
        latestDeviceTime,
        clockLagMillis);
  }

  /** Returns the current clinician's pending and retained actions, in sequence order. */
  public synchronized List<OutboxEntry> getOutbox() {
    return outbox.getEntries().stream()
        .filter(entry -> entry.earlierClinicianId() == null)
        .toList();
  }

  /** Returns the current clinician's actions that have no verdict. */
  public synchronized List<Action> getPendingActions() {
    return getOutbox().stream()
        .filter(entry -> entry.result() == null)
        .map(OutboxEntry::action)
        .toList();
  }

  /** Counts the actions without a verdict, including those of earlier clinicians. */
  public synchronized int countPendingActions() {
    return outbox.getPendingActions().size();
  }

  /**
   * Durably queues a decision on {@code recommendation} as {@code shown} presented it.
   *
   * @throws IllegalArgumentException if the reason or the note exceeds 16 KiB
   * @throws IllegalStateException if a sync has found a revocation or reassignment since {@code
   *     shown}
   */
  public synchronized Action recordDecision(
      MemberPackage shown, Recommendation recommendation, Decision decision) {

    checkText("overrideReason", decision.overrideReason());
    checkText("note", decision.note());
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
    return queueAction(shown, action);
  }

  /** As {@link #recordDecision}, for a finding about the member of {@code shown}. */
  public synchronized Action recordFinding(MemberPackage shown, Finding finding) {
    Instant now = clock.instant().truncatedTo(ChronoUnit.MILLIS);
    return queueAction(
        shown,
        Action.ofFinding(
            outbox.getLastSequence() + 1,
            shown,
            "observe",
            now,
            finding.withDefaultTime(now.plusMillis(clockLagMillis))));
  }

  /** Queues the withdrawal of the clinician's own mistaken {@code finding}. */
  public synchronized Action retractFinding(MemberPackage shown, Finding finding) {
    return queueAction(
        shown,
        Action.ofFinding(
            outbox.getLastSequence() + 1,
            shown,
            "retract",
            clock.instant().truncatedTo(ChronoUnit.MILLIS),
            finding));
  }

  private synchronized Action queueAction(MemberPackage shown, Action action) {
    if (!shown.systemTime().isAfter(accessEndTime)) {
      throw new IllegalStateException(
          "the access of this package's clinician to device "
              + client.getDeviceId()
              + " has ended");
    }
    if (hasFailedSave) {
      saveState(outbox, packages);
    }
    storage.appendAction(action);
    outbox.addAction(action);
    return action;
  }

  private static void checkText(String field, @Nullable String text) {
    if (text != null && text.getBytes(UTF_8).length > TEXT_BYTES_MAX) {
      throw new IllegalArgumentException(field + " exceeds " + TEXT_BYTES_MAX + " bytes of UTF-8");
    }
  }

  /**
   * Uploads the outbox, and renews or replaces the packages. An incomplete sync keeps what has
   * arrived.
   */
  public SyncReport sync() {
    return runSync(true);
  }

  /**
   * Returns true as soon as a sync would bring a critical alert, a recall or a changed visit, and
   * false after {@code timeout}.
   */
  public boolean awaitNews(Duration timeout) throws InterruptedException {
    Instant downloadTime;
    synchronized (this) {
      downloadTime = packages.getDownloadTime();
    }
    return client.awaitNews(downloadTime, timeout);
  }

  /** Uploads the outbox and applies recalls, without downloading packages. */
  public SyncReport uploadActions() {
    return runSync(false);
  }

  /**
   * Syncs, and downloads the person whom {@code cited} was for, as {@link
   * DeviceClient#requestAccess} would.
   *
   * @throws ApiException if the access is refused; a failure of the sync is thrown too
   */
  public AccessReply syncWithAccess(
      SyncRequest.Held cited, @Nullable String visitId, String reason) {
    var wire =
        Wire.Incremental.Access.newBuilder()
            .setMemberId(cited.memberId())
            .setPackageId(cited.packageId())
            .setReason(reason);
    return runAccessSync((visitId == null ? wire : wire.setVisitId(visitId)).build());
  }

  /** The same for any member without a visit. */
  public void syncWithAccess(String memberId, String reason) {
    var _ =
        runAccessSync(
            Wire.Incremental.Access.newBuilder().setMemberId(memberId).setReason(reason).build());
  }

  private AccessReply runAccessSync(Wire.Incremental.Access requested) {
    syncLock.lock();
    try {
      access = requested;
      RuntimeException failure = sync().failure();
      if (failure != null) {
        throw failure;
      }
      if (access != null) {
        throw new IllegalStateException(
            "device " + client.getDeviceId() + " was reassigned, and needs a new token");
      }
      byte[] json = Json.encode(CompactJson.convertMessage(accessResult));
      return new Reply(
              accessResult.hasStatus() ? accessResult.getStatus() : 200, Duration.ZERO, false, json)
          .requireSuccess()
          .parseBody(AccessReply.class);
    } finally {
      access = null;
      syncLock.unlock();
    }
  }

  private SyncReport runSync(boolean download) {
    List<SyncReply.Result> results = new ArrayList<>();
    List<SyncReply.Recall> recalls = new ArrayList<>();
    syncLock.lock();
    try {
      batchLimit = new BatchLimit();
      resumeLimit = new ResumeLimit(client.getRequestTimeout());
      sendsSingly = false;
      int resendCount = 0;
      while (resendCount <= RESEND_COUNT_MAX) {
        switch (sendSync(download, results, recalls)) {
          case COMPLETE -> {
            storeDeviceKeys();
            return new SyncReport(null, results, recalls, visitsOmittedFrom);
          }
          case HALTED -> {
            return new SyncReport(
                new IllegalStateException(
                    "a partition has halted; only the other members' packages have arrived"),
                results,
                recalls,
                null);
          }
          case PARTIAL -> resendCount = 0;
          case RESEND -> ResumeLimit.backOff(resendCount++);
        }
      }
      return new SyncReport(
          new IllegalStateException(
              "verdicts are still missing after " + RESEND_COUNT_MAX + " resends"),
          results,
          recalls,
          null);
    } catch (ApiException
        | UnavailableException
        | InvalidPackageException
        | UncheckedIOException e) {
      distrustsStore |= e instanceof InvalidPackageException;
      return new SyncReport(e, results, recalls, null);
    } finally {
      syncLock.unlock();
    }
  }

  /**
   * Uploads, under their own device id and clinician, the actions in the storage of a device id
   * that this tablet had earlier, and those that a restore has lost. No other {@code Tablet} may
   * use it.
   */
  public SyncReport relayActions(TabletStorage earlierStorage) {
    try {
      new ActionRelay(client, earlierStorage).uploadActions();
      return new SyncReport(null, List.of(), List.of(), null);
    } catch (ApiException | UnavailableException | IllegalStateException | UncheckedIOException e) {
      return new SyncReport(e, List.of(), List.of(), null);
    }
  }

  /** Takes one request for each new clinician. */
  private void storeDeviceKeys() {
    if (notices.clinicianId() == null
        || (!deviceKeys.isEmpty()
            && deviceKeys.getLast().clinicianId().equals(notices.clinicianId()))) {
      return;
    }
    try {
      DeviceKeys fetched = client.fetchDeviceKeys();
      synchronized (this) {
        deviceKeys =
            Stream.concat(
                    deviceKeys.stream()
                        .filter(keys -> !keys.clinicianId().equals(fetched.clinicianId())),
                    Stream.of(fetched))
                .toList();
        saveState(outbox, packages);
      }
    } catch (ApiException | UnavailableException _) {
      // The sync itself is complete, and the next one asks again.
    }
  }

  /** An intermediary's 401 must not delete anything. */
  private static boolean isTokenRefusal(ApiException failure) {
    return failure.getProblem().path("status").asInt() == 401
        && failure.getCode().equals("unauthenticated");
  }

  private synchronized void applyRevocation() {
    switchClinician(notices.clinicianId());
  }

  /** One request of a sync, and the lists of that sync's report. */
  private record Exchange(
      SyncRequest request,
      HeldPackages held,
      int readCount,
      long sentThrough,
      boolean isLastBatch,
      List<SyncReply.Result> results,
      List<SyncReply.Recall> recalls,
      boolean isPartial) {
    /** Its reply has no verdicts or notices, and only the packages of the partitions that serve. */
    Exchange toPartial() {
      long beforeActions =
          request.actions().isEmpty() ? sentThrough : request.actions().getFirst().sequence() - 1;
      return new Exchange(request, held, 0, beforeActions, isLastBatch, results, recalls, true);
    }
  }

  private enum Progress {
    COMPLETE,
    HALTED,
    PARTIAL,
    RESEND
  }

  private Progress sendSync(
      boolean download, List<SyncReply.Result> results, List<SyncReply.Recall> recalls) {
    SyncRequest request;
    HeldPackages held;
    Wire.Incremental incremental;
    BatchLimit.Batch batch;
    boolean lastBatch;
    long sentThrough;
    synchronized (this) {
      List<Action> pending = outbox.getPendingActions();
      batch = batchLimit.selectBatch(sendsSingly ? pending.stream().limit(1).toList() : pending);
      List<Action> actions = batch.actions();
      lastBatch =
          actions.size() == pending.size()
              && CompactCodec.canEncode(new SyncRequest(actions, List.of(), null));
      sentThrough = actions.isEmpty() ? outbox.getLastSequence() : actions.getLast().sequence();
      request =
          new SyncRequest(
              actions,
              joinPackages(packages.getHeld().stream(), undeleted.stream()),
              download && lastBatch ? null : "none",
              Objects.requireNonNullElse(lastReplacedReplyTime, notices.getCursor()),
              outbox.findLastVerdict().map(SyncReply.Result::systemTime).orElse(null),
              joinPackages(outbox.streamCited(), notices.streamCited()),
              /* clinicianNotices= */ true,
              /* chart= */ true);
      held =
          request.packages() == null && !distrustsStore
              ? packages.createOffer()
              : HeldPackages.NONE;
      incremental = createIncremental(lastBatch);
    }
    var exchange =
        new Exchange(
            request,
            held,
            incremental.getReadNoticesCount(),
            sentThrough,
            lastBatch,
            results,
            recalls,
            false);
    ReplyReader reader;
    try {
      if (!CompactCodec.canEncode(request)) {
        DecodedReply decoded = client.sendCompactSync(request, HeldContent.NONE);
        return processReply(
            exchange,
            decoded.body(),
            decoded.isComplete(),
            () -> storeReply(exchange, decoded.body(), packages));
      }
      long startNanos = System.nanoTime();
      reader = client.openSync(request, held, incremental);
      batchLimit.recordSuccess(batch, Duration.ofNanos(System.nanoTime() - startNanos));
    } catch (UnavailableException e) {
      if (!e.isSplitAdvised()) {
        throw e;
      }
      batchLimit.recordFailure(batch);
      return Progress.PARTIAL;
    } catch (ApiException e) {
      if (isTokenRefusal(e)) {
        applyRevocation();
      }
      if (e.getStatus() == 413 && batch.actions().size() > 1) {
        batchLimit.recordFailure(batch);
        return Progress.PARTIAL;
      }
      return switch (e.getCode()) {
        case "lostSystemTime" -> rewindLostVerdicts(getAcknowledgedThrough(e));
        case "sequenceGap" -> rewindOutbox(getAcknowledgedThrough(e));
        case "sequenceReused" -> resolveReuse(request, getAcknowledgedThrough(e));
        default -> throw e;
      };
    }
    replyDeviceTime = clock.instant();
    try (reader) {
      Wire.IncrementalReply.Head head = reader.readHead();
      SyncReply reply =
          Json.MAPPER.convertValue(CompactJson.convertReply(head.getReply()), SyncReply.class);
      if (head.hasAccess()) {
        access = null;
        accessResult = head.getAccess();
      }
      if (head.getReply().hasUnavailableCount()) {
        Exchange partial = exchange.toPartial();
        return processReply(
            partial, reply, false, () -> receivePackages(partial, reply, head, reader));
      }
      return processReply(
          exchange,
          reply,
          reader.isComplete(),
          request.packages() == null
              ? () -> receivePackages(exchange, reply, head, reader)
              : () -> storeReply(exchange, reply, packages));
    } catch (UnavailableException truncation) {
      resumeLimit.awaitResume(truncation);
      return Progress.PARTIAL;
    }
  }

  private synchronized Wire.Incremental createIncremental(boolean isLastBatch) {
    var wire =
        Wire.Incremental.newBuilder().setKeySetTag(distrustsStore ? 0 : packages.getKeySetTag());
    if (!isLastBatch) {
      return wire.build();
    }
    notices.listUnsentReads().stream()
        .limit(READ_COUNT_MAX)
        .forEach(notice ->
            wire.addReadNoticesBuilder()
                .setDeviceId(Objects.requireNonNullElse(notice.deviceId(), client.getDeviceId()))
                .setSequence(notice.sequence())
                .setSystemTime(CompactCodec.toMicros(notice.systemTime())));
    return (access == null ? wire : wire.setAccess(access)).build();
  }

  /** Applies what must be deleted, and then calls {@code store} if the reply has every verdict. */
  private Progress processReply(
      Exchange exchange, SyncReply reply, boolean isComplete, Runnable store) {
    boolean isReassigned = applyReassignment(reply);
    if (reply.tokenReplaced()) {
      lastReplacedReplyTime = reply.systemTime();
      applyRevocation();
    }
    // A lost package stays valid; applyReply erases only the facts that were kept from it.
    List<SyncReply.Recall> deletions =
        reply.recalls().stream().filter(recall -> !recall.reason().equals("packageLost")).toList();
    exchange.recalls().addAll(deletions);
    deleteRecalled(deletions);
    if (reply.acknowledgedThrough() < exchange.sentThrough()) {
      return rewindOutbox(reply.acknowledgedThrough());
    }
    if (isReassigned) {
      return Progress.RESEND; // The request had the earlier clinician's noticesAfter.
    }
    if (exchange.isPartial()) {
      store.run();
      return Progress.HALTED;
    }
    boolean decided = isComplete && reply.results().size() == exchange.request().actions().size();
    if (!decided) {
      return Progress.RESEND;
    }
    store.run();
    visitsOmittedFrom = reply.visitsOmittedFrom();
    return exchange.isLastBatch() && (reply.tokenReplaced() || !hasUnsentReads())
        ? Progress.COMPLETE
        : Progress.PARTIAL;
  }

  private synchronized boolean hasUnsentReads() {
    return !notices.listUnsentReads().isEmpty();
  }

  private static List<SyncRequest.Held> joinPackages(
      Stream<SyncRequest.Held> first, Stream<SyncRequest.Held> second) {
    return Stream.concat(first, second).distinct().limit(HELD_COUNT_MAX).toList();
  }

  private List<SyncReply.Result> listOwnResults(SyncReply reply) {
    Set<Long> sequences =
        getPendingActions().stream().map(Action::sequence).collect(Collectors.toSet());
    return reply.results().stream()
        .filter(result -> sequences.contains(result.sequence()))
        .toList();
  }

  private synchronized Progress rewindOutbox(long acknowledgedThrough) {
    outbox.rewindTo(acknowledgedThrough);
    saveState(outbox, packages);
    return Progress.RESEND;
  }

  /** The last verdict is lost even if the backup has its sequence, so each call makes progress. */
  private synchronized Progress rewindLostVerdicts(long backupCursor) {
    rewindOutbox(Math.min(backupCursor, outbox.findLastVerdict().orElseThrow().sequence() - 1));
    return Progress.PARTIAL;
  }

  private synchronized Progress resolveReuse(SyncRequest refused, long acknowledgedThrough) {
    if (refused.actions().size() > 1) {
      // The batch may begin with actions that were saved without a reply, and must keep their
      // numbers.
      sendsSingly = true;
      return Progress.PARTIAL;
    }
    // The new numbers are durable before they are sent, or a restart would send the actions twice.
    Outbox resolved = outbox.copy();
    resolved.resolveReuse(acknowledgedThrough);
    saveState(resolved, packages);
    sendsSingly = refused.actions().getFirst().sequence() < acknowledgedThrough;
    return Progress.PARTIAL;
  }

  private static long getAcknowledgedThrough(ApiException refusal) {
    return refusal.getProblem().required("acknowledgedThrough").asLong();
  }

  /** Hides the earlier clinician's actions and notices, even if the reply is otherwise unusable. */
  private synchronized boolean applyReassignment(SyncReply reply) {
    String earlierId = notices.clinicianId();
    boolean isReassigned =
        earlierId == null
            ? reply.recalls().stream()
                .anyMatch(recall -> recall.reason().equals("deviceReassigned"))
            : reply.clinicianId() != null && !earlierId.equals(reply.clinicianId());
    if (isReassigned) {
      switchClinician(reply.clinicianId());
    }
    return isReassigned;
  }

  private synchronized void switchClinician(@Nullable String nextId) {
    accessEndTime =
        Collections.max(
            List.of(
                Objects.requireNonNullElse(notices.receivedThrough(), accessEndTime),
                packages.getDownloadTime()));
    // Without either id, the entries could never be revealed again.
    if (notices.clinicianId() != null || nextId != null) {
      outbox.hideEntries(Objects.requireNonNullElse(notices.clinicianId(), ""));
    }
    notices = notices.withClinician(nextId);
    // After a restore, the cluster does not know to whom a lost package was issued.
    deletePackages();
  }

  private synchronized void deletePackages() {
    undeleted.addAll(packages.removePackages(_ -> true));
    saveState(outbox, packages);
  }

  /** A recalled package must not be shown again, even if the rest of the reply is unusable. */
  private synchronized void deleteRecalled(List<SyncReply.Recall> recalls) {
    if (!recalls.isEmpty()) {
      recalls.forEach(
          recall -> undeleted.add(new SyncRequest.Held(recall.memberId(), recall.packageId())));
      var _ =
          packages.removePackages(
              held -> undeleted.contains(new SyncRequest.Held(held.memberId(), held.packageId())));
      outbox.eraseFacts(recalls);
      notices = notices.withoutRecalled(recalls);
      saveState(outbox, packages);
    }
  }

  /** Each package is usable once it is verified. If the first one is invalid, nothing is stored. */
  private void receivePackages(
      Exchange exchange, SyncReply reply, Wire.IncrementalReply.Head head, ReplyReader reader) {
    PackageStore store;
    synchronized (this) {
      store = packages.beginDownload(head, exchange.held().listRenewed(exchange.request(), head));
    }
    var manifestsBySignature = new HashMap<ByteString, Wire.Manifest>();
    long saveDueNanos = System.nanoTime();
    try {
      for (int missingCount = head.getPackageCount(); missingCount > 0; missingCount--) {
        resumeLimit.recordMissing(missingCount);
        Wire.PackageBundle signed = reader.readPackage();
        VerifiedPackage verified =
            VerifiedPackage.verifyEntry(
                signed,
                manifestsBySignature.computeIfAbsent(
                    signed.getSignature(), _ -> store.verifyManifest(signed)),
                exchange.held().expandEntry(signed.getEntries(0)));
        synchronized (this) {
          // The replaced package stays stored until the next save.
          store
              .findPackage(verified.issued().memberId())
              .ifPresent(replaced ->
                  undeleted.add(new SyncRequest.Held(replaced.memberId(), replaced.packageId())));
          store.putPackage(verified);
        }
        if (missingCount > 1 && System.nanoTime() - saveDueNanos >= 0) {
          saveDownload(exchange, reply, store);
          saveDueNanos = System.nanoTime() + DOWNLOAD_SAVE_INTERVAL.toNanos();
        }
      }
    } catch (UnavailableException truncation) {
      saveDownload(exchange, reply, store);
      throw truncation;
    }
    synchronized (this) {
      if (head.getReply().getUnavailableCount() == 0) {
        undeleted.addAll(store.removePackages(store::isOutdated));
      }
      saveDownload(exchange, reply, store);
    }
    distrustsStore = false;
  }

  private synchronized void saveDownload(Exchange exchange, SyncReply reply, PackageStore store) {
    if (packages.equals(store)) {
      saveState(outbox, store);
    } else {
      storeReply(exchange, reply, store);
    }
  }

  /**
   * Stores the verdicts together with {@code newPackages}, in which the packages that they outdate
   * are flagged.
   */
  private synchronized void storeReply(
      Exchange exchange, SyncReply reply, PackageStore newPackages) {
    List<SyncReply.Result> ownResults = listOwnResults(reply);
    Outbox newOutbox = outbox.copy();
    newOutbox.recordResults(reply);
    newOutbox.eraseFacts(reply.recalls());
    NoticeInbox newNotices = notices;
    if (!reply.tokenReplaced() && exchange.readCount() > 0) {
      newNotices =
          notices.withUnsentReads(
              notices.listUnsentReads().stream().skip(exchange.readCount()).toList());
    }
    newNotices = newNotices.withReply(reply, client.getDeviceId()).withoutRecalled(reply.recalls());
    if (!reply.tokenReplaced()) {
      newOutbox.revealEntries(reply.clinicianId());
      newNotices = exchange.isPartial() ? newNotices : newNotices.withCursor(reply.systemTime());
    }
    boolean hasPackages = exchange.request().packages() == null;
    Instant deviceTime = hasPackages ? clock.instant() : latestDeviceTime;

    long lagMillis =
        hasPackages
            ? Math.max(0, Duration.between(replyDeviceTime, reply.systemTime()).toMillis())
            : clockLagMillis;
    saveState(newOutbox, newPackages, newNotices, deviceTime, lagMillis);
    exchange.results().addAll(ownResults);
    if (!reply.results().isEmpty()) {
      resumeLimit.recordProgress();
    }
  }

  private synchronized void saveState(Outbox newOutbox, PackageStore newPackages) {
    saveState(newOutbox, newPackages, notices, latestDeviceTime, clockLagMillis);
  }

  /** Adopts the arguments only once they are durable. */
  private synchronized void saveState(
      Outbox newOutbox,
      PackageStore newPackages,
      NoticeInbox newNotices,
      Instant deviceTime,
      long lagMillis) {
    hasFailedSave = true;
    storage.saveState(
        new TabletState(
            newOutbox.getLastSequence(),
            newOutbox.getEntries(),
            newPackages.getJwsPackages(),
            newPackages.getKeys(),
            newPackages.getDownloadTime(),
            deviceTime,
            newNotices,
            newPackages.encodeDownload(),
            lagMillis,
            deviceKeys));
    hasFailedSave = false;
    clockLagMillis = lagMillis;
    undeleted.clear();
    notices = newNotices;
    outbox = newOutbox;
    packages = newPackages;
    latestDeviceTime = deviceTime;
  }
}
