package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.identity.DoubtedLinks;
import com.cireda.ledger.service.identity.IdentityPlan;
import com.cireda.ledger.service.records.splits.RestoredRecord;
import com.cireda.ledger.service.records.splits.SeparatedRecords;
import com.cireda.ledger.service.records.splits.SplitSides;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Adds the facts and items that a split derives to its own entry, so no system time lacks them. */
public final class SplitEffects {
  /** Three quarters of the limit of a log entry. */
  private static final int MAX_ENTRY_BYTES = 24 << 20;

  private SplitEffects() {}

  /** {@code proposal} must have the member updates of {@code plan}. */
  public static void addEffects(IdentityPlan plan, Proposal proposal) {
    ListMultimap<String, QuarantineItem> items = ArrayListMultimap.create(plan.stewardItems());
    items.putAll(new DoubtedLinks(plan.snapshot()).checkProposal(proposal).getItemsBySource());
    addSeparations(
        plan.snapshot(),
        SplitSides.listSharedSources(plan.snapshot(), plan.change()),
        items,
        proposal);
  }

  /**
   * An enrolment that gives the number of an alias to another member splits the two numbers. An
   * edit may put automatic links in doubt.
   */
  public static void addEnrolmentEffects(
      Snapshot snapshot, ListMultimap<String, QuarantineItem> stewardItems, Proposal proposal) {
    List<SplitSides> splits = LinkedAliases.listSplits(snapshot, proposal);
    ListMultimap<String, QuarantineItem> items =
        new DoubtedLinks(snapshot).checkProposal(proposal).getItemsBySource();
    stewardItems.forEach((sourceId, item) -> {
      if (snapshot.catalog().getQuarantine().get(sourceId, item.getQuarantineId(), snapshot.asOf())
          == null) {
        items.put(sourceId, item);
      }
    });
    addSeparations(snapshot, splits, items, proposal);
  }

  /** Opens items that are about no record, by source id. */
  public static void addItems(
      Snapshot snapshot, ListMultimap<String, QuarantineItem> items, Proposal proposal) {
    addSeparations(snapshot, List.of(), items, proposal);
  }

  /** Resolves items that are about no record. {@code proposal} must change no other item. */
  public static void resolveItems(
      Snapshot snapshot,
      String sourceId,
      List<String> itemIds,
      String resolution,
      Proposal proposal) {
    itemIds.forEach(id -> proposal.claimExclusive(ClaimKeys.hashResolution(sourceId + '/' + id)));
    proposal
        .editCatalog()
        .getProgressBuilder()
        .setSourceId(sourceId)
        .addAllResolvedIds(itemIds)
        .setResolution(resolution);
    FactRouting.addRoutedFacts(
        snapshot,
        sourceId,
        FactRouting.routeFacts(
            snapshot, QuarantineMarkers.addMarkers(snapshot, List.of(), proposal)),
        proposal);
  }

  private static void addSeparations(
      Snapshot snapshot,
      List<SplitSides> splits,
      ListMultimap<String, QuarantineItem> stewardItems,
      Proposal proposal) {
    ListMultimap<String, SplitSides> splitsBySource = Multimaps.index(splits, SplitSides::sourceId);
    var otherFacts = new ArrayList<Fact>();
    for (String sourceId : Sets.union(splitsBySource.keySet(), stewardItems.keySet())) {
      // The planners of items write to the progress of a single source.
      proposal
          .editCatalog()
          .getProgressBuilder()
          .setSourceId(sourceId)
          .addAllQuarantined(stewardItems.get(sourceId));
      List<SplitSides> sourceSplits = splitsBySource.get(sourceId);
      List<Fact> facts =
          planWithinLimit(
              snapshot,
              sourceSplits,
              () -> SeparatedRecords.separateRecords(snapshot, sourceId, sourceSplits, proposal),
              MAX_ENTRY_BYTES - countBytes(otherFacts),
              proposal);
      Map<Identifier, MemberUpdate.Builder> updates = indexUpdates(snapshot, proposal);
      for (Fact fact : facts) {
        MemberUpdate.Builder update =
            updates.get(
                Identifier.newBuilder()
                    .setSourceId(sourceId)
                    .setPatientId(fact.getPatientId())
                    .build());
        if (update != null) {
          update.addAddedFacts(fact);
        } else {
          otherFacts.add(fact);
        }
      }
      CatalogChange.Builder catalog = proposal.editCatalog();
      if (QuarantineMarkers.changesQuarantine(catalog.getProgress())) {
        catalog.addSplitProgress(catalog.getProgress());
      }
      catalog.clearProgress();
    }
    if (!otherFacts.isEmpty()) {
      otherFacts.stream()
          .map(Fact::getSourceId)
          .distinct()
          .forEach(id -> proposal.requireUnchanged(Registers.formatLinks(id), snapshot.index()));
      FactRouting.addRoutedFacts(
          snapshot,
          otherFacts.getFirst().getSourceId(),
          FactRouting.routeFacts(snapshot, otherFacts),
          proposal);
    }
  }

