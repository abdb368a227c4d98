package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.HolderFacts;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SplitGuard;
import com.google.common.collect.Lists;
import java.util.List;

/** Puts facts into the slices of their holders' partitions. */
final class FactRouting {
  private FactRouting() {}

  static List<HolderFacts> routeFacts(Snapshot snapshot, List<Fact> facts) {
    return snapshot
        .catalog()
        .getDirectory()
        .routeFacts(facts, snapshot.asOf(), snapshot.getEnvironment());
  }

  static void addRoutedFacts(
      Snapshot snapshot, String sourceId, List<HolderFacts> groups, Proposal proposal) {
    long rulesActivatedAt = snapshot.getEnvironment().rulesActivatedAt();
    for (HolderFacts group : groups) {
      proposal
          .editSlice(snapshot.catalog().getPartition(group.getHolder()))
          .setFactsRulesActivatedAt(rulesActivatedAt)
          .addFacts(group);
      if (!Keys.isMember(group.getHolder())) {
        proposal.claimShared(ClaimKeys.hashUnlinkedChart(group.getHolder()));
      }
      if (snapshot.catalog().getProbableMatches().isNewUnlinkedChart(group.getHolder())) {
        proposal.editCatalog().addUnlinkedHolders(group.getHolder());
      }
      if (snapshot.catalog().getUnlinkedPatients().needsEntry(group)) {
        proposal.editCatalog().addObservedHolders(group.getHolder());
      }
    }
    SplitGuard.declareFacts(snapshot, Lists.transform(groups, HolderFacts::getHolder), proposal);
    proposal.requireUnchanged(Registers.formatLinks(sourceId), snapshot.index());
  }
}
