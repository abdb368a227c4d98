package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.AppliedAction;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.InheritedActions;
import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.model.MemberUpdate;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.timeline.Timeline;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * What a member takes over with identifiers: their facts, and the actions that other members'
 * devices applied on those facts, so that a later retraction still sends the actions to review.
 */
record Imports(List<Fact> facts, List<AppliedAction> actions) {
  static List<Read> listReads(MemberUpdate.Import source, int partition) {
    byte[] key = Keys.encode(source.getHolder());
    var reads = new ArrayList<Read>();
    reads.add(new Read.Get(partition, Table.CHARTS, key));
    for (Table table : listActionTables(source)) {
      reads.add(
          new Read.Scan(partition, table, key, Keys.getPrefixEnd(key), Integer.MAX_VALUE, false));
    }
    return reads;
  }

  /**
   * Consumes the answers to {@link #listReads} for each import of {@code update}. The source holder
   * may already be past {@code systemTime}; its history before that time is immutable.
   */
  static Imports parse(MemberUpdate update, Iterator<List<Row>> answers, long systemTime) {
    var facts = new ArrayList<Fact>();
    var actions = new ArrayList<AppliedAction>();
    for (MemberUpdate.Import source : update.getImportsList()) {
      facts.addAll(
          Timeline.of(Row.getFirstValue(answers.next()), systemTime - 1)
              .listRevisions(source.getIdentifiersList()));
      parseActions(source, answers, systemTime).stream()
          .distinct()
          .filter(action ->
              !action
                  .getAction()
                  .getAction()
                  .getMemberId()
                  .equals(update.getMember().getMemberId()))
          .filter(action ->
              action.getSupportingList().stream()
                  .anyMatch(fact -> Timeline.isFrom(fact, source.getIdentifiersList())))
          .forEach(actions::add);
    }
    return new Imports(facts, actions);
  }

  /**
   * A split sends the source holder's own actions to review at once, so only a merge passes them
   * on.
   */
  private static List<Table> listActionTables(MemberUpdate.Import source) {
    if (source.getMerge()) {
      return List.of(Table.INHERITED_ACTIONS, Table.EVENTS, Table.VERSIONS);
    }
    return Keys.isMember(source.getHolder()) ? List.of(Table.INHERITED_ACTIONS) : List.of();
  }

  private static List<AppliedAction> parseActions(
      MemberUpdate.Import source, Iterator<List<Row>> answers, long systemTime) {
    var actions = new ArrayList<AppliedAction>();
    if (Keys.isMember(source.getHolder())) {
      Messages.parseAll(InheritedActions.parser(), answers.next()).stream()
          .filter(inherited -> inherited.getSystemTime() < systemTime)
          .forEach(inherited -> actions.addAll(inherited.getActionsList()));
    }
    if (source.getMerge()) {
      List<MemberEvent> events =
          Messages.parseAll(MemberEvent.parser(), answers.next()).stream()
              .filter(event -> event.getSystemTime() < systemTime)
              .toList();
      actions.addAll(
          AppliedActions.joinWithVersions(
              source.getHolder(),
              events,
              Messages.parseAll(RecommendationVersion.parser(), answers.next())));
    }
    return actions;
  }
}
