package com.cireda.ledger.service.findings;

import com.cireda.ledger.engine.catalog.DeviceAuthors;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.timeline.FindingMarkers;
import com.cireda.ledger.engine.timeline.FindingRetraction;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.ReviewResolution;
import com.cireda.ledger.model.Verdict;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.ReviewView;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds to the resolution of a finding's or a retraction's review the facts that carry it out. The
 * reviews of a finding and of its retraction have the same result in either order.
 */
public final class FindingFiling {
  private final Snapshot snapshot;
  private final FindingCharts charts;
  private final ActionView reviewed;
  private final ReviewResolution resolution;
  private final String targetId;
  private final String recordId;
  private final long issuedAt;

  /** Whether the review concerns a finding that is in a chart, and that a split disputes. */
  private final boolean isCharted;

  public FindingFiling(
      Snapshot snapshot, Proposal proposal, ReviewView review, ReviewResolution resolution) {
    this.snapshot = snapshot;
    this.resolution = resolution;
    charts = new FindingCharts(snapshot, proposal);
    reviewed = review.action();
    isCharted = review.isUndermined();
    targetId = resolution.getFileUnder();
    recordId = Findings.formatRecordId(reviewed.deviceId(), reviewed.action().getSequence());
    issuedAt = PackageIds.parseSystemTime(reviewed.action().getPackageId());
  }

  public static boolean needsFiling(ReviewItem item) {
    return item.getAction().getAction().hasObservation()
        && item.getCause() != ReviewItem.Cause.SEQUENCE_REUSE;
  }

  public static void checkResolution(ReviewItem item, ReviewResolution resolution) {
    int choiceCount =
        (resolution.getDiscard() ? 1 : 0) + (resolution.getFileUnder().isEmpty() ? 0 : 1);
    boolean isFinding = needsFiling(item);
    if (choiceCount != (isFinding ? 1 : 0)) {
      throw new LedgerException(
          Code.INVALID_REQUEST,
          isFinding
              ? "the review of a finding requires either fileUnder or discard"
              : "fileUnder and discard apply only to the review of a finding");
    }
    if (!resolution.getRecordId().isEmpty()
        && (resolution.getFileUnder().isEmpty()
            || item.getAction().getAction().getKind() != Action.Kind.RETRACT)) {
      throw new LedgerException(
          Code.INVALID_REQUEST,
          "recordId applies only with fileUnder, to the review of a retraction");
    }
  }

  public void planFiling() {
    if (!targetId.isEmpty() && !snapshot.getMember(targetId).getMergedInto().isEmpty()) {
      throw new LedgerException(
          Code.MEMBER_MERGED,
          "fileUnder '"
              + targetId
              + "' is merged into '"
              + snapshot.getMember(targetId).getMergedInto()
              + "'");
    }
    charts.loadCharts(listSurvivors());
    if (reviewed.action().getKind() == Action.Kind.OBSERVE) {
      fileFinding();
    } else {
      fileRetraction();
    }
    charts.writeFacts();
  }

  /** Instead of resolving the review, adds the markers that its action lacks. */
  public void planMarkers() {
    // A suspended member's chart cannot be read, and all its rules are unassessed.
    charts.loadCharts(
        Sets.filter(
            listSurvivors(),
            id ->
                snapshot.findMember(id) != null
                    && !snapshot.catalog().getSuspensions().isSuspended(id, snapshot.asOf())));
    String disputeId = FindingMarkers.formatDisputeId(recordId);
    if (charts.streamRevisions().map(Fact::getQuarantineId).anyMatch(disputeId::equals)) {
      return;
    }
    var retraction = new FindingRetraction(reviewed.action(), reviewed.deviceId(), findAuthor());
    for (String holderId : charts.getHolderIds()) {
      if (reviewed.action().getKind() == Action.Kind.OBSERVE) {
        Fact finding =
            createFinding()
                .setPatientId(reviewed.getMemberId())
                .setSystemTime(reviewed.systemTime())
                .build();
        charts.addFact(
            holderId, FindingMarkers.markPossible(finding, holderId, snapshot.asOf()).toBuilder());
      } else {
        for (Fact carrier : retraction.listCarriers(charts.listEffective(holderId))) {
          charts.addFact(
              holderId,
              FindingMarkers.markRetractable(carrier, disputeId, snapshot.asOf()).toBuilder());
        }
      }
    }
    charts.writeFacts();
  }

