package com.cireda.ledger.client.tablet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.AccessReply;
import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Finding;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Recommendation;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.UnavailableException;
import com.cireda.ledger.protocol.Wire;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A device that works offline. Thread-safe: decisions can be recorded while a sync runs. */
public final class Tablet {
  private static final int TEXT_BYTES_MAX = 16 * 1024;
  private static final int FINDING_BYTES_MAX = 64 * 1024;

  private final DeviceClient client;
  private final InstantSource clock;
  private final TabletStore store;

  /** Its monitor serializes syncs. */
  private final TabletSync.History history = new TabletSync.History();

  public Tablet(DeviceClient client, TabletStorage storage, InstantSource clock) {
    this.client = client;
    this.clock = clock;
    store = new TabletStore(client.getDeviceId(), storage, clock);
  }

  public List<PackageView> getPackages() {
    return store.getPackages();
  }

  /**
   * Whether the token's expiry has passed since the last sync. The tablet then lists no package,
   * notice or action, and records nothing, until a sync reports a later expiry or none.
   */
  public boolean hasAccessExpired() {
    return store.hasAccessExpired();
  }

  private <T> List<T> hideIfExpired(List<T> items) {
    return store.hasAccessExpired() ? List.of() : items;
  }

  public Optional<PackageView> findPackage(String memberId) {
    return store.findPackage(memberId);
  }

  /** Returns the applied decisions that were later undermined, until they are marked as read. */
  public List<SyncReply.Notice> getUnreadNotices() {
    return hideIfExpired(
        store.getNotices().unread().stream().filter(notice -> notice.reason() == null).toList());
  }

  /**
   * Returns the clinician's conflicts on any device and this device's rejected actions, until they
   * are marked as read.
   */
  public List<SyncReply.Notice> getUnreadConflicts() {
    return hideIfExpired(
        store.getNotices().unread().stream().filter(notice -> notice.reason() != null).toList());
  }

  /** Hides {@code notice} here, and after the next sync from the clinician's other devices. */
  public void markNoticeRead(SyncReply.Notice notice) {
    store.markNoticeRead(notice);
  }

  /**
   * Returns the current clinician's pending and retained actions, in sequence order. A finding that
   * conflicts with a change of identity has no observation, which may be about another person.
   */
  public List<OutboxEntry> getOutbox() {
    return hideIfExpired(
        store.getOutbox().stream().map(OutboxEntry::withoutForeignFinding).toList());
  }

  /** Returns the current clinician's actions that have no verdict. */
  public List<Action> getPendingActions() {
    return hideIfExpired(store.getPendingActions());
  }

  /** Counts the actions without a verdict, including those of earlier clinicians. */
  public int countPendingActions() {
    return store.listAllPendingActions().size();
  }

  /**
   * Durably queues a decision on {@code recommendation} as {@code shown} presented it.
   *
   * @throws IllegalArgumentException if the reason or the note exceeds 16 KiB
   * @throws IllegalStateException if a sync has found a revocation or reassignment since {@code
   *     shown}, or if {@link #hasAccessExpired}
   */
  public Action recordDecision(
      MemberPackage shown, Recommendation recommendation, Decision decision) {
    Objects.requireNonNull(decision.kind(), "kind");
    String overrideReason = checkText("overrideReason", decision.overrideReason());
    String note = checkText("note", decision.note());
    return store.queueAction(
        shown,
        sequence ->
            new Action(
                sequence,
                shown.memberId(),
                shown.packageId(),
                recommendation.recommendationId(),
                recommendation.version(),
                decision.kind(),
                clock.instant().truncatedTo(ChronoUnit.MILLIS),
                overrideReason,
                note,
                decision.deferUntil()));
  }

  /**
   * As {@link #recordDecision}, for a finding about the member of {@code shown}.
   *
   * @throws IllegalArgumentException if {@code finding} exceeds 64 KiB of JSON
   */
  public Action recordFinding(MemberPackage shown, Finding finding) {
    checkSize(finding);
    Instant now = clock.instant().truncatedTo(ChronoUnit.MILLIS);
    return store.queueAction(
        shown,
        sequence ->
            Action.ofFinding(
                sequence,
                shown,
                "observe",
                now,
                finding.withDefaultTime(store.estimateFindingTime(now))));
  }

  /**
   * Queues the withdrawal of the clinician's own mistaken {@code finding}: the observation of the
   * action that recorded it, or {@link Finding#ofRecorded}. One that fits several goes to review.
   * The latter also withdraws the equal findings of this device that it hides in the chart.
   */
  public Action retractFinding(MemberPackage shown, Finding finding) {
    checkSize(finding);
    synchronized (store) {
      HiddenCopies.listCopies(finding, shown.memberId(), client.getDeviceId(), store.getOutbox())
          .forEach(copy -> queueRetraction(shown, copy));
      return queueRetraction(shown, finding);
    }
  }

  private Action queueRetraction(MemberPackage shown, Finding finding) {
    return store.queueAction(
        shown,
        sequence ->
            Action.ofFinding(
                sequence,
                shown,
                "retract",
                clock.instant().truncatedTo(ChronoUnit.MILLIS),
                finding));
  }

  private static void checkSize(Finding finding) {
    if (Json.encode(finding).length > FINDING_BYTES_MAX) {
      throw new IllegalArgumentException("finding exceeds " + FINDING_BYTES_MAX + " bytes of JSON");
    }
  }

  /** Replaces unpaired surrogates, which a compact sync and a relay would send differently. */
  private static @Nullable String checkText(String field, @Nullable String text) {
    if (text != null && text.getBytes(UTF_8).length > TEXT_BYTES_MAX) {
      throw new IllegalArgumentException(field + " exceeds " + TEXT_BYTES_MAX + " bytes of UTF-8");
    }
    return SealedActions.replaceSurrogates(text);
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
    return client.awaitNews(store.getCompleteDownloadTime(), timeout);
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

  private AccessReply runAccessSync(Wire.Incremental.Access requested) {
    synchronized (history) {
      return new TabletSync(client, store, clock, history, true).runSyncWithAccess(requested);
    }
  }

  private SyncReport runSync(boolean downloads) {
    synchronized (history) {
      return new TabletSync(client, store, clock, history, downloads).runSync();
    }
  }
}
