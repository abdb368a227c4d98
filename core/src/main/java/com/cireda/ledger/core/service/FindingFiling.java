package com.cireda.ledger.core.service;

import com.cireda.ledger.core.catalog.RoutedFacts;
import com.cireda.ledger.core.freshness.Environment;
import com.cireda.ledger.core.model.Action;
import com.cireda.ledger.core.model.ChartBlock;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.ReviewItem;
import com.cireda.ledger.core.model.ReviewResolution;
import com.cireda.ledger.core.model.Verdict;
import com.cireda.ledger.core.partition.PackageIds;
import com.cireda.ledger.core.timeline.Findings;
import com.cireda.ledger.core.timeline.RecordHistory;
import com.cireda.ledger.core.timeline.Timeline;
import com.cireda.ledger.core.view.ActionView;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.Set;

/**
 * Adds to the resolution of a finding's review the facts that put the finding in the right chart.
 */
final class FindingFiling {
  private final Snapshot snapshot;
  private final Proposal proposal;
  private final ActionView finding;
  private final ReviewResolution resolution;
  private final ListMultimap<String, Fact> factsByHolder = LinkedListMultimap.create();

  FindingFiling(
      Snapshot snapshot, Proposal proposal, ActionView finding, ReviewResolution resolution) {
    this.snapshot = snapshot;
    this.proposal = proposal;
    this.finding = new ActionAuthors(snapshot, finding.deviceId()).addClinician(finding);
    this.resolution = resolution;
  }

  static boolean needsFiling(ReviewItem item) {
    return item.getAction().getAction().hasObservation()
        && item.getCause() != ReviewItem.Cause.SEQUENCE_REUSE;
  }

  static void checkResolution(ReviewItem item, ReviewResolution resolution) {
    int choiceCount =
        (resolution.getDiscard() ? 1 : 0) + (resolution.getFileUnder().isEmpty() ? 0 : 1);
    boolean isFinding = needsFiling(item);
    if (choiceCount != (isFinding ? 1 : 0)) {
      throw new LedgerException(
          LedgerException.Code.INVALID_REQUEST,
          isFinding
              ? "the review of a finding requires either fileUnder or discard"
              : "fileUnder and discard apply only to the review of a finding");
    }
  }

  /** {@code holderIds} are the members whose charts may have the finding or a marker of it. */
  void planFiling(Set<String> holderIds) {
    String targetId = resolution.getFileUnder();
    if (!targetId.isEmpty() && !snapshot.getMember(targetId).getMergedInto().isEmpty()) {
      throw new LedgerException(
          LedgerException.Code.MEMBER_MERGED,
          "fileUnder '"
              + targetId
              + "' is merged into '"
              + snapshot.getMember(targetId).getMergedInto()
              + "'");
    }
    checkTarget(targetId);
    if (finding.verdict().getReason() == Verdict.Reason.APPLIED) {
      endDispute(holderIds, targetId);
    } else if (!targetId.isEmpty() && finding.action().getKind() == Action.Kind.OBSERVE) {
      addFinding(
          targetId,
          Findings.createFact(
              finding.action(), finding.deviceId(), finding.clinicianId(), finding.systemTime()));
    } else if (!targetId.isEmpty()) {
      Fact retracted =
          Findings.findRetracted(
              Findings.listEffective(readRecords(targetId)),
              finding.action().getObservation(),
              finding.clinicianId());
      if (retracted == null) {
        throw new LedgerException(
            LedgerException.Code.NOT_FOUND,
            "the chart of fileUnder '"
                + targetId
                + "' does not have the finding that this action retracts");
      }
      addRetraction(targetId, retracted);
    }
    Environment environment = snapshot.getEnvironment();
    factsByHolder
        .asMap()
        .forEach((holder, facts) ->
            proposal
                .editSlice(snapshot.catalog().getPartition(holder))
                .setFactsRulesActivatedAt(environment.rulesActivatedAt())
                .addFacts(
                    RoutedFacts.encodeHolderFacts(
                        holder, ChartBlock.newBuilder().addAllFacts(facts).build(), environment)));
  }

  /**
   * A mistyped id must not put a finding in a stranger's chart. A lost package shows no lineage.
   */
  private void checkTarget(String targetId) {
    if (targetId.isEmpty() || finding.verdict().getReason() == Verdict.Reason.UNKNOWN_PACKAGE) {
      return;
    }
    long issuedAt = PackageIds.parseSystemTime(finding.action().getPackageId());
    Set<String> relatedIds =
        new FactHolders(snapshot, issuedAt)
            .listHolders(finding.getMemberId(), issuedAt, snapshot.asOf());
    if (!relatedIds.contains(targetId)) {
      throw new LedgerException(
          LedgerException.Code.INVALID_REQUEST, "fileUnder must be one of " + relatedIds);
    }
  }

  private void endDispute(Set<String> holderIds, String targetId) {
    String recordId = Findings.formatRecordId(finding.deviceId(), finding.action().getSequence());
    for (String holder : holderIds) {
      for (Fact fact : Findings.listEffective(readRecords(holder))) {
        boolean isMisfiled = fact.getRecordId().equals(recordId) && !holder.equals(targetId);
        if (isMisfiled || fact.getQuarantineId().equals(Findings.formatDisputeId(recordId))) {
          addRetraction(holder, fact);
        }
        if (isMisfiled && !targetId.isEmpty()) {
          addFinding(targetId, fact.toBuilder().clearSystemTime());
        }
      }
    }
  }

  /** An earlier filing may have retracted the record from this member. */
  private void addFinding(String memberId, Fact.Builder fact) {
    long highestRevision =
        readRecords(memberId).stream()
            .map(record -> record.getRevisions().getLast())
            .filter(last -> last.getRecordId().equals(fact.getRecordId()))
            .mapToLong(Fact::getRevision)
            .max()
            .orElse(0);
    factsByHolder.put(
        memberId, fact.setPatientId(memberId).setRevision(highestRevision + 1).build());
  }

  private void addRetraction(String holder, Fact fact) {
    factsByHolder.put(
        holder, Findings.createRetraction(fact).setAuthor(resolution.getUserId()).build());
  }

  /** Voids the entry if a change of identity or another filing concerns the member meanwhile. */
  private List<RecordHistory> readRecords(String memberId) {
    proposal.claimExclusive(ClaimKeys.hashMember(memberId));
    return snapshot.readChart(
        memberId,
        chart ->
            List.copyOf(
                Timeline.ofBlocks(
                        chart.parseBlocks(snapshot.asOf()),
                        fact -> fact.getSourceId().equals(Findings.SOURCE_ID),
                        snapshot.getEnvironment().engineVersion())
                    .getRecords()
                    .values()));
  }
}
