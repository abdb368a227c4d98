package com.cireda.ledger.service.outbound;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.LostIntervals.Interval;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.RowWrite;
import com.cireda.ledger.model.Subscription;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.RowWrites;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.AsOf;
import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The receivers of webhooks, and how far each has got. */
public final class Subscriptions {
  private static final int MAX_COUNT = 32;
  private static final String REGISTER = "subscriptions";

  private final Transactions transactions;

  /** A write is applied at most once if {@code requestId} is given. */
  public Subscriptions(Cluster cluster, @Nullable String requestId) {
    transactions = new Transactions(cluster, requestId);
  }

  /**
   * A subscription with its state.
   *
   * @param pausedAt the time of the restore that has paused it until its next PUT, or zero
   */
  public record Status(Subscription subscription, long pausedAt) {}

  public AsOf<List<Status>> listSubscriptions(Principal admin) {
    Snapshot snapshot = transactions.beginRead(admin, OptionalLong.empty());
    return new AsOf<>(snapshot.asOf(), readStatuses(snapshot));
  }

  /** Reads without a barrier. */
  public List<Status> listLocalSubscriptions() {
    return readStatuses(transactions.getLocalSnapshot());
  }

  /**
   * An existing subscription keeps its secret and, unless {@code requested} has one, its cursor. If
   * a restore has paused it, it resumes with an announcement of that restore.
   */
  public long putSubscription(Principal admin, Subscription requested, boolean replacesSecret) {
    return transactions
        .commitExclusive(
            admin,
            REGISTER,
            snapshot -> {
              if (!requested.getSourceId().isEmpty()) {
                snapshot.getSource(requested.getSourceId());
              }
              Subscription existing = findSubscription(snapshot, requested.getSubscriptionId());
              if (existing == null && readAll(snapshot).size() >= MAX_COUNT) {
                throw new LedgerException(
                    LedgerException.Code.REQUEST_TOO_LARGE,
                    "a cluster has at most " + MAX_COUNT + " subscriptions");
              }
              Subscription.Builder next = requested.toBuilder().setConfirmedAt(snapshot.asOf());
              if (existing != null) {
                next.setLostAfter(findLostAfter(snapshot, existing, requested));
              }
              if (requested.getCursor().isEmpty() || skipsBacklog(snapshot, existing, requested)) {
                next.setCursor(
                    existing == null
                        ? FeedCursor.ofTime(snapshot.asOf() + 1).format()
                        : existing.getCursor());
              }
              return planPut(
                  snapshot,
                  existing == null || replacesSecret ? next : next.setSecret(existing.getSecret()));
            })
        .systemTime();
  }

  public long deleteSubscription(Principal admin, String subscriptionId) {
    return transactions
        .commitExclusive(
            admin,
            REGISTER,
            snapshot -> {
              if (findSubscription(snapshot, subscriptionId) == null) {
                throw new LedgerException(
                    LedgerException.Code.NOT_FOUND,
                    "subscription '" + subscriptionId + "' does not exist");
              }
              var proposal = new Proposal();
              var _ = addWrite(proposal, snapshot, subscriptionId);
              return proposal;
            })
        .systemTime();
  }

  /** Does nothing if the stored subscription is no longer {@code delivered}. */
  public void advanceCursor(Subscription delivered, FeedCursor cursor) {
    replaceSubscription(
        delivered,
        delivered.toBuilder()
            .setCursor(cursor.format())
            .clearRefusedEventId()
            .clearRefusedStatus());
  }

  /**
   * As {@link #advanceCursor}, and names the next event, which the receiver answers with {@code
   * status}.
   */
  public void recordRefusal(Subscription delivered, FeedCursor cursor, String eventId, int status) {
    Subscription.Builder next =
        delivered.toBuilder()
            .setCursor(cursor.format())
            .setRefusedEventId(eventId)
            .setRefusedStatus(status);
    if (!next.build().equals(delivered)) {
      replaceSubscription(delivered, next);
    }
  }

