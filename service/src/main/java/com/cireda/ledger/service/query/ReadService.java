package com.cireda.ledger.service.query;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.ChartRecords;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.advice.AdviceAssembler;
import com.cireda.ledger.service.identity.IdentityPlan;
import com.cireda.ledger.service.paging.MemberLists;
import com.cireda.ledger.service.paging.OrderedRows;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.paging.Pager;
import com.cireda.ledger.service.paging.TimeRange;
import com.cireda.ledger.service.transaction.ChartRepair;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.Advice;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.FactView;
import com.cireda.ledger.service.view.MemberView;
import com.cireda.ledger.service.view.Page;
import com.google.common.collect.FluentIterable;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** As-of reads. Each read of patient data is audited. */
public final class ReadService {
  /** Selects the effective revisions, or with {@code history} all of them. */
  public record FactFilter(boolean history, OptionalLong validAt) {
    boolean matches(Fact fact, RecordHistory record) {
      return Timeline.isObservation(fact)
          && (history || record.isEffective(fact))
          && (validAt.isEmpty() || Timeline.isValidAt(fact, validAt.getAsLong()));
    }
  }

  /** The start index of a chart's part, unless it is the first, and a count of facts to skip. */
  private static final Pattern FACT_CURSOR = Pattern.compile("(?:([0-9]{1,9})\\.)?([0-9]{0,9})");

  private final Transactions transactions;
  private final ChartRepair repair;

  public ReadService(Transactions transactions, ChartRepair repair) {
    this.repair = repair;
    this.transactions = transactions;
  }

  public AsOf<List<Source>> listSources(Principal user, OptionalLong asOf) {
    Snapshot snapshot = transactions.beginRead(user, asOf);
    return new AsOf<>(snapshot.asOf(), List.copyOf(snapshot.getEnvironment().sources().values()));
  }

  public Page<QuarantineItem> listQuarantined(Principal user, String sourceId, PageRequest page) {
    return listQuarantined(user, sourceId, _ -> true, page);
  }

  public Page<QuarantineItem> listQuarantined(
      Principal user, String sourceId, Predicate<QuarantineItem> filter, PageRequest page) {
    Snapshot snapshot =
        transactions.beginAuditedRead(user, page.asOf(), "listQuarantine", "", sourceId);
    snapshot.getSource(sourceId);
    List<QuarantineItem> items =
        snapshot
            .catalog()
            .getQuarantine()
            .listOpen(sourceId, page.cursor(), snapshot.asOf(), page.limit(), filter);
    transactions.auditTexts(
        user,
        "listQuarantine",
        snapshot,
        sourceId,
        items.stream()
            .filter(item -> item.getPatientIdsCount() > 0 || !item.getContent().isEmpty())
            .map(QuarantineItem::getPatientIdsList)
            .toList());
    return Page.ofIds(
        snapshot.asOf(),
        items.stream().map(item -> removeLaterFields(snapshot, item)).toList(),
        page.limit(),
        QuarantineItem::getQuarantineId);
  }

  /** Removes what the release of {@code snapshot} stored, but did not list. */
  private static QuarantineItem removeLaterFields(Snapshot snapshot, QuarantineItem item) {
    QuarantineItem.Builder listed = item.toBuilder();
    if (!snapshot.getEnvironment().isEnabled(EngineFeature.LATENT_ITEMS)) {
      listed.clearDisputedRecordIds();
    }
    if (!snapshot.getEnvironment().isEnabled(EngineFeature.STEWARD_WARNINGS)) {
      listed.clearDisputesDeath();
    }
    return listed.build();
  }

  /** Lists the rows of a source that exceeded a chart limit, oldest first. */
  public Page<Fact> listQuarantinedFacts(Principal user, String sourceId, PageRequest page) {
    Snapshot snapshot =
        transactions.beginAuditedRead(user, page.asOf(), "listQuarantine", "", sourceId);
    snapshot.getSource(sourceId);
    // A full chart also refuses the ledger's own markers.
    boolean listsMarkers = !snapshot.getEnvironment().isEnabled(EngineFeature.REFUSAL_COUNTS);
    Page<Fact> facts =
        Pager.ofAllPartitions(snapshot, Table.QUARANTINED_FACTS, Keys.encode(sourceId))
            .readPage(
                page,
                rows ->
                    Messages.parseAll(Fact.parser(), rows).stream()
                        .map(fact ->
                            listsMarkers || Timeline.isObservation(fact)
                                ? List.of(fact)
                                : List.<Fact>of())
                        .toList());
    transactions.auditMembers(
        user,
        "listQuarantine",
        facts.items().stream().map(fact -> snapshot.getHolder(sourceId, fact.getPatientId())));
    return facts;
  }

  public Page<Member> listMembers(Principal user, String prefix, PageRequest page) {
    Snapshot snapshot = transactions.beginAuditedRead(user, page.asOf(), "listMembers", "", prefix);
    List<Member> members =
        snapshot
            .catalog()
            .getDirectory()
            .listMembers(prefix, page.cursor(), snapshot.asOf(), page.limit());
    transactions.auditMembers(user, "listMembers", members.stream().map(Member::getMemberId));
    return Page.ofIds(snapshot.asOf(), members, page.limit(), Member::getMemberId);
  }

