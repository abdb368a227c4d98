package com.cireda.ledger.service.identity;

import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.PatientPair;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the split of {@code member} that undoes a source's link of two ids, and nothing else. */
record UnlinkPlan(Snapshot snapshot, Member member, Identifier first, Identifier second) {
  IdentityChange.Builder createChange() {
    IdentityChange link = findJoiningLink(first, second);
    if (link == null) {
      throw createRefusal(
          "the patients were not joined by a link from this source, and an unlink does not undo a merge");
    }
    Member receiver = snapshot.rewindTo(link.getSystemTime() - 1).getMember(link.getIntoMemberId());
    return planSplit(link, link.getFromMemberId(), link.getIdentifiersList())
        .or(() -> planSplit(link, receiver.getMemberId(), receiver.getIdentifiersList()))
        .orElseThrow(() -> createRefusal("other links or merges still join the patients"));
  }

  /** Restores one side of the link, with the patients that were linked through it since. */
  private Optional<IdentityChange.Builder> planSplit(
      IdentityChange undone, String sideId, List<Identifier> side) {
    var moved = new ArrayList<Identifier>();
    var kept = new ArrayList<>(member.getIdentifiersList());
    moved.addAll(listCompanions(side.contains(first) ? first : second, side, undone));
    kept.removeAll(moved);
    for (int index = 0; index < moved.size(); index++) {
      Identifier identifier = moved.get(index);
      for (Identifier other : List.copyOf(kept)) {
        if (kept.contains(other) && isStillJoined(identifier, other)) {
          IdentityChange link = findJoiningLink(identifier, other);
          if (link == null || !link.getIdentifiersList().contains(other)) {
            return Optional.empty();
          }
          listCompanions(other, link.getIdentifiersList(), link).stream()
              .filter(kept::remove)
              .forEach(moved::add);
        }
      }
    }
    return moved.contains(first) == moved.contains(second)
        ? Optional.empty()
        : findTarget(sideId, moved)
            .map(targetId ->
                IdentityChange.newBuilder()
                    .setKind(IdentityChange.Kind.SPLIT)
                    .setFromMemberId(member.getMemberId())
                    .setIntoMemberId(targetId)
                    .addAllIdentifiers(moved));
  }

  /** Returns {@code sideId} or, if that has been split away, the member that brought the rest. */
  private Optional<String> findTarget(String sideId, List<Identifier> moved) {
    List<String> mergedIds =
        Streams.stream(snapshot.catalog().getDirectory().iterateMergeTree(member, snapshot.asOf()))
            .skip(1)
            .map(Member::getMemberId)
            .toList();
    Identifier unlinked = moved.contains(first) ? first : second;
    return mergedIds.contains(sideId)
            && !Collections.disjoint(
                new MemberHistory(snapshot, sideId).findOwnIdentifiers(), moved)
        ? Optional.of(sideId)
        : mergedIds.stream()
            .filter(id -> new MemberHistory(snapshot, id).findOwnIdentifiers().contains(unlinked))
            .findFirst();
  }

  /** Another source's link that found the patients joined already does not hold them together. */
  private boolean isStillJoined(Identifier identifier, Identifier other) {
    if (!identifier.getSourceId().equals(other.getSourceId())
        || List.of(first, second).containsAll(List.of(identifier, other))) {
      return false;
    }
    PatientPair pair = getPair(identifier, other);
    return PatientPairs.isJoined(pair)
        && (identifier.getSourceId().equals(first.getSourceId())
            || pair.hasMergedAt()
            || findJoiningLink(identifier, other) != null);
  }

  /** Returns the pair's link, unless the two have been apart since it. */
  private @Nullable IdentityChange findJoiningLink(Identifier identifier, Identifier other) {
    IdentityChange link =
        new PatientPairs(snapshot, identifier.getSourceId()).findLink(getPair(identifier, other));
    return link != null && hasSameHolderSince(identifier, other, link) ? link : null;
  }

  /** Lists those of {@code side} that have never left {@code identifier} since {@code link}. */
  private List<Identifier> listCompanions(
      Identifier identifier, List<Identifier> side, IdentityChange link) {
    return side.stream().filter(other -> hasSameHolderSince(identifier, other, link)).toList();
  }

  private boolean hasSameHolderSince(Identifier identifier, Identifier other, IdentityChange link) {
    Snapshot past = snapshot;
    while (past.asOf() >= link.getSystemTime()) {
      String holder = past.getHolder(identifier.getSourceId(), identifier.getPatientId());
      if (!holder.equals(past.getHolder(other.getSourceId(), other.getPatientId()))) {
        return false;
      }
      past =
          past.rewindTo(
              new MemberHistory(past, holder).findLinkTime(List.of(identifier, other)) - 1);
    }
    return true;
  }

  private PatientPair getPair(Identifier identifier, Identifier other) {
    return new PatientPairs(snapshot, identifier.getSourceId())
        .getPair(identifier.getPatientId(), other.getPatientId());
  }

  private LedgerException createRefusal(String cause) {
    return new LedgerException(
        Code.IDENTIFIER_NOT_LINKED,
        cause + "; a steward must decide whether to split member '" + member.getMemberId() + "'");
  }
}
