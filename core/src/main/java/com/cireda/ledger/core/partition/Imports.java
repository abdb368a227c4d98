package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.EngineFeature;
import com.cireda.ledger.core.catalog.Catalog;
import com.cireda.ledger.core.model.AppliedAction;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.InheritedActions;
import com.cireda.ledger.core.model.MemberUpdate;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.timeline.Findings;
import com.cireda.ledger.core.timeline.StoredChart;
import com.cireda.ledger.core.timeline.Timeline;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * What a member takes over with identifiers: their facts, and the actions that other members'
 * devices applied on those facts, so that a later retraction still sends the actions to review.
 *
 * @param findings all those of a split member, and their markers
 * @param waitingVersions see {@link InheritedWaits}
 */
record Imports(
    List<Fact> facts,
    List<AppliedAction> actions,
    boolean lacksActions,
    List<Fact> findings,
    List<RecommendationVersion> waitingVersions) {
  /** Its timeline drops only identical rows, so every stored delivery moves. */
  private static final int EXACT_COPY_ENGINE_VERSION =
      EngineFeature.NORMALIZED_VARIANTS.getVersion() - 1;

  static List<Read> listReads(Catalog catalog, long systemTime, MemberUpdate update) {
    var reads = new ArrayList<Read>();
    for (MemberUpdate.Import source : update.getImportsList()) {
      int partition = catalog.getPartition(source.getHolder());
      int engineVersion = catalog.getEnvironments().get(systemTime).engineVersion();
      reads.add(new MovedFactsRead(partition, source, systemTime, engineVersion));
      if (Keys.isMember(source.getHolder())) {
        reads.add(
            new InheritanceRead(
                partition, source, update.getMember().getMemberId(), systemTime, engineVersion));
      }
    }
    return reads;
  }

  /**
   * Consumes the answers to {@link #listReads}. The source holder may already be past {@code
   * systemTime}; its history before that time is immutable.
   */
  static Imports parse(MemberUpdate update, Iterator<List<Row>> answers, long systemTime) {
    var facts = new ArrayList<Fact>();
    var findings = new ArrayList<Fact>();
    var actions = InheritedActions.newBuilder();
    for (MemberUpdate.Import source : update.getImportsList()) {
      Timeline timeline =
          Timeline.of(
              StoredChart.ofRows(answers.next()), systemTime - 1, EXACT_COPY_ENGINE_VERSION);
      facts.addAll(timeline.listRevisions(source.getIdentifiersList()));
      findings.addAll(Findings.listEffective(timeline.getRecords().values()));
      if (Keys.isMember(source.getHolder())) {
        Messages.parseAll(InheritedActions.parser(), answers.next()).forEach(actions::mergeFrom);
      }
    }
    update
        .getAddedFactsList()
        .forEach(fact -> facts.add(fact.toBuilder().setSystemTime(systemTime).build()));
    return new Imports(
        facts,
        actions.getActionsList(),
        actions.getIncomplete(),
        findings,
        actions.getWaitingVersionsList());
  }
}
