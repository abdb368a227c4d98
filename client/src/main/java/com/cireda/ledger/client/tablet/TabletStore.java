package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.DeviceKeys;
import com.cireda.ledger.client.api.Finding;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.compact.HeldPackages;
import com.cireda.ledger.protocol.Wire;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A tablet's state, and the changes that it goes through. Thread-safe: the monitor guards the
 * state, and is never held across a request.
 */
final class TabletStore {
  private static final int HELD_COUNT_MAX = 10_000;
  private static final Duration EXPIRED_RETENTION = Duration.ofDays(7);
  private static final Duration CLOCK_TOLERANCE = Duration.ofMinutes(1);

  /** A restart forgets at most this much of the clock's progress. */
  private static final Duration CLOCK_SAVE_INTERVAL = Duration.ofMinutes(5);

  /** The error of a clock that has been set by hand, perhaps in another time zone. */
  private static final Duration CORRECTION_TOLERANCE = Duration.ofDays(1);

  private final String deviceId;
  private final TabletStorage storage;
  private final InstantSource clock;
  private Outbox outbox;
  private PackageStore packages;
  private NoticeInbox notices;
  private List<DeviceKeys> deviceKeys;

  /** The clock's highest reading since the last download, so that packages never get younger. */
  private Instant latestDeviceTime;

  private Instant savedDeviceTime;
  private long clockLagMillis;
  private @Nullable Instant accessDeadline;

  /** A failed save may have stored its state, with other sequences than those in memory. */
  private boolean hasFailedSave;

  /** Packages up to this system time were issued before a revocation or a reassignment. */
  private Instant accessEndTime = Instant.MIN;

  /** Recalled packages that are still stored. A sync without them would confirm their deletion. */
  private final Set<SyncRequest.Held> undeleted = new LinkedHashSet<>();

  TabletStore(String deviceId, TabletStorage storage, InstantSource clock) {
    this.deviceId = deviceId;
    this.storage = new FencedStorage(storage);
    this.clock = clock;
    TabletState state = this.storage.loadState();
    outbox = new Outbox(state);
    packages = PackageStore.loadStored(deviceId, state);
    notices = state.notices();
    deviceKeys = state.deviceKeys();
    latestDeviceTime = state.latestDeviceTime();
    savedDeviceTime = latestDeviceTime;
    clockLagMillis = state.clockLagMillis();
    accessDeadline = state.accessDeadline();
  }

  synchronized List<PackageView> getPackages() {
    Function<MemberPackage, PackageView> factory = createViewFactory();
    return isPastDeadline(latestDeviceTime)
        ? List.of()
        : packages.getPackages().stream().map(factory).toList();
  }

  synchronized Optional<PackageView> findPackage(String memberId) {
    Function<MemberPackage, PackageView> factory = createViewFactory();
    return packages
        .findPackage(memberId)
        .filter(_ -> !isPastDeadline(latestDeviceTime))
        .map(factory);
  }

  synchronized boolean hasAccessExpired() {
    var _ = createViewFactory();
    return isPastDeadline(latestDeviceTime);
  }

  private boolean isPastDeadline(Instant deviceTime) {
    return accessDeadline != null && !deviceTime.isBefore(accessDeadline);
  }

