package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.catalog.Directory.MemberVersion;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The versions of one member up to a snapshot. An id that is not enrolled has none. */
record MemberHistory(Snapshot snapshot, String memberId) {
  /** Newest first. */
  Stream<MemberVersion> streamVersions() {
    return getDirectory().streamVersions(memberId, snapshot.asOf());
  }

  long findCreationTime() {
    return findStartTime(_ -> true);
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
   * Returns the first of the merges that brought {@code identifier} here since it left {@code
   * targetId}, or else its link time.
   */
  long findJoinTime(Identifier identifier, String targetId) {
    long linkTime = findLinkTime(List.of(identifier));
    long joinTime = linkTime;
    while (true) {
      Snapshot before = snapshot.rewindTo(linkTime - 1);
      String holder = before.getHolder(identifier.getSourceId(), identifier.getPatientId());
      if (!isMovedByMerge(snapshot, identifier, linkTime)) {
        return joinTime;
      }
      if (getDirectory().resolveMerges(holder, snapshot.asOf()).equals(targetId)) {
        return linkTime;
      }
      joinTime = linkTime;
      linkTime = new MemberHistory(before, holder).findLinkTime(List.of(identifier));
    }
  }

  /**
   * Returns the identifiers that the member had when it was merged away, less those that it had
   * from other merged members. A split's new target owns those of the member that it started from.
   */
  Set<Identifier> findOwnIdentifiers() {
    MemberVersion last = findLastUnmerged();
    var identifiers = new HashSet<>(last.member().getIdentifiersList());
    for (String mergedId : last.member().getMergedFromList()) {
      MemberVersion merged =
          new MemberHistory(snapshot.rewindTo(last.systemTime()), mergedId).findLastUnmerged();
      var brought = new HashSet<>(merged.member().getIdentifiersList());
      // Splits can reverse which of two members is merged into the other.
      if (getDirectory().resolveMerges(memberId, merged.systemTime()).equals(mergedId)) {
        brought.removeAll(
            new MemberHistory(snapshot.rewindTo(merged.systemTime()), memberId)
                .findOwnIdentifiers());
      }
      identifiers.removeAll(brought);
    }
    if (last.member().getMergedFromCount() > 0) {
      identifiers.addAll(
          Sets.intersection(
              findInheritedIdentifiers(last), Set.copyOf(last.member().getIdentifiersList())));
    }
    // A split may have restored the member that brought an identifier, and left that behind.
    Set<Identifier> unmerged = Sets.difference(identifiers, findMergedIdentifiers(last));
    return unmerged.isEmpty() ? identifiers : Set.copyOf(unmerged);
  }

  /** Returns the identifiers that last reached the member in a merge. */
  private Set<Identifier> findMergedIdentifiers(MemberVersion last) {
    var mergedIdentifiers = new HashSet<Identifier>();
    var remaining = new HashSet<>(last.member().getIdentifiersList());
    long linkTime = last.systemTime();
    Iterator<MemberVersion> versions =
        getDirectory().streamVersions(memberId, linkTime - 1).iterator();
    while (versions.hasNext()) {
      MemberVersion previous = versions.next();
      List<Identifier> linked =
          List.copyOf(
              Sets.difference(remaining, new HashSet<>(previous.member().getIdentifiersList())));
      if (!linked.isEmpty() && isMovedByMerge(snapshot, linked.getFirst(), linkTime)) {
        mergedIdentifiers.addAll(linked);
      }
      linked.forEach(remaining::remove);
      linkTime = previous.systemTime();
    }
    return mergedIdentifiers;
  }

  /** Returns whether {@code identifiers} have, or have had, different members at one time. */
  static boolean hasSeparateMembers(Snapshot snapshot, List<Identifier> identifiers) {
    Snapshot earlier = snapshot;
    while (true) {
      var holders = new HashSet<String>();
      for (Identifier identifier : identifiers) {
        holders.add(earlier.getHolder(identifier.getSourceId(), identifier.getPatientId()));
      }
      if (!holders.stream().allMatch(Keys::isMember)) {
        return false;
      }
      if (holders.size() > 1) {
        return true;
      }
      var history = new MemberHistory(earlier, holders.iterator().next());
      earlier = snapshot.rewindTo(history.findLinkTime(identifiers) - 1);
    }
  }

  /**
   * Returns whether a split has moved {@code identifier} to a member other than the survivor of
   * {@code memberId}.
   */
  static boolean isSplitFromMember(Snapshot snapshot, Identifier identifier, String memberId) {
    Directory directory = snapshot.catalog().getDirectory();
    long time = snapshot.asOf();
    for (String holder = directory.getLinkedMemberId(identifier, time); holder != null; ) {
      long linkTime =
          new MemberHistory(snapshot.rewindTo(time), holder).findLinkTime(List.of(identifier));
      if (!directory.resolveMerges(memberId, linkTime).equals(holder)
          && !isMovedByMerge(snapshot, identifier, linkTime)) {
        return true;
      }
      time = linkTime - 1;
      holder = directory.getLinkedMemberId(identifier, time);
    }
    return false;
  }

  static boolean isMovedByMerge(Snapshot snapshot, Identifier identifier, long linkTime) {
    String holder =
        snapshot
            .rewindTo(linkTime - 1)
            .getHolder(identifier.getSourceId(), identifier.getPatientId());
    return Keys.isMember(holder)
        && !snapshot.rewindTo(linkTime).getMember(holder).getMergedInto().isEmpty();
  }

  private Set<Identifier> findInheritedIdentifiers(MemberVersion last) {
    MemberVersion first = Streams.findLast(streamVersions()).orElseThrow();
    Snapshot atCreation = snapshot.rewindTo(first.systemTime());
    List<Set<Identifier>> candidates =
        last.member().getMergedFromList().stream()
            .filter(id -> !getDirectory().resolveMerges(id, first.systemTime()).equals(id))
            .map(id -> new MemberHistory(atCreation, id).findOwnIdentifiers())
            .toList();
    return first.member().getIdentifiersList().stream()
        .map(identifier ->
            candidates.stream()
                .filter(own -> own.contains(identifier))
                .flatMap(Set::stream)
                .collect(Collectors.toSet()))
        .filter(inherited -> !inherited.isEmpty())
        .findFirst()
        .orElse(Set.of());
  }

  /**
   * Lists the identifiers that the member had when it was merged away, and that its survivor has.
   * It is empty unless the member is merged.
   */
  List<Identifier> listBroughtIdentifiers() {
    Member member = snapshot.findMember(memberId);
    if (member == null || member.getMergedInto().isEmpty()) {
      return List.of();
    }
    Member survivor = snapshot.getMember(getDirectory().resolveMerges(memberId, snapshot.asOf()));
    return findLastUnmerged().member().getIdentifiersList().stream()
        .filter(Set.copyOf(survivor.getIdentifiersList())::contains)
        .toList();
  }

  MemberVersion findLastUnmerged() {
    return streamVersions()
        .filter(version -> version.member().getMergedInto().isEmpty())
        .findFirst()
        .orElseThrow();
  }

  long findStartTime(Predicate<Member> condition) {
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
