package com.cireda.ledger.service.paging;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.Page;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Reads the lists of a person, whose history is stored under each member id that they have had. */
public final class MemberLists {
  private MemberLists() {}

  /** Lists {@code memberId} and, from engine version 4, the members that are merged into it. */
  public static List<String> listMemberIds(Snapshot snapshot, String memberId) {
    Member member = snapshot.findMember(memberId);
    if (member == null || !snapshot.getEnvironment().isEnabled(EngineFeature.LIST_INDEXES)) {
      return List.of(memberId);
    }
    return Streams.stream(
            snapshot.catalog().getDirectory().iterateMergeTree(member, snapshot.asOf()))
        .map(Member::getMemberId)
        .toList();
  }

  /**
   * Pages through the items that {@code expand} finds in each of {@code events}, given its member
   * id. Before engine version 4, a page scanned a limited number of the events of {@code memberId}.
   */
  public static <T> Page<T> readEventPage(
      OrderedRows events,
      String memberId,
      PageRequest request,
      TimeRange range,
      BiFunction<String, MemberEvent, List<T>> expand) {
    boolean isLegacy = !events.snapshot().getEnvironment().isEnabled(EngineFeature.LIST_INDEXES);
    Function<List<Row>, List<List<T>>> expandRows =
        rows ->
            rows.stream()
                .map(row ->
                    expand.apply(
                        isLegacy ? memberId : OrderedRows.decodeMemberId(row.key()),
                        FlatEvent.parseMessage(row.value())))
                .toList();
    return isLegacy
        ? Pager.ofEvents(events.snapshot(), memberId).readPage(request, range, expandRows)
        : events.readPage(request, range, expandRows);
  }
}
