package com.cireda.ledger.engine.partition;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.evaluation.ApplyContext;
import com.cireda.ledger.engine.timeline.FindingMarkers;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.model.ReviewItems;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Disputes the findings that were made while the two sides of a split were one member. Both sides'
 * partitions derive the same disputes, because no gateway can see a sync that races the split.
 */
final class FindingDisputes {
  /** Bounds the entry's writes. Past it, the oldest vitals stay, and one review says so. */
  private static final int MAX_DISPUTE_COUNT = 5000;

  private static final Comparator<Fact> OLD_VITALS_LAST =
      Comparator.comparing((Fact fact) -> fact.getType() != Fact.Type.VITAL)
          .thenComparingLong(Fact::getSystemTime)
          .reversed();

  private final Directory directory;
  private final ApplyContext context;
  private final MemberUpdate.SplitSides sides;
  private final Set<Identifier> keptIdentifiers;
  private final Set<Identifier> movedIdentifiers;

  FindingDisputes(Catalog catalog, MemberUpdate.SplitSides sides, ApplyContext context) {
    directory = catalog.getDirectory();
    this.context = context;
    this.sides = sides;
    keptIdentifiers = readIdentifiers(directory, sides.getFromMemberId(), context.systemTime());
    movedIdentifiers =
        Sets.difference(
            readIdentifiers(directory, sides.getFromMemberId(), context.systemTime() - 1),
            keptIdentifiers);
  }

  /**
   * Returns the markers for the chart of {@code memberId}, and raises the reviews of the disputed
   * findings that it holds. {@code findings} are those of the split member, with their markers.
   */
  List<Fact> disputeFindings(String memberId, List<Fact> findings) {
    List<Fact> disputed =
        findings.stream()
            .filter(fact -> fact.getDisputedRecordIdsCount() == 0 && mayConcernOtherSide(fact))
            .sorted(OLD_VITALS_LAST)
            .toList();
    if (disputed.size() > MAX_DISPUTE_COUNT) {
      context.reviews().addIncompleteScan(memberId);
    }
    var markers = new LinkedHashSet<Fact>();
    for (Fact fact : Iterables.limit(disputed, MAX_DISPUTE_COUNT)) {
      boolean isFinding = Timeline.isObservation(fact);
      if (!getHolder(fact).equals(memberId)) {
        markers.add(markOtherSide(fact, memberId));
      } else if (isFinding) {
        Fact.Builder marker =
            FindingMarkers.createMarker(
                    FindingMarkers.formatDisputeId(fact.getRecordId()),
                    fact.getPatientId(),
                    context.systemTime())
                .addDisputedRecordIds(fact.getRecordId());
        markers.add((isLegacy() ? marker : marker.addPossibleTypes(fact.getType())).build());
        context
            .reviews()
            .addItems(
                ReviewItems.newBuilder()
                    .setMemberId(memberId)
                    .addItems(Findings.createReviewItem(fact))
                    .build());
      }
    }
    return List.copyOf(markers);
  }

  /** Returns the marker of a finding, or of a marker, that the other side holds. */
  private Fact markOtherSide(Fact fact, String memberId) {
    Fact finding = FindingMarkers.getFinding(fact);
    if (!Timeline.isObservation(finding)) {
      return FindingMarkers.createAbsenceMarker(
              fact.getQuarantineId(), memberId, context.systemTime())
          .addAllPossibleTypes(fact.getPossibleTypesList())
          .build();
    }
    Fact marker = FindingMarkers.markPossible(finding, memberId, context.systemTime());
    return isLegacy() ? marker.toBuilder().clearPossibleFinding().build() : marker;
  }

  private boolean isLegacy() {
    return !context.environment().isEnabled(EngineFeature.REFERRED_FINDINGS);
  }

  private boolean mayConcernOtherSide(Fact fact) {
    if (directory.getMember(fact.getPatientId(), fact.getSystemTime()) == null) {
      return true; // A restore had lost the member.
    }
    boolean stays = getHolder(fact).equals(sides.getFromMemberId());
    String otherId = stays ? sides.getIntoMemberId() : sides.getFromMemberId();
    return directory.resolveMerges(otherId, fact.getSystemTime()).equals(fact.getPatientId())
        || !Collections.disjoint(
            stays ? movedIdentifiers : keptIdentifiers,
            readIdentifiers(directory, fact.getPatientId(), fact.getSystemTime()));
  }

  private String getHolder(Fact fact) {
    return directory.resolveMerges(fact.getPatientId(), context.systemTime());
  }

  private static Set<Identifier> readIdentifiers(Directory directory, String memberId, long asOf) {
    return Set.copyOf(
        Objects.requireNonNull(directory.getMember(memberId, asOf)).getIdentifiersList());
  }
}
