package com.cireda.ledger.service.outbound;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.ChartRecords;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.advice.AdviceAssembler;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.paging.SectionPager;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.AsOf;
import com.google.common.collect.Iterables;
import com.google.common.collect.MapMaker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One page of a member's whole record. The versions and actions include those of merged members.
 *
 * @param facts every revision
 * @param staleness null before engine version 5
 */
public record MemberExport(
    Member member,
    List<Visit> visits,
    List<Fact> facts,
    Set<Fact> effectiveFacts,
    List<RecommendationVersion> versions,
    Set<VersionId> standingIds,
    List<ActionView> actions,
    AdviceAssembler.@Nullable RuleStaleness staleness) {
  public static AsOf<MemberExport> readPage(
      Cluster cluster, Principal user, String memberId, PageRequest page) {
    Snapshot snapshot =
        new Transactions(cluster, null)
            .beginMemberRead(user, page.asOf(), "exportMember", memberId);
    Member member = snapshot.getMember(memberId);
    var pager = new SectionPager(page);
    // Weak keys, because the pager skips the facts of earlier pages.
    Set<Fact> effectiveFacts = Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());
    List<Fact> facts =
        snapshot.readWholeChart(
            memberId,
            chart ->
                pager.collectFacts(start ->
                    new ChartRecords(chart, snapshot.getEnvironment().engineVersion())
                        .iterateParts(
                            snapshot.asOf(),
                            start,
                            record -> {
                              effectiveFacts.addAll(record.listEffective());
                              return Iterables.filter(
                                  record.getRevisions(), Timeline::isObservation);
                            })));
    var versions = new ArrayList<RecommendationVersion>();
    var actions = new ArrayList<ActionView>();
    var visits = new ArrayList<Visit>();
    boolean listsPastVisits =
        snapshot.getEnvironment().isEnabled(EngineFeature.EXPORTED_PAST_VISITS);
    if (!listsPastVisits && page.cursor().isEmpty()) {
      visits.addAll(snapshot.catalog().getSchedule().listMemberVisits(member, snapshot.asOf()));
    }
    for (Member merged :
        snapshot.catalog().getDirectory().iterateMergeTree(member, snapshot.asOf())) {
      String id = merged.getMemberId();
      if (listsPastVisits) {
        visits.addAll(pager.collectVisits(snapshot, id));
      }
      versions.addAll(pager.collectVersions(snapshot, id, Keys.encode(id), _ -> true));
      actions.addAll(
          pager.collectEvents(snapshot, id, 0, event -> snapshot.listActions(id, event)));
    }
    MemberState state = snapshot.readState(memberId);
    return pager.toPage(
        snapshot,
        new MemberExport(
            member,
            visits,
            facts,
            effectiveFacts,
            versions,
            Set.copyOf(AdviceAssembler.listStandingIds(memberId, state)),
            actions,
            listsPastVisits
                ? new AdviceAssembler(snapshot)
                    .readStaleness(List.of(memberId), _ -> state)
                    .get(memberId)
                : null));
  }
}
