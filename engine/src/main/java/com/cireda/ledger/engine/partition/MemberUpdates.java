package com.cireda.ledger.engine.partition;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.chart.ChartStore;
import com.cireda.ledger.engine.evaluation.ApplyContext;
import com.cireda.ledger.engine.evaluation.Evaluator;
import com.cireda.ledger.engine.evaluation.Imports;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.engine.writes.ListIndex;
import com.cireda.ledger.model.Cause;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.model.Separation;
import com.cireda.ledger.model.Slice;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/** Applies enrolments, merges and splits. */
final class MemberUpdates {
  private final MemberStore store;
  private final ChartStore charts;
  private final Evaluator evaluator;

  MemberUpdates(MemberStore store, ChartStore charts, Evaluator evaluator) {
    this.store = store;
    this.charts = charts;
    this.evaluator = evaluator;
  }

  /** {@code imported} answers {@link Partition#listImports}. */
  void applyUpdates(Catalog catalog, Slice slice, List<List<Row>> imported, ApplyContext context) {
    for (Separation separation : slice.getSeparationsList()) {
      MemberStore.Head merged = Objects.requireNonNull(store.getHead(separation.getMemberId()));
      context.reviews().addAfterSplit(merged, separation.getIdentifiersList());
    }
    Iterator<List<Row>> answers = imported.iterator();
    for (MemberUpdate update : slice.getMemberUpdatesList()) {
      charts.visitTimeline(
          update.getMember().getMemberId(),
          context.environment(),
          timeline ->
              updateMember(
                  catalog,
                  update,
                  timeline,
                  Imports.parse(update, answers, context.systemTime()),
                  context));
    }
  }

  private void updateMember(
      Catalog catalog,
      MemberUpdate update,
      Timeline timeline,
      Imports imports,
      ApplyContext context) {
    Member member = update.getMember();
    String memberId = member.getMemberId();

    MemberStore.Head before = store.getHead(memberId);
    if (before != null && update.getUnlinkedCount() > 0) {
      // A correction that no evaluation has seen may be about to leave this chart.
      evaluator.collectReviews(before, timeline, context);
    }
    var block =
        ChartBlock.newBuilder()
            .addAllUnlinked(update.getUnlinkedList())
            .addAllFacts(imports.facts());
    if (update.hasSplitSides()) {
      List<Fact> findings =
          update.getSplit()
              ? Findings.listEffective(timeline.getRecords().values())
              : imports.findings();
      block.addAllFacts(
          new FindingDisputes(catalog, update.getSplitSides(), context)
              .disputeFindings(memberId, findings));
    }
    if (block.getFactsCount() > 0 || block.getUnlinkedCount() > 0) {
      timeline.addBlock(charts.appendMoved(memberId, block.build(), context), _ -> true);
    }
    context.reviews().excludeImports(update);
    if (imports.lacksActions()) {
      context.reviews().addIncompleteScan(memberId);
    }
    store.putInheritedActions(memberId, imports.actions(), context);
    if (before != null && update.getSplit()) {
      context.reviews().addAfterSplit(before, update.getUnlinkedList());
    }
    MemberState state = before == null ? MemberState.getDefaultInstance() : before.state();
    boolean identityChanged =
        before != null && state.getIdentityVersion() != member.getIdentityVersion();
    if (identityChanged) {
      ListIndex.putNews(memberId, context);
    }
    Cause cause = identityChanged ? Cause.IDENTITY : Cause.ENROLMENT;
    var head = new MemberStore.Head(member, state);
    store.putState(
        memberId,
        evaluator.evaluateChanged(head, timeline, imports, cause, context).state(),
        context);

    store.putProfile(member, context);
  }
}
