package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.catalog.Directory.MemberVersion;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** The versions of a member and, before its first, of the members that splits created it from. */
final class Lineage {
  private final Snapshot snapshot;
  private final List<MemberHistory> histories = new ArrayList<>();
  private final Set<String> memberIds = new HashSet<>();
  private final Map<Identifier, Long> startTimes = new HashMap<>();

  Lineage(Snapshot snapshot, Member member) {
    this.snapshot = snapshot;
    var history = new MemberHistory(snapshot, member.getMemberId());
    while (true) {
      histories.add(history);
      memberIds.add(history.memberId());
      String originId = snapshot.getMember(history.memberId()).getOriginMemberId();
      if (originId.isEmpty()) {
        return;
      }
      history = new MemberHistory(snapshot.rewindTo(history.findCreationTime() - 1), originId);
    }
  }

  /** Newest first. */
  Iterator<MemberVersion> iterateVersions() {
    return Iterators.concat(
        Iterators.transform(histories.iterator(), history -> history.streamVersions().iterator()));
  }

  /**
   * Returns since when the statements about {@code identifier} describe this person. A split brings
   * them along; a merge does not, because the survivor keeps its own demographics.
   */
  long findStartTime(Identifier identifier) {
    return startTimes.computeIfAbsent(identifier, this::computeStartTime);
  }

  private long computeStartTime(Identifier identifier) {
    OptionalLong mergeTime = OptionalLong.empty();
    Snapshot held = snapshot;
    String holder = held.getHolder(identifier.getSourceId(), identifier.getPatientId());
    while (true) {
      long linkTime = new MemberHistory(held, holder).findLinkTime(List.of(identifier));
      boolean isOwn = memberIds.contains(holder);
      held = snapshot.rewindTo(linkTime - 1);
      holder = held.getHolder(identifier.getSourceId(), identifier.getPatientId());
      if (isOwn) {
        mergeTime = OptionalLong.empty();
      }
      if (!Keys.isMember(holder)) {
        return mergeTime.orElse(0);
      }
      if (MemberHistory.isMovedByMerge(snapshot, identifier, linkTime)) {
        if (isOwn) {
          return linkTime;
        }
        mergeTime = OptionalLong.of(linkTime);
      }
    }
  }
}
