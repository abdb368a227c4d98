package com.cireda.ledger.server.gateway.oidc;

import com.cireda.ledger.service.access.ProviderAccounts;
import com.cireda.ledger.service.access.ProviderGrants;
import com.cireda.ledger.service.transaction.Cluster;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the tokens that the identity provider has not confirmed for 7 days, and binds the user names
 * of release 0.4.0 once. It runs on the log's leader, also without an {@code oidcFile}, and never
 * waits for the provider.
 */
public final class GrantDeadlines implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GrantDeadlines.class);
  private static final long POLL_MILLIS = 250;
  private static final long RETRY_MILLIS = 10_000;

  private final List<Thread> threads;

  public GrantDeadlines(Cluster cluster, BooleanSupplier isLeader) {
    var grants = new ProviderGrants(cluster);
    var accounts = new ProviderAccounts(cluster);
    LongSupplier binder =
        () -> {
          accounts.bindEarlierAccounts();
          return Long.MAX_VALUE;
        };
    threads =
        Stream.of(grants::endUnconfirmedGrants, binder)
            .map(task ->
                Thread.ofVirtual()
                    .name("grant-deadlines")
                    .start(() -> repeatTask(task, grants, isLeader)))
            .toList();
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  /** {@code task} returns the system time of its next run. */
  private static void repeatTask(
      LongSupplier task, ProviderGrants grants, BooleanSupplier isLeader) {
    try {
      for (long nextTime = 0; nextTime != Long.MAX_VALUE; Thread.sleep(POLL_MILLIS)) {
        try {
          if (isLeader.getAsBoolean() && grants.getSystemTime() >= nextTime) {
            nextTime = task.getAsLong();
          }
        } catch (RuntimeException e) {
          LOG.warn("The tokens of single sign-on will be checked again: {}", e.toString());
          Thread.sleep(RETRY_MILLIS);
        }
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }
}
