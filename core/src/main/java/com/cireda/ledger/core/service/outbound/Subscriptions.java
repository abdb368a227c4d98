package com.cireda.ledger.core.service.outbound;

import com.cireda.ledger.core.model.RowWrite;
import com.cireda.ledger.core.model.Subscription;
import com.cireda.ledger.core.service.Cluster;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.RowWrites;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.Transactions;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.RowScanner;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.view.AsOf;
import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.OptionalLong;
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

  public AsOf<List<Subscription>> listSubscriptions(Principal admin) {
    Snapshot snapshot = transactions.beginRead(admin, OptionalLong.empty());
    return new AsOf<>(snapshot.asOf(), readAll(snapshot));
  }

  /** Reads without a barrier. */
  public List<Subscription> listLocalSubscriptions() {
    return readAll(transactions.getLocalSnapshot());
  }

  /**
   * An existing subscription keeps its secret and, unless {@code requested} has one, its cursor.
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
              Subscription.Builder next = requested.toBuilder();
              if (requested.getCursor().isEmpty()) {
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
    Subscription.Builder next = delivered.toBuilder().setCursor(cursor.format());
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
