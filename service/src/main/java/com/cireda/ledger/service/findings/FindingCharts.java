package com.cireda.ledger.service.findings;

import com.cireda.ledger.engine.actions.FindingCodes;
import com.cireda.ledger.engine.catalog.RoutedFacts;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.timeline.FindingMarkers;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.FindingOrigin;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads and edits the findings and markers in the charts that one request concerns. */
public final class FindingCharts {
  private final Snapshot snapshot;
  private final Proposal proposal;
  private final Map<String, List<RecordHistory>> recordsByHolder = new LinkedHashMap<>();
  private final SetMultimap<String, Fact> addedByHolder = LinkedHashMultimap.create();

  private final boolean isReadOnly;

  public FindingCharts(Snapshot snapshot, Proposal proposal) {
    this(snapshot, proposal, /* isReadOnly= */ false);
  }

  private FindingCharts(Snapshot snapshot, Proposal proposal, boolean isReadOnly) {
    this.snapshot = snapshot;
    this.proposal = proposal;
    this.isReadOnly = isReadOnly;
  }

  /** Its claims are shared, and it reads a suspended chart as empty. */
  static FindingCharts createReader(Snapshot snapshot, Proposal proposal) {
    return new FindingCharts(snapshot, proposal, /* isReadOnly= */ true);
  }

  /** Voids the entry if a change of identity, a finding or a filing concerns a holder meanwhile. */
  public void loadCharts(Iterable<String> holderIds) {
    holderIds.forEach(holderId -> recordsByHolder.computeIfAbsent(holderId, this::readRecords));
  }

  /** Loads every chart that the findings with {@code recordIds}, or their markers, have reached. */
  void loadHolders(Set<String> recordIds) {
    for (int holderCount = 0; holderCount < getHolderIds().size(); ) {
      holderCount = getHolderIds().size();
      streamRevisions()
          .map(FindingMarkers::getFinding)
          .filter(fact -> fact.hasOrigin() && recordIds.contains(fact.getRecordId()))
          .toList()
          .forEach(this::loadHolders);
    }
  }

  void loadHolders(Fact finding) {
    FindingOrigin origin = finding.getOrigin();
    long packageTime = PackageIds.parseSystemTime(origin.getPackageId());
    boolean isFiled = origin.getActionTime() != 0;
    long savedAt = finding.getSystemTime();
    loadCharts(
        FactHolders.listSurvivors(
            snapshot, finding.getPatientId(), isFiled ? savedAt : packageTime, savedAt));
    if (isFiled) {
      loadCharts(
          FactHolders.listSurvivors(
              snapshot, origin.getMemberId(), packageTime, origin.getActionTime()));
    }
  }

  /**
   * Finds the findings that pass {@code filter} and that a filing has moved out of the charts of
   * {@code formerIds}. Returns the member under which each was last filed, whose chart it loads.
   */
  Map<Fact, String> findMoved(Set<String> formerIds, Predicate<Fact> filter) {
    loadCharts(formerIds);
    List<RecordHistory> records =
        formerIds.stream().flatMap(id -> getRecords(id).stream()).toList();
    Set<String> withdrawnIds =
        records.stream()
            .flatMap(record -> record.getRevisions().stream())
            .map(FindingMarkers::getFinding)
            .filter(finding -> finding.hasOrigin() && filter.test(finding))
            .map(Fact::getRecordId)
            .collect(Collectors.toCollection(HashSet::new));
    Findings.listEffective(records)
        .forEach(fact -> withdrawnIds.remove(FindingMarkers.getFinding(fact).getRecordId()));
    loadHolders(withdrawnIds);
    var latestById = new TreeMap<String, Fact>();
    streamRevisions()
        .filter(fact -> fact.hasOrigin() && withdrawnIds.contains(fact.getRecordId()))
        .sorted(Comparator.comparingLong(Fact::getSystemTime))
        .forEach(fact -> latestById.put(fact.getRecordId(), fact));
    var holdersByFinding = new LinkedHashMap<Fact, String>();
    for (Fact finding : latestById.values()) {
      String holderId =
          snapshot.catalog().getDirectory().resolveMerges(finding.getPatientId(), snapshot.asOf());
      if (!formerIds.contains(holderId)) {
        holdersByFinding.put(finding, holderId);
      }
    }
    return holdersByFinding;
  }

  Set<String> getHolderIds() {
    return recordsByHolder.keySet();
  }

  public List<Fact> listEffective() {
    return Findings.listEffective(Iterables.concat(recordsByHolder.values()));
  }

  List<Fact> listEffective(String holderId) {
    return Findings.listEffective(getRecords(holderId));
  }

  private List<RecordHistory> getRecords(String holderId) {
    return recordsByHolder.getOrDefault(holderId, List.of());
  }

  /** Includes the withdrawn findings and markers. */
  public Stream<Fact> streamRevisions() {
    return recordsByHolder.values().stream()
        .flatMap(List::stream)
        .flatMap(record -> record.getRevisions().stream());
  }

  /**
   * Withdraws each effective fact that passes {@code filter}, by a revision with {@code fields}.
   */
  void withdrawFacts(Predicate<Fact> filter, Fact fields) {
    for (String holderId : getHolderIds()) {
      listEffective(holderId).stream()
          .filter(filter)
          .forEach(fact ->
              addedByHolder.put(
                  holderId, Findings.createRetraction(fact).mergeFrom(fields).build()));
    }
  }

  /** Adds {@code fact} above any revision by which an earlier filing withdrew its record. */
  public void addFact(String holderId, Fact.Builder fact) {
    long highestRevision =
        streamRevisions()
            .filter(stored ->
                stored.getPatientId().equals(fact.getPatientId())
                    && stored.getRecordId().equals(fact.getRecordId()))
            .mapToLong(Fact::getRevision)
            .max()
            .orElse(0);
    addedByHolder.put(holderId, fact.clearSystemTime().setRevision(highestRevision + 1).build());
  }

  public Fact.Builder addCodeSource(String holderId, Fact.Builder finding) {
    return new FindingCodes(
            snapshot.getEnvironment(),
            () -> readRecords(holderId, fact -> fact.getCode().equals(finding.getCode())))
        .addCodeSource(finding);
  }

  public void writeFacts() {
    Environment environment = snapshot.getEnvironment();
    addedByHolder
        .asMap()
        .forEach((holder, facts) ->
            proposal
                .editSlice(snapshot.catalog().getPartition(holder))
                .setFactsRulesActivatedAt(environment.rulesActivatedAt())
                .addFacts(
                    RoutedFacts.encodeHolderFacts(
                        holder, ChartBlock.newBuilder().addAllFacts(facts).build(), environment)));
  }

  private List<RecordHistory> readRecords(String memberId) {
    if (!isReadOnly) {
      proposal.claimExclusive(ClaimKeys.hashMember(memberId));
    } else if (snapshot.catalog().getSuspensions().isChartSuspended(memberId, snapshot.asOf())) {
      return List.of();
    } else {
      proposal.claimShared(ClaimKeys.hashMember(memberId));
    }
    return readRecords(memberId, fact -> fact.getSourceId().equals(Findings.SOURCE_ID));
  }

  private List<RecordHistory> readRecords(String memberId, Predicate<Fact> filter) {
    return snapshot.readChart(
        memberId,
        chart ->
            List.copyOf(
                Timeline.ofBlocks(
                        chart.parseBlocks(snapshot.asOf()),
                        filter,
                        snapshot.getEnvironment().engineVersion())
                    .getRecords()
                    .values()));
  }
}