  private Set<String> listSurvivors() {
    return FactHolders.listSurvivors(
        snapshot, reviewed.getMemberId(), issuedAt, reviewed.systemTime());
  }

  private void fileFinding() {
    if (isCharted) {
      charts.loadHolders(reviewed.action().getObservation());
    }
    boolean isRelated = loadTarget();
    List<Fact> effective = charts.listEffective();
    String disputeId = FindingMarkers.formatDisputeId(recordId);
    Set<String> retractionIds =
        effective.stream()
            .filter(marker -> marker.getDisputedRecordIdsList().contains(recordId))
            .map(Fact::getQuarantineId)
            .filter(id -> !id.equals(disputeId))
            .collect(Collectors.toCollection(LinkedHashSet::new));
    Fact.Builder finding = isCharted ? findChartedFinding(effective) : findPossibleFinding();
    if (targetId.isEmpty() || finding == null) {
      withdrawFinding(recordId);
    } else if (charts.listEffective(targetId).stream()
        .anyMatch(fact -> fact.getRecordId().equals(recordId))) {
      withdrawMarkers(disputeId);
      charts.listEffective(targetId).stream()
          .filter(marker -> marker.getDisputedRecordIdsList().contains(recordId))
          .forEach(marker -> retractionIds.remove(marker.getQuarantineId()));
      markRetractable(finding.build(), retractionIds);
    } else if (!isRelated && !retractionIds.isEmpty()) {
      throw new LedgerException(
          Code.INVALID_REQUEST,
          "a retraction that may concern this finding awaits review; resolve that first");
    } else {
      finding
          .getOriginBuilder()
          .setActionTime(reviewed.systemTime())
          .setMemberId(reviewed.getMemberId())
          .setVerdict(reviewed.verdict().toByteString());
      charts.addFact(targetId, charts.addCodeSource(targetId, finding).setPatientId(targetId));
      Fact.Builder withdrawal = createWithdrawal();
      if (!isRelated) {
        // No merge or split leads a later retraction to the target.
        withdrawal.setPossibleFinding(finding.clone().setSystemTime(snapshot.asOf()));
      }
      charts.withdrawFacts(
          fact -> FindingMarkers.concernsFinding(fact, recordId), withdrawal.build());
      markRetractable(finding.build(), retractionIds);
    }
  }

  private void markRetractable(Fact finding, Set<String> retractionIds) {
    for (String id : retractionIds) {
      charts.addFact(
          targetId, FindingMarkers.markRetractable(finding, id, snapshot.asOf() + 1).toBuilder());
    }
  }

  private Fact.@Nullable Builder findChartedFinding(List<Fact> effective) {
    return effective.stream()
        .filter(fact -> fact.getRecordId().equals(recordId))
        .findFirst()
        .map(Fact::toBuilder)
        .orElse(null);
  }

  /**
   * Returns null if a retraction has withdrawn the finding's markers. One from before engine
   * version 5 may have none yet.
   */
  private Fact.@Nullable Builder findPossibleFinding() {
    String disputeId = FindingMarkers.formatDisputeId(recordId);
    Predicate<Fact> isMarker = fact -> fact.getQuarantineId().equals(disputeId);
    return charts.streamRevisions().anyMatch(isMarker)
            && charts.listEffective().stream().noneMatch(isMarker)
        ? null
        : createFinding();
  }

  private Fact.Builder createFinding() {
    return Findings.createFact(
        reviewed.action(),
        reviewed.deviceId(),
        findAuthor(),
        issuedAt,
        findLatestStart(),
        snapshot.getEnvironment().engineVersion());
  }

  /** A marker has the start that orders the finding among its sync's others in that chart. */
  private long findLatestStart() {
    return Stream.concat(charts.listEffective(targetId).stream(), charts.listEffective().stream())
        .filter(Fact::hasPossibleFinding)
        .map(Fact::getPossibleFinding)
        .filter(finding -> finding.getRecordId().equals(recordId))
        .mapToLong(Fact::getValidFrom)
        .findFirst()
        .orElse(reviewed.systemTime());
  }

