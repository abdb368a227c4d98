package com.cireda.ledger.service.legacy;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.IndexBuild.Index;
import com.cireda.ledger.service.ingestion.EarlierDeathDisputes;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.util.OptionalLong;

/** The order and the progress of an upgrade's one-time steps. */
public final class UpgradeSteps {
  private UpgradeSteps() {}

  /** Runs the idempotent steps that must end before a node serves. */
  public static void runBlockingSteps(Cluster cluster) {
    raiseEngineVersion(new Transactions(cluster, null));
    new IndexBuilder(cluster).indexUnlinkedCharts();
    new EarlierSplits(cluster).repairSplits();
    EarlierDeathDisputes.markItems(cluster);
  }

  /** Ticks and barriers do not raise it, and every later plan depends on it. */
  private static void raiseEngineVersion(Transactions transactions) {
    Snapshot snapshot = transactions.beginRead(Principal.ROOT, OptionalLong.empty());
    if (snapshot.getEnvironment().engineVersion() < EngineFeature.LATEST_VERSION) {
      transactions.awaitSnapshot(
          transactions.commitPlan(
              Principal.ROOT,
              _ -> {
                var proposal = new Proposal();
                proposal.editCatalog().setEngineVersion(EngineFeature.LATEST_VERSION);
                return proposal;
              }));
    }
  }

  /** Whether a check of an earlier release's identities or findings can still flag a member. */
  public static boolean hasPendingChecks(Snapshot snapshot) {
    long upgradeTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_5_WRITES);
    if (snapshot.catalog().getEnvironments().get(upgradeTime - 1).sources().isEmpty()) {
      return false;
    }
    // The last of these builds queues tasks for the matcher, up to its final entry.
    long matchedThrough =
        snapshot
            .catalog()
            .getMatchIndexes()
            .getQueue()
            .findOldestTime()
            .map(time -> time - 1)
            .orElse(snapshot.asOf());
    return !snapshot.catalog().getIndexBuilds().isComplete(Index.EARLIER_MATCHES, matchedThrough)
        || EarlierFindings.isPending(snapshot);
  }
}
