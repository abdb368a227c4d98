package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.engine.catalog.Quarantine;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.identity.DoubtedLinks;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.util.List;

/**
 * Keeps the matcher from repeating the items of release 0.4.0 about automatic links, which have
 * other ids and causes.
 */
final class EarlierLinkItems {
  private static final List<String> ID_PREFIXES = List.of("evidence-", "link-");

  private EarlierLinkItems() {}

  /**
   * Stores a resolved item with the doubt that each link had when its earlier item was resolved, or
   * in {@code beforeUpgrade} if that is open. Idempotent.
   */
  static void recordCauses(Transactions transactions, Snapshot beforeUpgrade, String sourceId) {
    Quarantine quarantine = beforeUpgrade.catalog().getQuarantine();
    for (String prefix : ID_PREFIXES) {
      for (QuarantineItem earlier : quarantine.scanItems(sourceId, prefix, beforeUpgrade.asOf())) {
        if (earlier.getPatientIdsCount() == 1) {
          long time =
              quarantine.findResolutionTime(
                  sourceId, earlier.getQuarantineId(), beforeUpgrade.asOf());
          transactions.awaitSnapshot(
              transactions.commitPlan(
                  Principal.ROOT, snapshot -> planItem(snapshot, sourceId, earlier, time)));
        }
      }
    }
  }

  private static Proposal planItem(
      Snapshot snapshot, String sourceId, QuarantineItem earlier, long systemTime) {
    var patient =
        Identifier.newBuilder()
            .setSourceId(sourceId)
            .setPatientId(earlier.getPatientIds(0))
            .build();
    var proposal = new Proposal();
    new DoubtedLinks(snapshot)
        .findEarlierItem(patient, systemTime)
        .ifPresent(item -> {
          QuarantineMarkers.claimItem(
              proposal, snapshot.getSource(sourceId), item.getQuarantineId());
          proposal
              .editCatalog()
              .getProgressBuilder()
              .setSourceId(sourceId)
              .addQuarantined(item)
              .addResolvedIds(item.getQuarantineId())
              .setResolution("upgrade: see item " + earlier.getQuarantineId());
        });
    return proposal;
  }
}
