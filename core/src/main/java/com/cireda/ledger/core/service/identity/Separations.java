package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.IdentityChange;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.Separation;
import com.cireda.ledger.core.service.Snapshot;
import java.util.ArrayList;
import java.util.List;

/**
 * What a split means for the members that were merged into the split one. Their versions and
 * actions stay under their own ids, and may cite facts that turn out to be another person's.
 */
final class Separations {
  private Separations() {}

  /** {@code before} precedes {@code change}. A merge separates nothing. */
  static List<Separation> listAll(Snapshot before, IdentityChange change) {
    var separations = new ArrayList<Separation>();
    if (change.getKind() == IdentityChange.Kind.SPLIT) {
      Member from = before.getMember(change.getFromMemberId());
      addMergedMembers(before, change, from, change.getIdentifiersList(), separations);
    }
    return separations;
  }

  private static void addMergedMembers(
      Snapshot before,
      IdentityChange change,
      Member parent,
      List<Identifier> separatedFromParent,
      List<Separation> separations) {
    for (String memberId : parent.getMergedFromList()) {
      List<Identifier> separated =
          memberId.equals(change.getIntoMemberId())
              ? listKeptIdentifiers(before, change)
              : separatedFromParent;
      separations.add(
          Separation.newBuilder().setMemberId(memberId).addAllIdentifiers(separated).build());
      addMergedMembers(before, change, before.getMember(memberId), separated, separations);
    }
  }

  private static List<Identifier> listKeptIdentifiers(Snapshot before, IdentityChange change) {
    return before.getMember(change.getFromMemberId()).getIdentifiersList().stream()
        .filter(identifier -> !change.getIdentifiersList().contains(identifier))
        .toList();
  }
}
