package com.cireda.ledger.service.records.filing;

import com.cireda.ledger.engine.timeline.FormerReadings;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.records.EarlierRows;
import com.cireda.ledger.records.FactContents;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Gives a record what a row that repeats it adds: security labels, or a fuller reading than that of
 * release 0.5.0. The other stages take such a row for a redelivery, and may drop it or store an
 * earlier copy instead.
 */
final class CompletedRecords {
  private CompletedRecords() {}

  /** Selects the {@code rows} that may add something. They must have their final record ids. */
  static List<Fact> selectRows(List<Fact> rows) {
    return rows.stream()
        .filter(row -> row.getSecurityLabelsCount() > 0 || EarlierRows.hasEarlierRow(row))
        .filter(row -> row.hasFiling() && FactContents.isActive(row))
        .toList();
  }

  /**
   * Returns {@code facts}, the result of filing, completed by {@code rows}, and with a completed
   * copy of each of their records' highest stored revisions.
   */
  static List<Fact> completeFacts(
      List<Fact> rows, List<Fact> facts, UnaryOperator<List<Fact>> readRevisions) {
    if (rows.isEmpty()) {
      return facts;
    }
    ListMultimap<Fact, Fact> rowsByContent = Multimaps.index(rows, FactContents::getContent);
    ListMultimap<Fact, Fact> rowsByEarlierContent =
        Multimaps.index(
            Iterables.filter(rows, EarlierRows::hasEarlierRow),
            row -> FactContents.getContent(EarlierRows.getEarlierRow(row)));
    // A copy replaces the fact that differs from it only in naming a former reading.
    var copies = new LinkedHashMap<Fact, Fact>();
    for (Collection<Fact> revisions :
        Multimaps.index(readRevisions.apply(rows), RecordKey::of).asMap().values()) {
      long highestRevision = revisions.stream().mapToLong(Fact::getRevision).max().orElseThrow();
      for (Fact stored :
          Iterables.filter(revisions, fact -> fact.getRevision() == highestRevision)) {
        Fact reread =
            rowsByEarlierContent.get(FactContents.getContent(stored)).stream()
                .findFirst()
                .map(row -> rereadFact(stored, row))
                .orElse(stored);
        Fact copy = addLabels(reread, rowsByContent);
        if (!copy.equals(stored)) {
          copies.put(
              copy.toBuilder().clearSystemTime().clearFormerReading().build(),
              copy.toBuilder().clearSystemTime().build());
        }
      }
    }
    return Stream.concat(
            facts.stream()
                .map(fact -> addLabels(fact, rowsByContent))
                .filter(fact -> !copies.containsKey(fact.toBuilder().clearFormerReading().build())),
            copies.values().stream())
        .toList();
  }

  private static Fact rereadFact(Fact stored, Fact row) {
    Fact.Builder reread =
        FactContents.getContent(row).toBuilder()
            .setRevision(stored.getRevision())
            .setReissueRevision(stored.getReissueRevision())
            .addAllSecurityLabels(stored.getSecurityLabelsList());
    reread
        .getFormerReadingBuilder()
        .setDigest(FormerReadings.computeDigest(stored))
        .setStoredBefore(stored.getSystemTime() + 1);
    return (stored.hasDerivation() ? reread.setDerivation(stored.getDerivation()) : reread).build();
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
