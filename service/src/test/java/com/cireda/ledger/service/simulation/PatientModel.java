package com.cireda.ledger.service.simulation;

import com.cireda.ledger.model.Identifier;
import com.google.common.collect.ImmutableSet;
import com.google.common.graph.Traverser;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/** What the sources have said about their patients. A death follows its identifier. */
final class PatientModel {
  static final long DEATH_TIME = IdentityLedger.NOW - IdentityLedger.HOUR;

  /** The pairs whose event has been applied, so that a repeat does nothing. */
  final Set<Set<Identifier>> joinedPairs = new HashSet<>();

  final Set<Set<Identifier>> mergedPairs = new HashSet<>();
  final Set<Identifier> deceasedIdentifiers = new LinkedHashSet<>();

  boolean isDeceased(Set<Identifier> identifiers) {
    return !Collections.disjoint(deceasedIdentifiers, identifiers);
  }

  /**
   * Also reverses the reports under those {@code linked} ids that the source merged with this one.
   */
  void reverseDeath(Identifier identifier, Set<Identifier> linked) {
    if (deceasedIdentifiers.contains(identifier)) {
      deceasedIdentifiers.removeAll(listMerged(identifier, linked));
    }
  }

  /** Lists {@code identifier} and those {@code linked} ids that the source merged with it. */
  Set<Identifier> listMerged(Identifier identifier, Set<Identifier> linked) {
    return ImmutableSet.copyOf(
        Traverser.<Identifier>forGraph(id ->
                linked.stream()
                    .filter(other -> !other.equals(id) && mergedPairs.contains(Set.of(id, other)))
                    .toList())
            .breadthFirst(identifier));
  }
}
