package com.cireda.ledger.server.gateway.oidc;

import com.cireda.ledger.core.service.Cluster;
import com.cireda.ledger.core.service.access.ProviderGrants;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the tokens that the identity provider has not confirmed for 7 days. It runs on the log's
 * leader, also without an {@code oidcFile}, and never waits for the provider.
 */
public final class GrantDeadlines implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GrantDeadlines.class);
  private static final long POLL_MILLIS = 250;
  private static final long RETRY_MILLIS = 10_000;

  private final Thread thread;

  public GrantDeadlines(Cluster cluster, BooleanSupplier isLeader) {
    var grants = new ProviderGrants(cluster);
    thread = Thread.ofVirtual().name("grant-deadlines").start(() -> runChecks(grants, isLeader));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private static void runChecks(ProviderGrants grants, BooleanSupplier isLeader) {
    boolean hasAddedGrants = false;
    long nextDeadline = 0;
    try {
      for (; ; Thread.sleep(POLL_MILLIS)) {
        try {
          if (isLeader.getAsBoolean() && grants.getSystemTime() >= nextDeadline) {
            if (!hasAddedGrants) {
              grants.addMissingGrants();
              hasAddedGrants = true;
            }
            nextDeadline = grants.endUnconfirmedGrants();
          }
        } catch (RuntimeException e) {
          LOG.warn("The deadlines of single sign-on will be checked again: {}", e.toString());
          Thread.sleep(RETRY_MILLIS);
        }
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }
}
