package com.cireda.ledger.service.migration;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.IndexBuild.Index;
import com.cireda.ledger.service.ingestion.EarlierDeathDisputes;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** The order and the progress of an upgrade's one-time steps. */
public final class UpgradeSteps {
  /** A bounded part of a migration, which runs every {@code interval}. */
  public record BackgroundStep(String name, Duration interval, Runnable task) {}

  private UpgradeSteps() {}

  /** Runs the idempotent steps that must end before a node serves. */
  public static void runBlockingSteps(Cluster cluster) {
    raiseEngineVersion(new Transactions(cluster, null));
    new IndexBuilder(cluster).indexUnlinkedCharts();
    new EarlierSplits(cluster).repairSplits();
    EarlierDeathDisputes.markItems(cluster);
  }

  /** Lists the steps that one serving node repeats. Each does nothing once it is complete. */
  public static List<BackgroundStep> listBackgroundSteps(Cluster cluster) {
    Duration scanInterval = Duration.ofMillis(250);
    return List.of(
        new BackgroundStep(
            "list-indexes", Duration.ofSeconds(1), new IndexBuilder(cluster)::advanceListIndexes),
        new BackgroundStep(
            "earlier-losses", scanInterval, new EarlierLosses(cluster)::flagNextMembers),
        new BackgroundStep(
            "earlier-findings", scanInterval, new EarlierFindings(cluster)::flagNextReviews));
  }

  /** Says what the unfinished steps leave incomplete. */
  public static List<String> listWarnings(Snapshot snapshot) {
    var warnings = new ArrayList<String>();
    if (hasPendingChecks(snapshot)) {
      warnings.add(
          "the upgrade's check of earlier links, deaths and findings is unfinished, so the quarantine lists are incomplete");
    }
    if (EarlierLosses.isScanPending(snapshot)) {
      warnings.add(
          "the scan for earlier releases' losses is unfinished, so the quarantine lists lack those of members who have had no advice since the upgrade");
    }
    return warnings;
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
