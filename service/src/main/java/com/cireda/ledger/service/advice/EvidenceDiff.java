package com.cireda.ledger.service.advice;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.service.view.FactChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** Pairs the evidence of a version with the facts that replaced it. */
final class EvidenceDiff {
  private record Measurement(String system, String code) {}

  private EvidenceDiff() {}

  static List<Fact> listEvidence(RecommendationVersion version) {
    return Stream.concat(
            version.getSupportingList().stream(), version.getContradictingList().stream())
        .distinct()
        .toList();
  }

  /**
   * Lists what turned {@code before} into {@code after}. If {@code comparesRetained}, a result that
   * is in both can still be outdated by a newer one.
   */
  static List<FactChange> listChanges(
      List<Fact> before, List<Fact> after, boolean comparesRetained) {
    var retained = new HashSet<>(after);
    var added = new LinkedHashSet<>(after);
    before.forEach(added::remove);
    var addedByRecord = new HashMap<RecordKey, Fact>();
    added.forEach(fact -> addedByRecord.put(RecordKey.of(fact), fact));

    var changes = new ArrayList<FactChange>();
    var unpaired = new ArrayList<Fact>();
    for (Fact fact : before) {
      Fact revision = addedByRecord.get(RecordKey.of(fact));
      if (revision != null && added.remove(revision)) {
        changes.add(new FactChange(FactChange.Kind.CORRECTED, fact, revision));
      } else if (comparesRetained || !retained.contains(fact)) {
        unpaired.add(fact);
      }
    }

    var latestResults = new HashMap<Measurement, Fact>();
    Comparator<Fact> byValidTime = Comparator.comparingLong(Fact::getValidFrom);
    for (Fact fact : added) {
      if (fact.getType() == Fact.Type.LAB || fact.getType() == Fact.Type.VITAL) {
        latestResults.merge(getMeasurement(fact), fact, BinaryOperator.maxBy(byValidTime));
      }
    }
    unpaired.sort(byValidTime.reversed());
    for (Fact fact : unpaired) {
      Fact result = latestResults.get(getMeasurement(fact));
      if (result != null && result.getValidFrom() >= fact.getValidFrom() && added.remove(result)) {
        changes.add(new FactChange(FactChange.Kind.NEWER_RESULT, fact, result));
      } else if (!retained.contains(fact)) {
        changes.add(new FactChange(FactChange.Kind.REMOVED, fact, null));
      }
    }
    added.forEach(fact -> changes.add(new FactChange(FactChange.Kind.ADDED, null, fact)));
    return changes;
  }

  private static Measurement getMeasurement(Fact fact) {
    return new Measurement(fact.getSystem(), fact.getCode());
  }
}
