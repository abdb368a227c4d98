package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Findings follow the member under which they were filed, as its visits do. */
final class FindingOwners {
  private FindingOwners() {}

  /**
   * Lists the identifiers of all findings that the giving member's chart can have {@code before}
   * the change.
   */
  static List<Identifier> listAll(Snapshot before, IdentityChange change) {
    return !before.getEnvironment().isEnabled(EngineFeature.SPLIT_RESTORATION)
        ? List.of()
        : Streams.stream(
                before
                    .catalog()
                    .getDirectory()
                    .iterateMergeTree(before.getMember(change.getFromMemberId()), before.asOf()))
            .map(member -> Findings.createIdentifier(member.getMemberId()))
            .toList();
  }

  /** Lists the identifiers that {@code change} moves, including those of findings. */
  static List<Identifier> listMoved(
      Snapshot before, IdentityChange change, List<Separations.Placement> placements) {
    Set<String> movedIds =
        placements.stream()
            .filter(placement -> placement.survivorId().equals(change.getIntoMemberId()))
            .map(placement -> placement.member().getMemberId())
            .collect(Collectors.toSet());
    return Stream.concat(
            change.getIdentifiersList().stream(),
            listAll(before, change).stream()
                .filter(owner ->
                    change.getKind() == IdentityChange.Kind.MERGE
                        || movedIds.contains(owner.getPatientId())))
        .toList();
  }
}
