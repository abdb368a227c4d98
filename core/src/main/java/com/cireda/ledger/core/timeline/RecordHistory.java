package com.cireda.ledger.core.timeline;

import static java.util.stream.Collectors.toCollection;

import com.cireda.ledger.core.model.Fact;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The distinct revisions of one source record, in arrival order. */
public final class RecordHistory {
  private final List<Fact> revisions = new ArrayList<>(1);
  private long highestRevision = -1;

  /** The revisions without their system times; built only once one may be a redelivery. */
  private @Nullable Set<Fact> contents;

  /** The prefix retractions that cover this record's id. */
  private List<Fact> prefixRetractions = List.of();

  /** Adds a revision unless it is a redelivery. */
  void add(Fact fact) {
    if (contents == null && fact.getRevision() <= highestRevision) {
      contents =
          revisions.stream().map(RecordHistory::getContent).collect(toCollection(HashSet::new));
    }
    if (contents != null && !contents.add(getContent(fact))) {
      return;
    }
    revisions.add(fact);
    highestRevision = Math.max(highestRevision, fact.getRevision());
  }

  /** Withdraws the revisions below that of {@code retraction}. */
  void addPrefixRetraction(Fact retraction) {
    if (prefixRetractions.isEmpty()) {
      prefixRetractions = new ArrayList<>(1);
    }
    prefixRetractions.add(retraction);
    highestRevision = Math.max(highestRevision, retraction.getRevision());
  }

  public List<Fact> getRevisions() {
    return revisions;
  }

  /** Returns whether {@code fact}, one of this record's, is an active variant of the highest. */
  public boolean isEffective(Fact fact) {
    return fact.getRevision() == highestRevision && fact.getStatus() == Fact.Status.ACTIVE;
  }

  /** Returns whether the source sent the revision of {@code fact} with other content too. */
  public boolean isContradicted(Fact fact) {
    return fact.getStatus() != Fact.Status.REASSIGNED
        && revisions.stream()
                .filter(other -> other.getRevision() == fact.getRevision())
                .filter(other -> other.getStatus() != Fact.Status.REASSIGNED)
                .limit(2)
                .count()
            > 1;
  }

  /** Returns whether the highest revision retracts the record or names another patient. */
  public boolean isWithdrawn() {
    return revisions.stream().noneMatch(this::isEffective);
  }

  /**
   * Returns whether a revision that was effective at {@code systemTime} has been replaced since.
   */
  public boolean isReplacedSince(long systemTime) {
    long activeThen = -1;
    for (Fact fact : revisions) {
      if (fact.getSystemTime() <= systemTime && fact.getStatus() == Fact.Status.ACTIVE) {
        activeThen = Math.max(activeThen, fact.getRevision());
      }
    }
    return activeThen >= 0
        && activeThen < highestRevision
        && !hasHigherRevision(revisions, activeThen, systemTime)
        && !hasHigherRevision(prefixRetractions, activeThen, systemTime);
  }

  private static boolean hasHigherRevision(List<Fact> facts, long revision, long asOf) {
    return facts.stream()
        .anyMatch(fact -> fact.getRevision() > revision && fact.getSystemTime() <= asOf);
  }

  private static Fact getContent(Fact fact) {
    return fact.toBuilder().clearSystemTime().build();
  }
}