  /**
   * Returns the facts of {@code planner}, with markers. If the entry would exceed {@code maxBytes},
   * flags the patients of {@code splits} instead, so that no chart is too large to split.
   */
  private static List<Fact> planWithinLimit(
      Snapshot snapshot,
      List<SplitSides> splits,
      Supplier<List<Fact>> planner,
      long maxBytes,
      Proposal proposal) {
    Proposal.Savepoint savepoint = proposal.createSavepoint();
    try {
      List<Fact> facts = QuarantineMarkers.addMarkers(snapshot, planner.get(), proposal);
      if (proposal.countBytes() + countBytes(facts) <= maxBytes) {
        return facts;
      }
    } catch (LedgerException e) {
      if (e.getCode() != LedgerException.Code.REQUEST_TOO_LARGE) {
        throw e;
      }
    }
    savepoint.rollBack();
    splits.forEach(sides ->
        proposal
            .editCatalog()
            .getProgressBuilder()
            .setSourceId(sides.sourceId())
            .addQuarantined(createOverflowItem(sides)));
    return QuarantineMarkers.addMarkers(snapshot, List.of(), proposal);
  }

  private static long countBytes(List<Fact> facts) {
    return facts.stream().mapToLong(Fact::getSerializedSize).sum();
  }

  private static QuarantineItem createOverflowItem(SplitSides sides) {
    String changeId = sides.change().getChangeId();
    return QuarantineItem.newBuilder()
        .setQuarantineId("split-overflow-" + Keys.computeDigest(changeId))
        .setCause(
            "split '%s' affects more records than an entry of %d bytes can restore, move or dispute, so either person may lack records or have the other's. Send each person's records again with higher revisions; then resolve this item"
                .formatted(changeId, MAX_ENTRY_BYTES))
        .addAllPatientIds(sides.nextHolders().keySet())
        .addAllTypes(EnumSet.range(Fact.Type.LAB, Fact.Type.CLAIM))
        .build();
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
          && effective
              .listFacts(patientId, record.sample().getRecordId(), /* isPrefix= */ false)
              .stream()
              .anyMatch(fact -> fact.getSystemTime() > snapshot.asOf())) {
        missing.add(record);
      }
    }
    List<Fact> facts =
        planWithinLimit(
            snapshot,
            List.of(sides),
            () -> SeparatedRecords.restoreRecords(snapshot, sides, missing, proposal),
            MAX_ENTRY_BYTES,
            proposal);
    FactRouting.addRoutedFacts(
        snapshot, sourceId, FactRouting.routeFacts(snapshot, facts), proposal);
    return proposal;
  }

  private static Map<Identifier, MemberUpdate.Builder> indexUpdates(
      Snapshot snapshot, Proposal proposal) {
    var updates = new HashMap<Identifier, MemberUpdate.Builder>();
    IntStream.range(0, snapshot.catalog().getPartitionCount())
        .filter(proposal::hasSlice)
        .mapToObj(proposal::editSlice)
        .flatMap(slice -> slice.getMemberUpdatesBuilderList().stream())
        .forEach(update ->
            update.getMember().getIdentifiersList().forEach(id -> updates.put(id, update)));
    return updates;
  }
}
