package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.model.Source;
import com.cireda.ledger.core.service.ClaimKeys;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.identity.IdentityPlan;
import com.cireda.ledger.core.timeline.RecordHistory;
import com.cireda.ledger.core.timeline.StoredChart;
import com.cireda.ledger.core.timeline.Timeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Disputes the revisions that a split would leave effective for both of its members. */
public final class SeparatedRecords {
  /** The items of one entry. The others follow in further entries. */
  private static final int MAX_ITEM_BYTES = 2 << 20;

  private record RevisionKey(String sourceId, String recordId, long revision) {
    static RevisionKey of(Fact fact) {
      return new RevisionKey(fact.getSourceId(), fact.getRecordId(), fact.getRevision());
    }
  }

  private final Snapshot snapshot;
  private final Set<Identifier> moved;

  /** The sources, other than of claims, with patients on both sides. */
  private final Set<String> sourceIds;

  private SeparatedRecords(IdentityPlan plan) {
    snapshot = plan.snapshot();
    moved = Set.copyOf(plan.change().getIdentifiersList());
    Set<String> movedSourceIds =
        moved.stream().map(Identifier::getSourceId).collect(Collectors.toSet());
    Map<String, Source> sources = snapshot.getEnvironment().sources();
    sourceIds =
        plan.from().getIdentifiersList().stream()
            .map(Identifier::getSourceId)
            .filter(movedSourceIds::contains)
            .filter(
                id -> sources.containsKey(id) && sources.get(id).getKind() != Source.Kind.CLAIMS)
            .collect(Collectors.toSet());
  }

  /** Proposes items that {@code plan} still lacks, all of one source. Empty if it lacks none. */
  public static Optional<Proposal> proposeItems(IdentityPlan plan) {
    var records = new SeparatedRecords(plan);
    return records.sourceIds.isEmpty()
        ? Optional.empty()
        : plan.snapshot().readChart(plan.from().getMemberId(), records::compareSides);
  }

  private Optional<Proposal> compareSides(StoredChart chart) {
    Timeline timeline =
        Timeline.of(
            chart.narrowToFacts(fact -> sourceIds.contains(fact.getSourceId())).loadWithinLimits(),
            snapshot.asOf(),
            snapshot.getEnvironment().engineVersion());
    var movedRows = new ArrayList<Fact>();
    var keptVariants = new HashMap<RevisionKey, List<List<Fact>>>();
    for (RecordHistory history : timeline.getRecords().values()) {
      List<Fact> variants = history.listEffective();
      Fact row = variants.isEmpty() ? null : variants.getFirst();
      if (row == null || !sourceIds.contains(row.getSourceId()) || !Timeline.isObservation(row)) {
        continue;
      }
      if (Timeline.isFrom(row, moved)) {
        movedRows.add(row);
      } else {
        keptVariants.computeIfAbsent(RevisionKey.of(row), _ -> new ArrayList<>(1)).add(variants);
      }
    }
    movedRows.sort(Comparator.comparing(Fact::getSourceId));
    return proposeMissingItems(movedRows, keptVariants);
  }

  private Optional<Proposal> proposeMissingItems(
      List<Fact> movedRows, Map<RevisionKey, List<List<Fact>>> keptVariants) {
    var proposal = new Proposal();
    String sourceId = "";
    int byteCount = 0;
    for (Fact row : movedRows) {
      if (byteCount >= MAX_ITEM_BYTES || (byteCount > 0 && !row.getSourceId().equals(sourceId))) {
        break;
      }
      sourceId = row.getSourceId();
      for (List<Fact> variants : keptVariants.getOrDefault(RevisionKey.of(row), List.of())) {
        QuarantineItem item =
            PatientConflicts.createSharedItem(row.toBuilder().clearSystemTime().build(), variants);
        String itemId =
            PatientConflicts.findUnresolvedId(snapshot, sourceId, item.getQuarantineId());
        if (snapshot.catalog().getQuarantine().get(sourceId, itemId, snapshot.asOf()) == null) {
          // A concurrent higher revision would not close the item.
          proposal.claimExclusive(ClaimKeys.hashRecord(sourceId, row.getRecordId()));
          RecordConflicts.proposeItem(
              item.toBuilder().setQuarantineId(itemId).build(), row, proposal);
          byteCount += item.getSerializedSize();
        }
      }
    }
    return byteCount == 0 ? Optional.empty() : Optional.of(proposal);
  }
}
