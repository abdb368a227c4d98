package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.catalog.Directory;
import com.cireda.ledger.core.catalog.Directory.MemberVersion;
import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.patient.Reconciliation;
import com.cireda.ledger.core.service.Snapshot;
import com.google.common.collect.Streams;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The versions of one member up to a snapshot. An id that is not enrolled has none. */
record MemberHistory(Snapshot snapshot, String memberId) implements Reconciliation.History {
  /** Newest first. */
  Stream<MemberVersion> streamVersions() {
    return getDirectory().streamVersions(memberId, snapshot.asOf());
  }

  /** Returns since when the member, which must be merged away, has been so. */
  long findMergeTime() {
    return findStartTime(member -> !member.getMergedInto().isEmpty());
  }

  /** Returns since when the member has had all of {@code identifiers}, which it must have. */
  long findLinkTime(Collection<Identifier> identifiers) {
    return findStartTime(member -> member.getIdentifiersList().containsAll(identifiers));
  }

  /**
   * Returns the identifiers that the member had when it was merged away, less those that it had
   * from other merged members.
   */
  Set<Identifier> findOwnIdentifiers() {
    MemberVersion last = findLastUnmerged();
    var identifiers = new HashSet<>(last.member().getIdentifiersList());
    for (String mergedId : last.member().getMergedFromList()) {
      new MemberHistory(snapshot.rewindTo(last.systemTime()), mergedId)
          .findLastUnmerged()
          .member()
          .getIdentifiersList()
          .forEach(identifiers::remove);
    }
    return identifiers;
  }

  /** Returns whether the member has a death that it did not take from one merged into it. */
  boolean hasOwnDeath() {
    return streamVersions()
        .takeWhile(version -> version.member().getDemographics().hasDeceasedAt())
        .reduce((_, earlier) -> earlier)
        .filter(first -> {
          Member living = snapshot.rewindTo(first.systemTime() - 1).findMember(memberId);
          return living == null
              || living.getMergedFromCount() >= first.member().getMergedFromCount();
        })
        .isPresent();
  }

  @Override
  public Stream<Demographics> streamUnattributed(long systemTime) {
    return getDirectory()
        .streamVersions(memberId, getUnattributedEnd())
        .takeWhile(version -> version.systemTime() >= systemTime)
        .map(version -> version.member().getDemographics());
  }

  @Override
  public boolean hasUnattributedPeriod(long systemTime) {
    return systemTime <= getUnattributedEnd()
        && getDirectory().getMember(memberId, getUnattributedEnd()) != null;
  }

  private long getUnattributedEnd() {
    return Math.min(
        snapshot.asOf(), snapshot.catalog().getEnvironments().findEngineStartTime(2) - 1);
  }

  @Override
  public boolean hasRemovedDeath() {
    Member root = snapshot.findMember(memberId);
    return root != null
        && Streams.stream(getDirectory().iterateMergeTree(root, snapshot.asOf()))
            .filter(member -> !member.getDemographics().hasDeceasedAt())
            .flatMap(member -> new MemberHistory(snapshot, member.getMemberId()).streamVersions())
            .anyMatch(version -> version.member().getDemographics().hasDeceasedAt());
  }

  private MemberVersion findLastUnmerged() {
    return streamVersions()
        .filter(version -> version.member().getMergedInto().isEmpty())
        .findFirst()
        .orElseThrow();
  }

  private long findStartTime(Predicate<Member> condition) {
    return streamVersions()
        .takeWhile(version -> condition.test(version.member()))
        .mapToLong(MemberVersion::systemTime)
        .min()
        .orElseThrow();
  }

  private Directory getDirectory() {
    return snapshot.catalog().getDirectory();
  }
}
