package com.cireda.ledger.service.query;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.catalog.Directory.MemberVersion;
import com.cireda.ledger.engine.catalog.MemberVersions;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.writes.ListIndex;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.paging.OrderedRows;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.paging.Pager;
import com.cireda.ledger.service.paging.TimeRange;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.MemberEdit;
import com.cireda.ledger.service.view.Page;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Answers who read or changed what. */
public final class AuditTrail {
  /** Selects audit records. An empty {@code memberId} or {@code actor} matches any. */
  public record Filter(String memberId, String actor, TimeRange range) {}

  private final Transactions transactions;

  public AuditTrail(Transactions transactions) {
    this.transactions = transactions;
  }

  public Page<AuditRecord> listRecords(Principal user, Filter filter, PageRequest page) {
    String memberId = filter.memberId();
    Snapshot snapshot = transactions.beginAuditedRead(user, page.asOf(), "readAudit", memberId, "");
    Pager pager = Pager.ofTimeOrderedTable(snapshot, Table.AUDIT);
    // From engine version 3, records of several members are in the partition of the empty id.
    String sharedId =
        snapshot.getEnvironment().isEnabled(EngineFeature.SHARED_AUDIT_RECORDS) ? "" : memberId;
    Pager table = memberId.isEmpty() ? pager : pager.restrictTo(memberId, sharedId);
    var details = new MemberAuditDetails(snapshot, memberId);
    Function<List<Row>, List<List<AuditRecord>>> expand =
        rows ->
            Messages.parseAll(AuditRecord.parser(), rows).stream()
                .map(audit -> selectRecord(snapshot, audit, filter, details))
                .toList();
    if (!snapshot.getEnvironment().isEnabled(EngineFeature.LIST_INDEXES)
        || (memberId.isEmpty() && filter.actor().isEmpty())) {
      return table.readPage(page, filter.range(), expand);
    }
    OrderedRows rows =
        memberId.isEmpty()
            ? OrderedRows.ofAudit(table, ListIndex.AUDIT_BY_ACTOR, List.of(filter.actor()))
            : OrderedRows.ofAudit(table, ListIndex.AUDIT_BY_MEMBER, List.of(memberId, ""));
    return rows.readPage(page, filter.range(), expand);
  }

  private static List<AuditRecord> selectRecord(
      Snapshot snapshot, AuditRecord audit, Filter filter, MemberAuditDetails details) {
    String memberId = filter.memberId();
    if (!filter.actor().isEmpty() && !audit.getActor().equals(filter.actor())) {
      return List.of();
    }
    if (memberId.isEmpty() || audit.getMemberId().equals(memberId)) {
      return List.of(audit);
    }
    return audit.getMemberIdsList().contains(memberId)
            || mayConcernMember(snapshot, audit, memberId)
        ? List.of(
            audit.toBuilder()
                .clearMemberIds()
                .setMemberId(memberId)
                .setDetail(details.deriveDetail(audit))
                .build())
        : List.of();
  }

  /**
   * Whether the member has an identifier of the record's source, now or at the time of the read.
   */
  private static boolean mayConcernMember(Snapshot snapshot, AuditRecord audit, String memberId) {
    String sourceId = audit.getUnattributedSourceId();
    return !sourceId.isEmpty()
        && Stream.of(snapshot, snapshot.rewindTo(audit.getSystemTime()))
            .flatMap(state -> Stream.ofNullable(state.findMember(memberId)))
            .flatMap(member -> member.getIdentifiersList().stream())
            .anyMatch(identifier -> identifier.getSourceId().equals(sourceId));
  }

  /** Lists the changes of a member's demographics and identifiers, newest first. */
  public Page<MemberEdit> listEdits(Principal user, String memberId, PageRequest page) {
    Snapshot snapshot = transactions.beginMemberRead(user, page.asOf(), "readEdits", memberId);
    Long until = page.cursor().isEmpty() ? (Long) snapshot.asOf() : Longs.tryParse(page.cursor());
    if (until == null || until > snapshot.asOf()) {
      throw PageRequest.createCursorError();
    }
    Iterator<MemberVersion> versions =
        snapshot
            .catalog()
            .getDirectory()
            .streamVersions(memberId, until)
            .filter(version -> isEdit(snapshot, version))
            .iterator();
    var selected = new ArrayList<MemberVersion>();
    ScanLimit limit = ScanLimit.ofPage(page.limit());
    long byteCount = 0;
    while (versions.hasNext() && !limit.isReachedBy(selected.size(), byteCount)) {
      selected.add(versions.next());
      byteCount += selected.getLast().member().getSerializedSize();
    }

    Iterator<List<Row>> audits =
        snapshot.streamRows(
            selected.stream()
                .flatMap(version ->
                    Stream.of(memberId, "")
                        .map(id ->
                            new Read.Get(
                                snapshot.catalog().getPartition(id),
                                Table.AUDIT,
                                Keys.encode(version.systemTime()))))
                .toList());
    var edits = new ArrayList<MemberEdit>();
    for (MemberVersion version : selected) {
      var rows = new ArrayList<>(audits.next());
      rows.addAll(audits.next());
      AuditRecord audit =
          Objects.requireNonNullElse(
              Messages.parseFirst(AuditRecord.parser(), rows), AuditRecord.getDefaultInstance());
      edits.add(describeEdit(snapshot, version, audit));
    }
    return new Page<>(
        snapshot.asOf(),
        edits,
        versions.hasNext() ? Long.toString(versions.next().systemTime()) : null);
  }

  private static boolean isEdit(Snapshot snapshot, MemberVersion version) {
    Member previous =
        snapshot.rewindTo(version.systemTime() - 1).findMember(version.member().getMemberId());
    return version.member().equals(previous)
        || !MemberVersions.haveSameContent(version.member(), previous);
  }

  private static MemberEdit describeEdit(
      Snapshot snapshot, MemberVersion version, AuditRecord audit) {
    long systemTime = version.systemTime();
    Member member = version.member();
    Member previous =
        Objects.requireNonNullElse(
            snapshot.rewindTo(systemTime - 1).findMember(member.getMemberId()),
            Member.getDefaultInstance());
    return new MemberEdit(
        systemTime,
        member,
        audit.getActor(),
        audit.getChangeId(),
        listMoves(snapshot, member, previous, systemTime - 1),
        listMoves(snapshot, previous, member, systemTime));
  }

  /**
   * Lists the identifiers that only {@code holder} has, with their members at {@code otherTime}.
   */
  private static List<MemberEdit.Move> listMoves(
      Snapshot snapshot, Member holder, Member other, long otherTime) {
    Directory directory = snapshot.catalog().getDirectory();
    Set<Identifier> shared = Set.copyOf(other.getIdentifiersList());
    return holder.getIdentifiersList().stream()
        .filter(identifier -> !shared.contains(identifier))
        .map(identifier -> {
          String otherMemberId = directory.getLinkedMemberId(identifier, otherTime);
          return new MemberEdit.Move(
              identifier,
              Objects.requireNonNullElse(otherMemberId, ""),
              directory.getSourcePatients().getVersion(identifier, snapshot.asOf()).getCurrent(),
              otherMemberId == null
                  ? snapshot.catalog().getMatchIndexes().getGrades().findLinkRule(identifier)
                  : Optional.empty());
        })
        .toList();
  }
}