  /** Reads the clock, deletes long-expired packages, and stores a reading that ages any other. */
  private Function<MemberPackage, PackageView> createViewFactory() {
    Instant deviceTime = clock.instant();
    // A fast clock may be corrected, so it only ages packages sooner.
    long lagMillis = Math.max(0, clockLagMillis);
    Instant previous = latestDeviceTime.plusMillis(lagMillis);
    if (!deviceTime.isAfter(latestDeviceTime)) {
      boolean wasSetBack = deviceTime.plus(CLOCK_TOLERANCE).isBefore(latestDeviceTime);
      return held -> new PackageView(held, previous, wasSetBack, packages.isOutdated(held));
    }
    latestDeviceTime = deviceTime;
    Instant now = deviceTime.plusMillis(lagMillis);
    // A clock that has reached the time of the download may have been corrected, and lag no more.
    Instant certainTime =
        deviceTime.plus(CORRECTION_TOLERANCE).isBefore(packages.getDownloadTime())
            ? now
            : deviceTime;
    if (undeleted.addAll(
            packages.removePackages(
                held -> certainTime.isAfter(held.expiresAt().plus(EXPIRED_RETENTION))))
        || isPastDeadline(deviceTime) != isPastDeadline(savedDeviceTime)
        || packages.getPackages().stream()
            .anyMatch(held -> new PackageView(held, now).hasAgedSince(previous))) {
      saveState(outbox, packages);
    } else if (isClockUnsaved()) {
      try {
        saveState(outbox, packages);
      } catch (UncheckedIOException _) {
        // The packages stay readable. The next action or sync reports the failure.
      }
    }
    return held -> new PackageView(held, now, false, packages.isOutdated(held));
  }

  private boolean isClockUnsaved() {
    return latestDeviceTime.isAfter(savedDeviceTime.plus(CLOCK_SAVE_INTERVAL));
  }

  synchronized NoticeInbox getNotices() {
    return notices;
  }

  synchronized Instant getCompleteDownloadTime() {
    return packages.getCompleteDownloadTime();
  }

  synchronized long getKeySetTag() {
    return packages.getKeySetTag();
  }

  synchronized HeldPackages createOffer() {
    return packages.createOffer();
  }

  synchronized long getLastSequence() {
    return outbox.getLastSequence();
  }

  /** Includes the actions of earlier clinicians. */
  synchronized List<Action> listAllPendingActions() {
    return List.copyOf(outbox.getPendingActions());
  }

  /**
   * Estimates the cluster's time at {@code deviceTime}. The result follows the earlier findings,
   * also while the clock is set back.
   */
  synchronized Instant estimateFindingTime(Instant deviceTime) {
    Instant estimate =
        Collections.max(List.of(deviceTime, latestDeviceTime)).plusMillis(clockLagMillis);
    // A later start was stated by the application, or read from a clock that a download corrected.
    Instant horizon = estimate.plus(CLOCK_SAVE_INTERVAL).plus(CLOCK_TOLERANCE);
    return outbox.getEntries().stream()
        .map(entry -> entry.action().observation())
        .filter(Objects::nonNull)
        .map(Finding::validFrom)
        .filter(start -> start != null && !start.isBefore(estimate) && start.isBefore(horizon))
        .max(Comparator.naturalOrder())
        .map(start -> start.plusMillis(1))
        .orElse(estimate);
  }

  synchronized void markNoticeRead(SyncReply.Notice notice) {
    saveState(
        outbox,
        packages,
        notices.withRead(notice, deviceId),
        latestDeviceTime,
        clockLagMillis,
        accessDeadline);
  }

  synchronized List<OutboxEntry> getOutbox() {
    return outbox.getEntries().stream()
        .filter(entry -> entry.earlierClinicianId() == null)
        .toList();
  }

  synchronized List<Action> getPendingActions() {
    return getOutbox().stream()
        .filter(entry -> entry.result() == null)
        .map(OutboxEntry::action)
        .toList();
  }

  /** Durably queues the action that {@code factory} creates for the next sequence. */
  synchronized Action queueAction(MemberPackage shown, LongFunction<Action> factory) {
    if (!shown.systemTime().isAfter(accessEndTime) || hasAccessExpired()) {
      throw new IllegalStateException(
          "the access of this package's clinician to device " + deviceId + " has ended");
    }
    if (hasFailedSave) {
      saveState(outbox, packages);
    }
    Action action = factory.apply(outbox.getLastSequence() + 1);
    storage.appendAction(action);
    outbox.addAction(action);
    return action;
  }

