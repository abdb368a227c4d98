package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.catalog.Schedule;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.Visit;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.service.Snapshot;
import java.util.TreeMap;

/** Refuses a change that gives one member too many visits. Concurrent requests can each pass it. */
final class VisitLimit {
  private VisitLimit() {}

  static void checkVisits(Snapshot snapshot, Iterable<Visit> visits) {
    var addedCountsByMember = new TreeMap<String, Integer>();
    for (Visit visit : visits) {
      Visit previous =
          snapshot.catalog().getSchedule().getVisit(visit.getVisitId(), snapshot.asOf());
      boolean keepsRow =
          previous != null
              && !previous.getCancelled()
              && previous.getStart() == visit.getStart()
              && previous.getMemberId().equals(visit.getMemberId());
      if (!visit.getCancelled() && !keepsRow) {
        addedCountsByMember.merge(
            snapshot.catalog().getDirectory().resolveMerges(visit.getMemberId(), snapshot.asOf()),
            1,
            Integer::sum);
      }
    }
    addedCountsByMember.forEach(
        (memberId, count) -> checkAddition(snapshot, snapshot.getMember(memberId), count));
  }

  static void checkMerge(Snapshot snapshot, Member from, Member into) {
    checkAddition(
        snapshot, into, snapshot.catalog().getSchedule().countMemberRows(from, snapshot.asOf()));
  }

  private static void checkAddition(Snapshot snapshot, Member member, int addedCount) {
    if (addedCount > 0
        && addedCount + snapshot.catalog().getSchedule().countMemberRows(member, snapshot.asOf())
            > Schedule.MAX_MEMBER_ROW_COUNT) {
      throw new LedgerException(
          LedgerException.Code.REQUEST_TOO_LARGE,
          "member '"
              + member.getMemberId()
              + "' would have more than "
              + Schedule.MAX_MEMBER_ROW_COUNT
              + " current and future visits, counting moved and cancelled ones");
    }
  }
}
