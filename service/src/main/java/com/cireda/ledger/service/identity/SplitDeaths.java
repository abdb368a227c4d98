package com.cireda.ledger.service.identity;

import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the deaths of both sides of a split, and disputes one that may be the other person's. */
final class SplitDeaths {
  private final Snapshot snapshot;
  private final IdentityChange split;
  private final PlannedIdentities planned;

  /** Must precede the split's changes to the members of {@code planned}. */
  SplitDeaths(Snapshot snapshot, IdentityChange split, PlannedIdentities planned) {
    this.snapshot = snapshot;
    this.split = split;
    this.planned = planned;
    Stream.of(split.getFromMemberId(), split.getIntoMemberId())
        .filter(id -> snapshot.findMember(id) != null)
        .map(id -> snapshot.catalog().getDirectory().resolveMerges(id, snapshot.asOf()))
        .distinct()
        .forEach(id -> FamilyDeaths.of(snapshot, planned, id));
  }

  /**
   * @param origin the merged member whose demographics the target starts from
   * @param disputes receives the items to open, by source id
   */
  void divideDeaths(@Nullable Member origin, ListMultimap<String, QuarantineItem> disputes) {
    String targetId = split.getIntoMemberId();
    boolean isNewTarget = snapshot.findMember(targetId) == null;
    if (isNewTarget
        && origin != null
        && planned.getMember(origin.getMemberId()).hasDeathStatements()) {
      // The origin follows only with its last identifier, and its removals must hold until then.
      planned.putMember(
          planned.getMember(targetId).toBuilder()
              .setDeathStatements(
                  planned.getMember(origin.getMemberId()).getDeathStatements().toBuilder()
                      .clearStated())
              .build());
    }
    FamilyDeaths kept = getDeaths(split.getFromMemberId());
    FamilyDeaths target = getDeaths(targetId);
    boolean isReinstated = target.reinstateStatements();
    Demographics stated = split.getDemographics();
    if (stated.hasDeceasedAt()
        && (isNewTarget || target.findDeath().equals(OptionalLong.of(stated.getDeceasedAt())))) {
      target.recordDeath(stated.getDeceasedAt());
      isReinstated = false;
    }
    kept.updateMember();
    target.updateMember();
    DeathDisputes.moveDisputes(snapshot, planned, split.getFromMemberId(), targetId);
    List.of(split.getFromMemberId(), targetId)
        .forEach(id -> DeathDisputes.placeItems(snapshot, planned, id, disputes));
    if (isReinstated) {
      addDispute(
          targetId,
          "a steward had removed it from member '%s', and may have meant either person"
              .formatted(split.getFromMemberId()),
          disputes);
    }
    if (target.findDeath().isPresent()
        && kept.isOnlyStatedSince(
            new MemberHistory(snapshot, split.getFromMemberId())
                .findLinkTime(split.getIdentifiersList()))) {
      addDispute(
          split.getFromMemberId(),
          "a steward stated it while that member had the records of '%s', who is deceased"
              .formatted(targetId),
          disputes);
    }
  }

  private FamilyDeaths getDeaths(String memberId) {
    return new FamilyDeaths(
        planned, memberId, planned.getMember(memberId).getIdentifiersList(), snapshot.asOf());
  }

  private void addDispute(
      String memberId, String reason, ListMultimap<String, QuarantineItem> disputes) {
    DeathDisputes.addDispute(
        snapshot,
        planned,
        memberId,
        "split " + split.getChangeId(),
        "after split '%s', the death of member '%s' is in doubt: %s. Correct it with POST /v1/members if needed; then resolve this item"
            .formatted(split.getChangeId(), memberId, reason),
        disputes);
  }
}
