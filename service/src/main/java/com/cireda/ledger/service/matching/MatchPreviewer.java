package com.cireda.ledger.service.matching;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.identity.IdentityPlan;
import com.cireda.ledger.service.identity.JoinCheck;
import com.cireda.ledger.service.identity.LinkPlan;
import com.cireda.ledger.service.rules.DryRunChanges;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.MatchCandidate;
import com.cireda.ledger.service.view.MatchPreview;
import com.cireda.ledger.service.view.RuleChange;
import java.util.Optional;
import java.util.stream.Stream;

/** Evaluates a member with the facts that a link or a merge would give it. */
final class MatchPreviewer {
  private final Snapshot snapshot;
  private final CandidateFinder finder;

  MatchPreviewer(Snapshot snapshot) {
    this.snapshot = snapshot;
    finder = new CandidateFinder(snapshot);
  }

  MatchPreview previewLink(String memberId, Identifier identifier) {
    Member member = snapshot.getMember(memberId);
    IdentityPlan.requireNotMerged(member);
    snapshot.getSource(identifier.getSourceId());
    String holder = snapshot.getHolder(identifier.getSourceId(), identifier.getPatientId());
    if (Keys.isMember(holder)) {
      throw new LedgerException(
          Code.IDENTIFIER_TAKEN,
          IdentityPlan.describeIdentifier(identifier) + " belongs to member '" + holder + "'");
    }
    SourcePatient patient = finder.getPatient(identifier);

    return evaluateMember(
        finder.compareWithPatient(finder.readIdentity(memberId), patient),
        LinkPlan.previewMember(snapshot, member, identifier),
        holder);
  }

  MatchPreview previewMerge(String fromMemberId, String intoMemberId) {
    var merge =
        IdentityChange.newBuilder().setFromMemberId(fromMemberId).setIntoMemberId(intoMemberId);
    Member survivor = IdentityPlan.of(snapshot, merge.build()).into();
    return evaluateMember(
        finder.compareMembers(finder.readIdentity(intoMemberId), finder.readIdentity(fromMemberId)),
        survivor,
        fromMemberId);
  }

  private MatchPreview evaluateMember(MatchCandidate candidate, Member next, String givingHolder) {
    var dryRun = new DryRunChanges(snapshot, snapshot.getEnvironment());
    Member member = candidate.member();
    // A preview as of an earlier engine version compared only the survivor.
    Optional<Member> merged =
        Optional.ofNullable(
            Keys.isMember(givingHolder)
                    && snapshot.getEnvironment().isEnabled(EngineFeature.MERGED_MEMBER_ADVICE)
                ? snapshot.getMember(givingHolder)
                : null);
    return snapshot.readCharts(
        givingHolder,
        member.getMemberId(),
        (givingChart, chart) -> {
          Timeline moved =
              Timeline.of(
                  givingChart.loadWithinLimits(),
                  snapshot.asOf(),
                  snapshot.getEnvironment().engineVersion());
          Timeline timeline = dryRun.createTimeline(chart);
          timeline.addBlock(
              ChartBlock.newBuilder()
                  .setSystemTime(snapshot.asOf())
                  .addAllFacts(
                      moved.getRecords().values().stream()
                          .flatMap(record -> record.getRevisions().stream())
                          .toList())
                  .build(),
              _ -> true);
          return new MatchPreview(
              candidate,
              moved.listEffective(Timeline::isObservation).size(),
              next.getDemographics().hasDeceasedAt()
                  && Stream.concat(Stream.of(member), merged.stream())
                      .anyMatch(side -> !side.getDemographics().hasDeceasedAt()),
              merged.isPresent()
                  && snapshot.getEnvironment().isEnabled(EngineFeature.STEWARD_WARNINGS)
                  && new JoinCheck(snapshot).areDistinct(givingHolder, member.getMemberId()),
              Stream.concat(
                      dryRun
                          .listChanges(
                              member, next, snapshot.readState(member.getMemberId()), timeline)
                          .stream(),
                      merged.stream()
                          .flatMap(side -> streamLostAlerts(dryRun, side, next, timeline)))
                  .toList());
        });
  }

  /**
   * Streams the recommendations of {@code merged} that end, or have a lower severity, in {@code
   * survivor}.
   */
  private Stream<RuleChange> streamLostAlerts(
      DryRunChanges dryRun, Member merged, Member survivor, Timeline timeline) {
    Member renamed =
        survivor.toBuilder()
            .setMemberId(merged.getMemberId())
            .setIdentityVersion(merged.getIdentityVersion() + 1)
            .build();
    return dryRun
        .listChanges(merged, renamed, snapshot.readState(merged.getMemberId()), timeline)
        .stream()
        .filter(change ->
            change.before() != null
                && (change.after() == null
                    || change.after().getSeverity().compareTo(change.before().getSeverity()) < 0));
  }
}