  private void fileRetraction() {
    var retraction = new FindingRetraction(reviewed.action(), reviewed.deviceId(), findAuthor());
    Set<Fact> moved = charts.findMoved(listSurvivors(), retraction::fitsFinding).keySet();
    Set<String> markedIds = listMarkedIds(retraction.formatDisputeId());
    charts.loadHolders(markedIds);
    if (!targetId.isEmpty()) {
      // The finding may have been unreadable or unsent when the retraction arrived.
      if (markedIds.isEmpty() && hasLostPackage()) {
        var _ = loadTarget();
      }
      // Without markers every finding is a candidate, and otherwise also the one that is named.
      List<Fact> unmarked =
          Stream.concat(moved.stream(), charts.listEffective().stream())
              .filter(fact ->
                  resolution.getRecordId().isEmpty()
                      ? markedIds.isEmpty()
                      : FindingMarkers.getFinding(fact)
                          .getRecordId()
                          .equals(resolution.getRecordId()))
              .toList();
      var candidateIds = new TreeSet<>(markedIds);
      retraction
          .listCarriers(unmarked)
          .forEach(carrier -> candidateIds.add(FindingMarkers.getFinding(carrier).getRecordId()));
      charts.loadHolders(candidateIds);
      var _ = loadTarget();
      withdrawFinding(selectRetracted(candidateIds));
    }
    withdrawMarkers(retraction.formatDisputeId());
  }

  private String selectRetracted(Set<String> candidateIds) {
    if (candidateIds.isEmpty()) {
      throw new LedgerException(
          Code.NOT_FOUND,
          "the chart of fileUnder '"
              + targetId
              + "' does not have the finding that this action retracts"
              + (hasLostPackage() ? "; its device may not have resent it yet" : ""));
    }
    if (candidateIds.contains(resolution.getRecordId())) {
      return resolution.getRecordId();
    }
    if (candidateIds.size() > 1 || !resolution.getRecordId().isEmpty()) {
      throw new LedgerException(
          Code.INVALID_REQUEST, "recordId must name the retracted finding, one of " + candidateIds);
    }
    return Iterables.getOnlyElement(candidateIds);
  }

  /** Lists the findings that fitted the retraction with {@code disputeId} when it arrived. */
  private Set<String> listMarkedIds(String disputeId) {
    return charts
        .streamRevisions()
        .filter(marker ->
            marker.getQuarantineId().equals(disputeId) && !FindingMarkers.isUnmatched(marker))
        .flatMap(marker -> marker.getDisputedRecordIdsList().stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Returns whether merges and splits relate the target to the action. Only a lost package, which
   * shows no lineage, allows another: a mistyped id must not put a finding in a stranger's chart.
   */
  private boolean loadTarget() {
    if (targetId.isEmpty() || charts.getHolderIds().contains(targetId)) {
      return true;
    }
    if (!hasLostPackage()) {
      throw new LedgerException(
          Code.INVALID_REQUEST, "fileUnder must be one of " + charts.getHolderIds());
    }
    charts.loadCharts(List.of(targetId));
    return false;
  }

  private boolean hasLostPackage() {
    return !isCharted && reviewed.verdict().getReason() == Verdict.Reason.UNKNOWN_PACKAGE;
  }

  private String findAuthor() {
    return DeviceAuthors.of(snapshot.catalog(), reviewed.deviceId(), snapshot.asOf())
        .findAuthor(reviewed.action(), issuedAt, reviewed.systemTime());
  }

  private void withdrawFinding(String findingId) {
    charts.withdrawFacts(
        fact -> FindingMarkers.concernsFinding(fact, findingId), createWithdrawal().build());
  }

  private void withdrawMarkers(String disputeId) {
    charts.withdrawFacts(
        fact -> fact.getQuarantineId().equals(disputeId), createWithdrawal().build());
  }

  private Fact.Builder createWithdrawal() {
    return Fact.newBuilder().setAuthor(resolution.getUserId());
  }
}