  public AsOf<MemberView> getMember(Principal user, String memberId, OptionalLong asOf) {
    Snapshot snapshot = transactions.beginMemberRead(user, asOf, "readMember", memberId);
    Member member = snapshot.getMember(memberId);
    List<Visit> visits = snapshot.catalog().getSchedule().listMemberVisits(member, snapshot.asOf());
    return new AsOf<>(snapshot.asOf(), new MemberView(member, visits));
  }

  public Page<FactView> listFacts(
      Principal user, String memberId, FactFilter filter, PageRequest page) {
    Snapshot snapshot = transactions.beginMemberRead(user, page.asOf(), "readFacts", memberId);
    return selectFacts(snapshot, memberId, filter, key -> true, page);
  }

  /** Lists the facts of one source patient, linked to a member or not. */
  public Page<FactView> listFacts(
      Principal user, Identifier identifier, FactFilter filter, PageRequest page) {
    Snapshot snapshot =
        transactions.beginAuditedRead(
            user, page.asOf(), "readPatientFacts", "", IdentityPlan.describeIdentifier(identifier));
    String holder = snapshot.getHolder(identifier.getSourceId(), identifier.getPatientId());
    transactions.auditMembers(user, "readPatientFacts", Stream.of(holder));
    return selectFacts(
        snapshot,
        holder,
        filter,
        key ->
            key.sourceId().equals(identifier.getSourceId())
                && key.patientId().equals(identifier.getPatientId()),
        page);
  }

  public AsOf<Advice> getAdvice(Principal user, String memberId, OptionalLong asOf) {
    if (asOf.isEmpty()) {
      repair.repairCharts(List.of(memberId));
    }
    Snapshot snapshot = transactions.beginMemberRead(user, asOf, "readRecommendations", memberId);
    Member member = snapshot.getMember(memberId);
    MemberState state = snapshot.readState(memberId);
    var assembler = new AdviceAssembler(snapshot);
    boolean pending =
        assembler.isPending(member, state, check -> snapshot.readChart(memberId, check));
    var versions = snapshot.readVersions(AdviceAssembler.listStandingIds(memberId, state));
    return new AsOf<>(
        snapshot.asOf(), assembler.assembleAdvice(member, FlatState.of(state), pending, versions));
  }

  public Page<ActionView> listActions(Principal user, String memberId, PageRequest page) {
    Snapshot snapshot = transactions.beginMemberRead(user, page.asOf(), "readActions", memberId);
    return readActions(snapshot, MemberLists.listMemberIds(snapshot, memberId), page);
  }

  /** As {@link #listActions}, but only for {@code memberId}, which need not be enrolled. */
  public Page<ActionView> listActionsOfAnyId(Principal user, String memberId, PageRequest page) {
    return readActions(
        transactions.beginAuditedRead(user, page.asOf(), "readActions", memberId, ""),
        List.of(memberId),
        page);
  }

  private static Page<ActionView> readActions(
      Snapshot snapshot, List<String> memberIds, PageRequest page) {
    return MemberLists.readEventPage(
        OrderedRows.ofActions(snapshot, memberIds),
        memberIds.getFirst(),
        page,
        TimeRange.ALL,
        snapshot::listActions);
  }

  private static Page<FactView> selectFacts(
      Snapshot snapshot,
      String holder,
      FactFilter filter,
      Predicate<RecordKey> includesRecord,
      PageRequest page) {
    Matcher cursor = FACT_CURSOR.matcher(page.cursor());
    if (!cursor.matches()) {
      throw PageRequest.createCursorError();
    }
    int startIndex = cursor.group(1) == null ? 0 : Integer.parseInt(cursor.group(1));
    Function<RecordHistory, Iterable<FactView>> listViews =
        record ->
            FluentIterable.from(record.getRevisions())
                .filter(
                    fact -> includesRecord.test(RecordKey.of(fact)) && filter.matches(fact, record))
                .transform(
                    fact -> new FactView(snapshot.addCodeName(fact), record.isContradicted(fact)));
    ScanLimit limit = ScanLimit.ofPage(page.limit());
    return snapshot.readWholeChart(
        holder,
        chart -> {
          int skipCount = Integer.parseInt('0' + cursor.group(2));
          // Twice the page allows for withdrawn records.
          int recordCount = Ints.saturatedCast(2 * (1L + skipCount + page.limit()));
          var facts = new ArrayList<FactView>();
          long byteCount = 0;
          for (var part :
              new ChartRecords(chart, snapshot.getEnvironment().engineVersion())
                  .iterateFirstParts(snapshot.asOf(), startIndex, recordCount, listViews)) {
            int index = 0;
            for (FactView view : part.items()) {
              if (skipCount > 0) {
                skipCount--;
              } else if (limit.isReachedBy(facts.size(), byteCount)) {
                String prefix = part.startIndex() == 0 ? "" : part.startIndex() + ".";
                return new Page<>(snapshot.asOf(), facts, prefix + index);
              } else {
                facts.add(view);
                byteCount += view.fact().getSerializedSize();
              }
              index++;
            }
          }
          return new Page<>(snapshot.asOf(), facts, null);
        });
  }
}
