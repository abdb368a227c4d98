package com.cireda.ledger.service.migration;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.DeviceAuthors;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.terminology.Vocabulary;
import com.cireda.ledger.engine.timeline.FindingMarkers;
import com.cireda.ledger.engine.timeline.FindingRetraction;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.FindingOrigin;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.Verdict;
import com.cireda.ledger.service.findings.FindingCharts;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.ActionView;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans the repair of one chart's findings that engine version 4 dated by a wrong clock, left
 * without their source's code map, or confused in a retraction. A repeat plans nothing.
 */
final class EarlierFindingCheck {
  private static final int MAX_RELATED_ID_COUNT = 16;

  /** The members of one chart may have been separate, with an event each, at {@code time}. */
  private record EventKey(String holderId, long time) {}

  private final Snapshot snapshot;
  private final String memberId;
  private final long upgradeTime;
  private final Proposal proposal = new Proposal();
  private final FindingCharts charts;

  /** The last revision of each finding before the upgrade, oldest first. */
  private final Map<String, Fact> findingsById = new LinkedHashMap<>();

  /** The retractions that did not withdraw the finding that they stated. */
  private final List<FindingRetraction> unappliedRetractions = new ArrayList<>();

  EarlierFindingCheck(Snapshot snapshot, String memberId) {
    this.snapshot = snapshot;
    this.memberId = memberId;
    upgradeTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_5_WRITES);
    charts = new FindingCharts(snapshot, proposal);
  }

  /** The result has no slice if the chart is right. */
  Proposal planRepair() {
    charts.loadCharts(List.of(memberId));
    List<Fact> earlier =
        charts
            .streamRevisions()
            .filter(fact -> fact.getSystemTime() < upgradeTime)
            .sorted(Comparator.comparingLong(Fact::getSystemTime))
            .toList();
    earlier.stream()
        .filter(Fact::hasOrigin)
        .forEach(finding -> findingsById.put(finding.getRecordId(), finding));
    // The upgrade or a later action has decided these.
    Set<String> changedIds = new HashSet<>();
    charts
        .streamRevisions()
        .filter(fact -> fact.getSystemTime() >= upgradeTime)
        .forEach(fact -> {
          changedIds.add(fact.getRecordId());
          changedIds.addAll(fact.getDisputedRecordIdsList());
        });
    Set<String> effectiveIds =
        charts.listEffective().stream().map(Fact::getRecordId).collect(Collectors.toSet());
    Set<String> confusedIds = findConfusedIds(earlier);
    for (Fact finding : findingsById.values()) {
      String recordId = finding.getRecordId();
      boolean isConfused = confusedIds.contains(recordId);
      boolean isEffective = effectiveIds.contains(recordId);
      if (changedIds.contains(recordId) || !(isEffective || isConfused)) {
        continue;
      }
      Fact repaired = applyCodeMap(redateFinding(finding));
      if (!isEffective || !repaired.equals(finding)) {
        charts.addFact(memberId, keepAction(repaired));
      }
      if (isConfused) {
        disputeFinding(finding, listRelatedIds(finding, confusedIds));
      }
    }
    charts.writeFacts();
    return proposal;
  }

  /**
   * Replays the retractions of the syncs under the current rule. Returns the findings that only
   * this replay withdraws, or that only engine version 4 withdrew.
   */
  private Set<String> findConfusedIds(List<Fact> earlier) {
    ListMultimap<EventKey, Fact> withdrawalsByEvent =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    for (Fact fact : earlier) {
      Fact finding = findingsById.get(fact.getRecordId());
      // A filing withdraws a finding from one member as it adds it to another.
      if (finding != null
          && fact.getStatus() != Fact.Status.ACTIVE
          && fact.getPatientId().equals(finding.getPatientId())
          && fact.getRevision() > finding.getRevision()) {
        long time = fact.getSystemTime();
        withdrawalsByEvent.put(new EventKey(findHolder(fact, time), time), fact);
      }
    }
    var actualIds = new HashSet<String>();
    var expectedIds = new HashSet<String>();
    for (EventKey event : withdrawalsByEvent.keySet()) {
      List<Fact> withdrawals = withdrawalsByEvent.get(event);
      Set<String> withdrawnIds =
          withdrawals.stream().map(Fact::getRecordId).collect(Collectors.toSet());
      actualIds.addAll(withdrawnIds);
      List<FindingRetraction> retractions = readRetractions(event.holderId(), event.time());
      if (retractions.isEmpty()) {
        expectedIds.addAll(withdrawnIds); // A reviewer's resolution.
      }
      for (FindingRetraction retraction : retractions) {
        List<Fact> candidates =
            findingsById.values().stream()
                .filter(finding ->
                    finding.getSystemTime() <= event.time()
                        && findHolder(finding, event.time()).equals(event.holderId())
                        && !expectedIds.contains(finding.getRecordId()))
                .toList();
        Optional<String> expectedId = selectRetracted(retraction, candidates, withdrawnIds);
        expectedId.ifPresent(expectedIds::add);
        if (expectedId.filter(withdrawnIds::contains).isEmpty()) {
          unappliedRetractions.add(retraction);
        }
      }
    }
    return new TreeSet<>(Sets.symmetricDifference(actualIds, expectedIds));
  }

  private static Optional<String> selectRetracted(
      FindingRetraction retraction, List<Fact> candidates, Set<String> withdrawnIds) {
    // Of several that fit, the one that was withdrawn may be right.
    return candidates.stream()
        .filter(retraction::fitsFinding)
        .map(Fact::getRecordId)
        .reduce((older, newer) ->
            withdrawnIds.contains(older) && !withdrawnIds.contains(newer) ? older : newer)
        .or(() ->
            candidates.stream()
                .filter(retraction::fitsIncompleteFinding)
                .map(Fact::getRecordId)
                .filter(withdrawnIds::contains)
                .findFirst());
  }

  private String findHolder(Fact fact, long time) {
    return snapshot.catalog().getDirectory().resolveMerges(fact.getPatientId(), time);
  }

  private List<FindingRetraction> readRetractions(String holderId, long time) {
    MemberEvent event =
        FlatEvent.parseFirst(snapshot.readRows(snapshot.planEventRead(holderId, time)));
    if (event == null || event.getDeviceId().isEmpty()) {
      return List.of();
    }
    DeviceAuthors authors = DeviceAuthors.of(snapshot.catalog(), event.getDeviceId(), time);
    return ActionView.listAll(holderId, event).stream()
        .filter(view -> view.verdict().getReason() == Verdict.Reason.APPLIED)
        .map(ActionView::action)
        .filter(action -> action.getKind() == Action.Kind.RETRACT)
        .sorted(Comparator.comparingLong(Action::getSequence))
        .map(action ->
            new FindingRetraction(
                action,
                event.getDeviceId(),
                authors.findAuthor(
                    action, PackageIds.parseSystemTime(action.getPackageId()), time)))
        .toList();
  }

  /** Returns {@code finding} with the times that the current engine version would give it. */
  private Fact redateFinding(Fact finding) {
    ReviewItem item = Findings.createReviewItem(finding);
    FindingOrigin origin = finding.getOrigin();
    Action.Builder action = item.getAction().getAction().toBuilder();
    action.getObservationBuilder().setValidFrom(origin.getStatedTime());
    return Findings.createFact(
            action.build(),
            item.getDeviceId(),
            finding.getAuthor(),
            PackageIds.parseSystemTime(origin.getPackageId()),
            // A filed finding has the filing's system time, and starts no later than its action.
            origin.getStatedTime() > finding.getValidFrom()
                ? finding.getValidFrom()
                : finding.getSystemTime(),
            snapshot.getEnvironment().engineVersion())
        .setRevision(finding.getRevision())
        .setOrigin(origin)
        .build();
  }

  /** A finding whose code no source maps needs no revision. */
  private Fact applyCodeMap(Fact finding) {
    Vocabulary vocabulary = snapshot.getEnvironment().rules().getVocabulary();
    if (vocabulary.localCodesBySource().isEmpty()) {
      return finding;
    }
    Fact sourced = charts.addCodeSource(memberId, finding.toBuilder()).build();
    return vocabulary.hasMapping(sourced, finding.getSystem(), finding.getCode())
        ? sourced
        : finding;
  }

  /** A new revision has another system time, from which a review would derive another action. */
  private static Fact.Builder keepAction(Fact finding) {
    Fact.Builder revised = finding.toBuilder();
    revised
        .getOriginBuilder()
        .setActionTime(finding.getSystemTime())
        .setMemberId(finding.getPatientId());
    return revised;
  }

  /** Lists the other confused findings with the code of {@code finding}, and their retractions. */
  private List<String> listRelatedIds(Fact finding, Set<String> confusedIds) {
    return unappliedRetractions.stream()
        .filter(retraction -> retraction.hasCode(finding))
        .flatMap(retraction ->
            Stream.concat(
                findingsById.values().stream()
                    .filter(retraction::hasCode)
                    .map(Fact::getRecordId)
                    .filter(confusedIds::contains),
                Stream.of(retraction.formatRecordId())))
        .filter(id -> !id.equals(finding.getRecordId()))
        .distinct()
        .limit(MAX_RELATED_ID_COUNT)
        .toList();
  }

  private void disputeFinding(Fact finding, List<String> relatedIds) {
    charts.addFact(
        memberId,
        FindingMarkers.markRetractable(
            finding, FindingMarkers.formatDisputeId(finding.getRecordId()), snapshot.asOf())
            .toBuilder());
    proposal
        .editSlice(snapshot.catalog().getPartition(memberId))
        .getAccessReviewBuilder()
        .setMemberId(memberId)
        .addItems(
            Findings.createReviewItem(
                    finding.toBuilder().addAllDisputedRecordIds(relatedIds).build())
                .toBuilder()
                .setCause(ReviewItem.Cause.RETRACTION));
  }
}
