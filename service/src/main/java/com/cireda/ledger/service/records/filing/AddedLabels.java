package com.cireda.ledger.service.records.filing;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.records.FactContents;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Gives a record the security labels of a row that repeats it. The other stages take such a row for
 * a redelivery, and may drop it or store an earlier copy instead.
 */
final class AddedLabels {
  private AddedLabels() {}

  /** Selects the labelled {@code rows}, which must have their final record ids. */
  static List<Fact> selectLabelled(List<Fact> rows) {
    return rows.stream()
        .filter(row -> row.getSecurityLabelsCount() > 0 && FactContents.isActive(row))
        .toList();
  }

  /**
   * Returns {@code facts}, the result of filing, with the labels of the {@code labelled} rows that
   * have their content, and with a labelled copy of each such record's highest stored revision.
   */
  static List<Fact> completeFacts(
      List<Fact> labelled, List<Fact> facts, UnaryOperator<List<Fact>> readRevisions) {
    if (labelled.isEmpty()) {
      return facts;
    }
    ListMultimap<Fact, Fact> rowsByContent = Multimaps.index(labelled, FactContents::getContent);
    var completed = new ArrayList<Fact>(facts.size());
    facts.forEach(fact -> completed.add(addLabels(fact, rowsByContent)));
    var appended = new HashSet<>(completed);
    for (Collection<Fact> revisions :
        Multimaps.index(readRevisions.apply(labelled), RecordKey::of).asMap().values()) {
      long highestRevision = revisions.stream().mapToLong(Fact::getRevision).max().orElseThrow();
      for (Fact stored : revisions) {
        Fact copy = addLabels(stored, rowsByContent);
        if (stored.getRevision() == highestRevision
            && !copy.equals(stored)
            && appended.add(copy.toBuilder().clearSystemTime().build())) {
          completed.add(copy.toBuilder().clearSystemTime().build());
        }
      }
    }
    return completed;
  }

  /** A version with a later time of its own may have removed the labels. */
  private static Fact addLabels(Fact fact, ListMultimap<Fact, Fact> rowsByContent) {
    return FactContents.addSecurityLabels(
        fact,
        rowsByContent.get(FactContents.getContent(fact)).stream()
            .filter(row ->
                !row.getFiling().getOrder().getDated() || row.getRevision() >= fact.getRevision())
            .flatMap(row -> row.getSecurityLabelsList().stream())
            .toList());
  }
}
