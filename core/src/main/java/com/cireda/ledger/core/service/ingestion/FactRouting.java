package com.cireda.ledger.core.service.ingestion;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.HolderFacts;
import com.cireda.ledger.core.service.ClaimKeys;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Registers;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.SplitGuard;
import com.cireda.ledger.core.storage.Keys;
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
