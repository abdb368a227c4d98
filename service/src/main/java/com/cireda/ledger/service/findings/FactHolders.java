package com.cireda.ledger.service.findings;

import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.catalog.Directory.MemberVersion;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;

/** Follows a member's facts through merges and splits. */
public final class FactHolders {
  private record Move(long systemTime, String targetId) {}

  private final Directory directory;
  private final long firstTime;
  private final long asOf;
  private final Map<String, List<Move>> movesByMember = new HashMap<>();

  /** Answers for intervals from {@code firstTime} up to the time of {@code snapshot}. */
  public FactHolders(Snapshot snapshot, long firstTime) {
    directory = snapshot.catalog().getDirectory();
    asOf = snapshot.asOf();
    this.firstTime = firstTime;
  }

  /**
   * Lists {@code memberId} and the members that its facts may have reached in {@code (afterTime,
   * lastTime]}. A later {@code lastTime} only extends the result.
   */
  public Set<String> listHolders(String memberId, long afterTime, long lastTime) {
    var holders = new LinkedHashSet<String>();
    var moves =
        new PriorityQueue<>(
            Comparator.comparingLong(Move::systemTime).thenComparing(Move::targetId));
    moves.add(new Move(afterTime, memberId));
    while (!moves.isEmpty()) {
      Move arrival = moves.remove();
      if (holders.add(arrival.targetId())) {
        movesByMember.computeIfAbsent(arrival.targetId(), this::readMoves).stream()
            .filter(move -> move.systemTime() > arrival.systemTime())
            .filter(move -> move.systemTime() <= lastTime)
            .forEach(moves::add);
      }
    }
    return holders;
  }

  /**
   * Lists the unmerged members that a finding may belong to, which was recorded for {@code
   * memberId} after {@code issuedAt} and saved at {@code savedAt}. A restore may have lost the
   * member, or the split that separated it from its survivor.
   */
  static Set<String> listSurvivors(
      Snapshot snapshot, String memberId, long issuedAt, long savedAt) {
    var holders = new FactHolders(snapshot, Math.min(issuedAt, savedAt));
    Directory directory = holders.directory;
    var survivorIds = new LinkedHashSet<String>();
    for (String holderId :
        Iterables.concat(
            holders.listHolders(memberId, issuedAt, holders.asOf),
            holders.listHolders(
                directory.resolveMerges(memberId, savedAt), savedAt, holders.asOf))) {
      survivorIds.add(directory.resolveMerges(holderId, holders.asOf));
    }
    return survivorIds;
  }

  private List<Move> readMoves(String memberId) {
    var moves = new ArrayList<Move>();
    Iterator<MemberVersion> versions = directory.streamVersions(memberId, asOf).iterator();
    if (!versions.hasNext()) {
      return moves;
    }
    MemberVersion newer = versions.next();
    while (newer.systemTime() > firstTime
        && newer.member().getIdentityVersion() > 1
        && versions.hasNext()) {
      MemberVersion older = versions.next();
      long systemTime = newer.systemTime();
      String mergedInto =
          newer.member().getMergedInto().equals(older.member().getMergedInto())
              ? ""
              : newer.member().getMergedInto();
      var kept = new HashSet<>(newer.member().getIdentifiersList());
      // One change moves all its identifiers to one member.
      older.member().getIdentifiersList().stream()
          .filter(identifier -> !kept.contains(identifier))
          .findFirst()
          .map(identifier -> directory.getLinkedMemberId(identifier, systemTime))
          // A member without identifiers can have findings.
          .or(() -> Optional.of(mergedInto).filter(id -> !id.isEmpty()))
          .ifPresent(targetId -> moves.add(new Move(systemTime, targetId)));
      newer = older;
    }
    return moves;
  }
}
