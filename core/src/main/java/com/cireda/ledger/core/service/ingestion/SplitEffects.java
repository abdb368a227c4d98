package com.cireda.ledger.core.service.ingestion;

import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.MemberUpdate;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.service.ClaimKeys;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Registers;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.identity.IdentityPlan;
import com.cireda.ledger.core.service.records.RestoredRecord;
import com.cireda.ledger.core.service.records.SeparatedRecords;
import com.cireda.ledger.core.service.records.SplitSides;
import com.cireda.ledger.core.timeline.Timeline;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Adds the facts and items that a split derives to its own entry, so no system time lacks them. */
public final class SplitEffects {
  private SplitEffects() {}

  /** {@code proposal} must have the member updates of {@code plan}. */
  public static void addEffects(IdentityPlan plan, Proposal proposal) {
    Snapshot snapshot = plan.snapshot();
    Map<String, SplitSides> sidesBySource =
        Maps.uniqueIndex(
            SplitSides.listSharedSources(snapshot, plan.change()), SplitSides::sourceId);
    Set<Identifier> keptIds = Set.copyOf(plan.from().getIdentifiersList());
    Set<Identifier> targetIds = Set.copyOf(plan.into().getIdentifiersList());
    var otherFacts = new ArrayList<Fact>();
    MemberUpdate.Builder from = editUpdate(snapshot, plan.from(), proposal);
    MemberUpdate.Builder into = editUpdate(snapshot, plan.into(), proposal);
    for (String sourceId : Sets.union(sidesBySource.keySet(), plan.stewardItems().keySet())) {
      // The planners of items write to the progress of a single source.
      CatalogChange.Builder catalog = proposal.editCatalog();
      catalog
          .getProgressBuilder()
          .setSourceId(sourceId)
          .addAllQuarantined(plan.stewardItems().get(sourceId));
      SplitSides sides = sidesBySource.get(sourceId);
      List<Fact> facts =
          sides == null ? List.of() : SeparatedRecords.separateRecords(sides, proposal);
      for (Fact fact : QuarantineMarkers.addMarkers(snapshot, facts, proposal)) {
        if (Timeline.isFrom(fact, targetIds)) {
          into.addAddedFacts(fact);
        } else if (Timeline.isFrom(fact, keptIds)) {
          from.addAddedFacts(fact);
        } else {
          // A row log may have other patients with the same number.
          otherFacts.add(fact);
          proposal.requireUnchanged(Registers.formatLinks(sourceId), snapshot.index());
        }
      }
      if (QuarantineMarkers.changesQuarantine(catalog.getProgress())) {
        catalog.addSplitProgress(catalog.getProgress());
      }
      catalog.clearProgress();
    }
    if (!otherFacts.isEmpty()) {
      IngestionService.addRoutedFacts(
          snapshot,
          otherFacts.getFirst().getSourceId(),
          IngestionService.routeFacts(snapshot, otherFacts),
          proposal);
    }
  }

  /** Plans those {@code records} of an earlier split that their patients still lack. */
  public static Proposal planLateRestorations(
      Snapshot snapshot, SplitSides sides, List<RestoredRecord> records) {
    String sourceId = sides.sourceId();
    var scope =
        QuarantineItem.newBuilder()
            .addAllDisputedRecordIds(
                Lists.transform(records, record -> record.sample().getRecordId()));
    var effective =
        new EffectiveFacts(
            snapshot,
            sourceId,
            List.of(scope.build()),
            records.stream().flatMap(record -> record.facts().stream()).toList());
    var proposal = new Proposal();
    var missing = new ArrayList<RestoredRecord>();
    for (RestoredRecord record : records) {
      String patientId = record.sample().getPatientId();
      proposal.claimShared(ClaimKeys.hashMember(snapshot.getHolder(sourceId, patientId)));
      if (!snapshot.hasSameHolder(sourceId, patientId, record.otherPatientId())
          && effective.listFacts(patientId, record.sample().getRecordId()).stream()
              .anyMatch(fact -> fact.getSystemTime() > snapshot.asOf())) {
        missing.add(record);
      }
    }
    List<Fact> facts =
        QuarantineMarkers.addMarkers(
            snapshot,
            SeparatedRecords.restoreRecords(snapshot, sides, missing, proposal),
            proposal);
    IngestionService.addRoutedFacts(
        snapshot, sourceId, IngestionService.routeFacts(snapshot, facts), proposal);
    return proposal;
  }

  private static MemberUpdate.Builder editUpdate(
      Snapshot snapshot, Member member, Proposal proposal) {
    return proposal
        .editSlice(snapshot.catalog().getPartition(member.getMemberId()))
        .getMemberUpdatesBuilderList()
        .stream()
        .filter(update -> update.getMember().getMemberId().equals(member.getMemberId()))
        .findFirst()
        .orElseThrow();
  }
}