  /** {@code noticesAfter} replaces the stored cursor. */
  synchronized SyncRequest createRequest(
      List<Action> actions, boolean downloads, @Nullable Instant noticesAfter) {
    return new SyncRequest(
        actions,
        joinPackages(packages.getHeld().stream(), undeleted.stream()),
        downloads ? null : "none",
        Objects.requireNonNullElse(noticesAfter, notices.getCursor()),
        outbox.findLastVerdict().map(SyncReply.Result::systemTime).orElse(null),
        joinPackages(outbox.streamCited(), notices.streamCited()),
        /* clinicianNotices= */ true,
        /* chart= */ true,
        actions.isEmpty() ? null : findAuthorId(actions.getFirst()));
  }

  /** Returns the leading pending actions that have one author, as a request states it. */
  synchronized List<Action> listSendableActions() {
    List<Action> pending = outbox.getPendingActions();
    return pending.stream()
        .takeWhile(action -> Objects.equals(findAuthorId(action), findAuthorId(pending.getFirst())))
        .toList();
  }

  private @Nullable String findAuthorId(Action action) {
    String authorId =
        outbox.findEarlierClinicianId(action.sequence()).orElse(notices.clinicianId());
    return "".equals(authorId) ? null : authorId;
  }

  private static List<SyncRequest.Held> joinPackages(
      Stream<SyncRequest.Held> first, Stream<SyncRequest.Held> second) {
    return Stream.concat(first, second).distinct().limit(HELD_COUNT_MAX).toList();
  }

  synchronized boolean lacksDeviceKeys() {
    return notices.clinicianId() != null
        && (deviceKeys.isEmpty()
            || !deviceKeys.getLast().clinicianId().equals(notices.clinicianId()));
  }

  synchronized void addDeviceKeys(DeviceKeys fetched) {
    deviceKeys =
        Stream.concat(
                deviceKeys.stream()
                    .filter(keys -> !keys.clinicianId().equals(fetched.clinicianId())),
                Stream.of(fetched))
            .toList();
    saveState(outbox, packages);
  }

  synchronized void rewindOutbox(long acknowledgedThrough) {
    outbox.rewindTo(acknowledgedThrough);
    saveState(outbox, packages);
  }

  /** The last verdict is lost even if the backup has its sequence, so each call makes progress. */
  synchronized void rewindLostVerdicts(long backupCursor) {
    rewindOutbox(Math.min(backupCursor, outbox.findLastVerdict().orElseThrow().sequence() - 1));
  }

  /**
   * The new numbers are durable before they are sent, or a restart would send the actions twice.
   */
  synchronized void renumberActions(long acknowledgedThrough) {
    Outbox resolved = outbox.copy();
    resolved.resolveReuse(acknowledgedThrough);
    saveState(resolved, packages);
  }

  synchronized void applyRevocation() {
    switchClinician(notices.clinicianId());
  }

