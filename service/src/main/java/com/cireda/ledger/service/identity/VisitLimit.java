package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.catalog.Schedule;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * Refuses a change that gives one member too many visits.
 *
 * <p>Each added visit claims one of its member's slots, so requests that do not see each other add
 * at most one visit per slot. Where those might not fit, a request claims the whole member. Always
 * doing so would let small requests starve a large one.
 */
final class VisitLimit {
  private static final int SLOT_COUNT = Schedule.MAX_MEMBER_ROW_COUNT / 2;

  private VisitLimit() {}

  static void checkVisits(Snapshot snapshot, Iterable<Visit> visits, Proposal proposal) {
    var slotsByMember = new TreeMap<String, List<Integer>>();
    for (Visit visit : visits) {
      Visit previous =
          snapshot.catalog().getSchedule().getVisit(visit.getVisitId(), snapshot.asOf());
      boolean keepsRow =
          previous != null
              && !previous.getCancelled()
              && previous.getStart() == visit.getStart()
              && previous.getMemberId().equals(visit.getMemberId());
      if (!visit.getCancelled() && !keepsRow) {
        slotsByMember
            .computeIfAbsent(
                snapshot
                    .catalog()
                    .getDirectory()
                    .resolveMerges(visit.getMemberId(), snapshot.asOf()),
                _ -> new ArrayList<>())
            .add(Math.floorMod(ClaimKeys.hashVisit(visit.getVisitId()), SLOT_COUNT));
      }
    }
    slotsByMember.forEach((memberId, slots) -> {
      int rowCount = countRows(snapshot, snapshot.getMember(memberId));
      checkAddition(memberId, rowCount, slots.size());
      if (rowCount + SLOT_COUNT <= Schedule.MAX_MEMBER_ROW_COUNT
          && Set.copyOf(slots).size() == slots.size()) {
        slots.forEach(slot -> proposal.claimExclusive(ClaimKeys.hashVisitSlot(memberId, slot)));
      } else {
        proposal.claimExclusive(ClaimKeys.hashMember(memberId));
      }
    });
  }

  static void checkMerge(Snapshot snapshot, Member from, Member into) {
    Member stored = snapshot.getMember(into.getMemberId());
    checkAddition(into.getMemberId(), countRows(snapshot, stored), countRows(snapshot, from));
  }

  /** {@code into} has the merged members that the split moves to it. */
  static void checkSplit(Snapshot snapshot, Member from, Member into) {
    Member stored = snapshot.findMember(into.getMemberId());
    String survivorId =
        snapshot.catalog().getDirectory().resolveMerges(into.getMemberId(), snapshot.asOf());
    // A new target, or one that is merged into from, gets only visits that from has now.
    if (stored != null && !survivorId.equals(from.getMemberId())) {
      int rowCount = countRows(snapshot, stored);
      checkAddition(into.getMemberId(), rowCount, countRows(snapshot, into) - rowCount);
    }
  }

  private static int countRows(Snapshot snapshot, Member member) {
    return snapshot.catalog().getSchedule().countMemberRows(member, snapshot.asOf());
  }

  private static void checkAddition(String memberId, int rowCount, int addedCount) {
    if (addedCount > 0 && addedCount + rowCount > Schedule.MAX_MEMBER_ROW_COUNT) {
      throw new LedgerException(
          LedgerException.Code.REQUEST_TOO_LARGE,
          "member '"
              + memberId
              + "' would have more than "
              + Schedule.MAX_MEMBER_ROW_COUNT
              + " current and future visits, counting moved and cancelled ones");
    }
  }
}