  /** Records that the receiver has accepted the announcement of a restore. */
  public void completeAnnouncement(Subscription delivered) {
    replaceSubscription(
        delivered,
        delivered.toBuilder().clearLostAfter().clearRefusedEventId().clearRefusedStatus());
  }

  /** It differs from that of every other confirmation, so a receiver can discard a repeat. */
  public static String formatAnnouncementId(Subscription subscription) {
    return "restore-" + subscription.getConfirmedAt();
  }

  /**
   * The time in the confirmation of a restore says what is lost, not what the receiver has taken.
   */
  private static boolean skipsBacklog(
      Snapshot snapshot, @Nullable Subscription stored, Subscription requested) {
    return stored != null
        && streamUnconfirmedRestores(snapshot, stored).findAny().isPresent()
        && FeedCursor.parse(stored.getCursor()).getSystemTime()
            < FeedCursor.parse(requested.getCursor()).getSystemTime();
  }

  /** Returns the earliest time after which the receiver may hold lost events, or zero. */
  private static long findLostAfter(
      Snapshot snapshot, Subscription stored, Subscription requested) {
    String requestedCursor = requested.getCursor();
    boolean isSkipped = requested.getSkippedEventId().equals(formatAnnouncementId(stored));
    OptionalLong lostAfter =
        LongStream.concat(
                LongStream.of(stored.getLostAfter()).filter(time -> time != 0 && !isSkipped),
                streamUnconfirmedRestores(snapshot, stored).mapToLong(Interval::backupTime))
            .min();
    return lostAfter.isEmpty() || requestedCursor.isEmpty()
        ? lostAfter.orElse(0)
        : Math.clamp(FeedCursor.parse(requestedCursor).getSystemTime(), 1, lostAfter.getAsLong());
  }

  /** A restore before engine version 5 let the deliveries continue. */
  private static Stream<Interval> streamUnconfirmedRestores(
      Snapshot snapshot, Subscription stored) {
    long firstPausingTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RESTORE_CONFIRMATION);
    return snapshot.catalog().getLostIntervals().listIntervals(snapshot.asOf()).stream()
        .filter(lost ->
            lost.restoreTime() > stored.getConfirmedAt() && lost.restoreTime() >= firstPausingTime);
  }

  private static List<Status> readStatuses(Snapshot snapshot) {
    return readAll(snapshot).stream()
        .map(stored ->
            new Status(
                stored,
                streamUnconfirmedRestores(snapshot, stored)
                    .mapToLong(Interval::restoreTime)
                    .max()
                    .orElse(0)))
        .toList();
  }

  private void replaceSubscription(Subscription delivered, Subscription.Builder next) {
    var _ =
        transactions.awaitSnapshot(
            transactions.commitPlan(
                Principal.ROOT,
                snapshot ->
                    delivered.equals(findSubscription(snapshot, delivered.getSubscriptionId()))
                        ? planPut(snapshot, next).requireUnchanged(REGISTER, snapshot.index())
                        : new Proposal()));
  }

  private static Proposal planPut(Snapshot snapshot, Subscription.Builder subscription) {
    var proposal = new Proposal();
    addWrite(proposal, snapshot, subscription.getSubscriptionId())
        .setValue(subscription.build().toByteString());
    return proposal;
  }

  private static RowWrite.Builder addWrite(
      Proposal proposal, Snapshot snapshot, String subscriptionId) {
    return RowWrites.addWrite(
        proposal,
        snapshot.catalog().getPartition(RowWrites.HOME_ID),
        RowWrite.Target.SUBSCRIPTIONS,
        Keys.encode(subscriptionId));
  }

  private static @Nullable Subscription findSubscription(Snapshot snapshot, String subscriptionId) {
    return readAll(snapshot).stream()
        .filter(stored -> stored.getSubscriptionId().equals(subscriptionId))
        .findFirst()
        .orElse(null);
  }

  private static List<Subscription> readAll(Snapshot snapshot) {
    return ImmutableList.copyOf(
        RowScanner.parseRows(
            Subscription.parser(),
            snapshot.scanRows(Table.SUBSCRIPTIONS, RowWrites.HOME_ID, Keys.FIRST, Keys.LAST)));
  }
}