  /** Hides the earlier clinician's actions and notices, even if the reply is otherwise unusable. */
  synchronized boolean applyReassignment(SyncReply reply) {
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

  private void switchClinician(@Nullable String nextId) {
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
    undeleted.addAll(packages.removePackages(_ -> true));
    saveState(outbox, packages);
  }

  /**
   * Whether {@code recall} deletes its package. One that a restore lost stays valid, unless it
   * reflects a merge or split, which may be lost too.
   */
  synchronized boolean isDeletion(SyncReply.Recall recall) {
    return !recall.reason().equals("packageLost")
        || packages
            .findPackage(recall.memberId())
            .filter(
                held -> held.packageId().equals(recall.packageId()) && held.identityVersion() > 1)
            .isPresent();
  }

  /** A recalled package must not be shown again, even if the rest of the reply is unusable. */
  synchronized void deleteRecalled(List<SyncReply.Recall> recalls) {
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

  /** Returns the packages under {@code head}, which are adopted when they are first saved. */
  synchronized PackageStore beginDownload(
      Wire.IncrementalReply.Head head, List<Wire.HeldPackage> renewed) {
    return packages.beginDownload(head, renewed);
  }

  synchronized void addPackage(PackageStore download, VerifiedPackage verified) {
    // The replaced package stays stored until the next save.
    download
        .findPackage(verified.issued().memberId())
        .ifPresent(replaced ->
            undeleted.add(new SyncRequest.Held(replaced.memberId(), replaced.packageId())));
    download.putPackage(verified);
  }

  synchronized void completeDownload(PackageStore download) {
    download.markComplete();
  }

  /** The first save of {@code download} also stores {@code received}, and returns its results. */
  synchronized List<SyncReply.Result> saveDownload(
      ReceivedReply received, PackageStore download, boolean deletesOutdated) {
    if (deletesOutdated) {
      undeleted.addAll(download.removePackages(download::isOutdated));
    }
    if (!packages.equals(download)) {
      return storeReply(received, download);
    }
    saveState(outbox, download);
    return List.of();
  }

  /** Returns the results of the current clinician's pending actions. */
  synchronized List<SyncReply.Result> storeReply(ReceivedReply received) {
    return storeReply(received, packages);
  }

  /**
   * Stores the verdicts together with {@code newPackages}, in which the packages that they outdate
   * are flagged.
   */
  private List<SyncReply.Result> storeReply(ReceivedReply received, PackageStore newPackages) {
    SyncReply reply = received.body();
    List<SyncReply.Result> ownResults = listOwnResults(reply);
    Outbox newOutbox = outbox.copy();
    newOutbox.recordResults(reply);
    newOutbox.eraseFacts(reply.recalls());
    NoticeInbox newNotices = notices;
    if (!reply.tokenReplaced() && received.readCount() > 0) {
      newNotices =
          notices.withUnsentReads(
              notices.listUnsentReads().stream().skip(received.readCount()).toList());
    }
    newNotices =
        newNotices
            .withReply(reply, deviceId)
            .withRejections(getPendingActions(), ownResults, deviceId)
            .withoutRecalled(reply.recalls());
    if (!reply.tokenReplaced()) {
      newOutbox.revealEntries(reply.clinicianId());
      newNotices = received.isPartial() ? newNotices : newNotices.withCursor(reply.systemTime());
    }
    Instant downloadTime = received.downloadDeviceTime();
    Instant deviceTime = downloadTime != null ? clock.instant() : latestDeviceTime;
    long lagMillis =
        downloadTime != null
            ? Duration.between(downloadTime, reply.systemTime()).toMillis()
            : clockLagMillis;
    saveState(newOutbox, newPackages, newNotices, deviceTime, lagMillis, computeDeadline(reply));
    return ownResults;
  }

  /** Adds the token's remaining time to the device's clock, so that a constant error cancels. */
  private @Nullable Instant computeDeadline(SyncReply reply) {
    if (reply.tokenReplaced()) {
      return accessDeadline;
    }
    return reply.tokenExpiresAt() == null
        ? null
        : clock.instant().plus(Duration.between(reply.systemTime(), reply.tokenExpiresAt()));
  }

  private List<SyncReply.Result> listOwnResults(SyncReply reply) {
    Set<Long> sequences =
        getPendingActions().stream().map(Action::sequence).collect(Collectors.toSet());
    return reply.results().stream()
        .filter(result -> sequences.contains(result.sequence()))
        .toList();
  }

  private void saveState(Outbox newOutbox, PackageStore newPackages) {
    saveState(newOutbox, newPackages, notices, latestDeviceTime, clockLagMillis, accessDeadline);
  }

  /** Adopts the arguments only once they are durable. */
  private void saveState(
      Outbox newOutbox,
      PackageStore newPackages,
      NoticeInbox newNotices,
      Instant deviceTime,
      long lagMillis,
      @Nullable Instant deadline) {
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
            deviceKeys,
            deadline));
    hasFailedSave = false;
    accessDeadline = deadline;
    clockLagMillis = lagMillis;
    undeleted.clear();
    notices = newNotices;
    outbox = newOutbox;
    packages = newPackages;
    latestDeviceTime = deviceTime;
    savedDeviceTime = deviceTime;
  }
}
