package com.cireda.ledger.service.migration;

import static com.google.common.base.Preconditions.checkState;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.ingestion.SplitEffects;
import com.cireda.ledger.service.records.splits.CrossWithdrawals;
import com.cireda.ledger.service.records.splits.RestoredRecord;
import com.cireda.ledger.service.records.splits.SplitSides;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Restores and disputes, once per cluster, the records that splits before release 0.4.0 left
 * withdrawn. Each step is idempotent, so several nodes may run it at once. Not thread-safe.
 */
public final class EarlierSplits {
  /** Its applied request marks the end of the work. */
  private static final String REQUEST_ID = "earlier-splits";

  private static final int CHANGES_PER_STEP = 1000;
  private static final int RECORDS_PER_ENTRY = 1000;
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final Cluster cluster;
  private final Transactions transactions;
  private String lastChangeId = "";

  public EarlierSplits(Cluster cluster) {
    this.cluster = cluster;
    transactions = new Transactions(cluster, null);
  }

  /**
   * Must follow the upgrade's first entry, and return before a node serves, because no answer flags
   * a record that is not restored yet.
   */
  public void repairSplits() {
    Snapshot snapshot;
    do {
      snapshot = transactions.getLocalSnapshot();
      checkState(
          snapshot.getEnvironment().isEnabled(EngineFeature.RELEASE_0_4_WRITES),
          "engineVersion is below 4");
    } while (snapshot
            .catalog()
            .getAppliedRequests()
            .findSystemTime(REQUEST_ID, snapshot.asOf())
            .isEmpty()
        && EarlierLosses.hasEarlierSource(snapshot)
        && !repairPage(snapshot));
  }

  /** Returns whether no change remains. */
  private boolean repairPage(Snapshot snapshot) {
    long upgradeTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_4_WRITES);
    List<IdentityChange> changes =
        snapshot
            .catalog()
            .getDirectory()
            .listChanges("", lastChangeId, upgradeTime - 1, CHANGES_PER_STEP);
    for (IdentityChange change : changes) {
      SplitSides.listSharedSources(snapshot.rewindTo(change.getSystemTime() - 1), change)
          .forEach(this::repairOrFlagSource);
      lastChangeId = change.getChangeId();
    }
    if (changes.isEmpty()) {
      var _ = new Transactions(cluster, REQUEST_ID).commitPlan(Principal.ROOT, _ -> new Proposal());
    }
    return changes.isEmpty();
  }

  /** Rethrows only an outage: any other failure would recur, and no node would ever serve. */
  private void repairOrFlagSource(SplitSides sides) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        repairSource(sides);
        return;
      } catch (RuntimeException e) {
        boolean isUnavailable =
            e instanceof LedgerException refusal && refusal.getCode().getStatus() >= 500;
        if (isUnavailable) {
          checkPartitionsAnswer();
        }
        if (!isUnavailable || attemptCount == MAX_ATTEMPT_COUNT) {
          flagSource(sides, e);
          return;
        }
      }
    }
  }

  /** Tells an outage, in which this throws, from a chart that is too large to read in time. */
  private void checkPartitionsAnswer() {
    Snapshot snapshot = transactions.getLocalSnapshot();
    var _ =
        snapshot.readRows(
            IntStream.range(0, snapshot.catalog().getPartitionCount())
                .mapToObj(partition -> new Read.Get(partition, Table.FEED, Keys.FIRST))
                .toList());
  }

  private void flagSource(SplitSides sides, RuntimeException failure) {
    String changeId = sides.change().getChangeId();
    EarlierLosses.flagPatients(
        new IngestionService(cluster, transactions),
        sides.sourceId(),
        QuarantineItem.newBuilder()
            .setQuarantineId("upgrade-split-" + Keys.computeDigest(changeId))
            .setCause(
                "the upgrade failed to restore the records that split '%s' left withdrawn (%s). Send each person's records again with higher revisions; then resolve this item"
                    .formatted(changeId, failure))
            .addAllPatientIds(sides.nextHolders().keySet()));
  }

  private void repairSource(SplitSides sides) {
    for (List<RestoredRecord> records :
        Lists.partition(CrossWithdrawals.listRestorations(sides), RECORDS_PER_ENTRY)) {
      var _ =
          transactions.commitPlan(
              Principal.ROOT,
              snapshot -> SplitEffects.planLateRestorations(snapshot, sides, records));
    }
  }
}
