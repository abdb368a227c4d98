package com.cireda.ledger.engine.evaluation;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.chart.MovedFactsRead;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.AppliedAction;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.InheritedActions;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.model.RecommendationVersion;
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
public record Imports(
    List<Fact> facts,
    List<AppliedAction> actions,
    boolean lacksActions,
    List<Fact> findings,
    List<RecommendationVersion> waitingVersions) {
  /** Its timeline drops only identical rows, so every stored delivery moves. */
  private static final int EXACT_COPY_ENGINE_VERSION =
      EngineFeature.NORMALIZED_VARIANTS.getVersion() - 1;

  public static List<Read> listReads(Catalog catalog, long systemTime, MemberUpdate update) {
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
  public static Imports parse(MemberUpdate update, Iterator<List<Row>> answers, long systemTime) {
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
