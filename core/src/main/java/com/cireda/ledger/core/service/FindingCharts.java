package com.cireda.ledger.core.service;

import com.cireda.ledger.core.catalog.RoutedFacts;
import com.cireda.ledger.core.freshness.Environment;
import com.cireda.ledger.core.model.ChartBlock;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.partition.FindingCodes;
import com.cireda.ledger.core.timeline.Findings;
import com.cireda.ledger.core.timeline.RecordHistory;
import com.cireda.ledger.core.timeline.Timeline;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reads and edits the findings and markers in the charts that one resolution concerns. */
final class FindingCharts {
  private final Snapshot snapshot;
  private final Proposal proposal;
  private final Map<String, List<RecordHistory>> recordsByHolder = new LinkedHashMap<>();
  private final SetMultimap<String, Fact> addedByHolder = LinkedHashMultimap.create();

  FindingCharts(Snapshot snapshot, Proposal proposal) {
    this.snapshot = snapshot;
    this.proposal = proposal;
  }

  /** Voids the entry if a change of identity, a finding or a filing concerns a holder meanwhile. */
  void loadCharts(Iterable<String> holderIds) {
    holderIds.forEach(holderId -> recordsByHolder.computeIfAbsent(holderId, this::readRecords));
  }

  Set<String> getHolderIds() {
    return recordsByHolder.keySet();
  }

  List<Fact> listEffective() {
    return Findings.listEffective(Iterables.concat(recordsByHolder.values()));
  }

  List<Fact> listEffective(String holderId) {
    return Findings.listEffective(recordsByHolder.getOrDefault(holderId, List.of()));
  }

  /** Includes the withdrawn findings and markers. */
  Stream<Fact> streamRevisions() {
    return recordsByHolder.values().stream()
        .flatMap(List::stream)
        .flatMap(record -> record.getRevisions().stream());
  }

  /** Withdraws each effective fact that passes {@code filter}. */
  void withdrawFacts(Predicate<Fact> filter, String author) {
    for (String holderId : getHolderIds()) {
      listEffective(holderId).stream()
          .filter(filter)
          .forEach(fact ->
              addedByHolder.put(
                  holderId, Findings.createRetraction(fact).setAuthor(author).build()));
    }
  }

  /** Adds {@code fact} above any revision by which an earlier filing withdrew its record. */
  void addFact(String holderId, Fact.Builder fact) {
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

  Fact.Builder addCodeSource(String holderId, Fact.Builder finding) {
    return new FindingCodes(
            snapshot.getEnvironment(),
            () -> readRecords(holderId, fact -> fact.getCode().equals(finding.getCode())))
        .addCodeSource(finding);
  }

  void writeFacts() {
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
    proposal.claimExclusive(ClaimKeys.hashMember(memberId));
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
