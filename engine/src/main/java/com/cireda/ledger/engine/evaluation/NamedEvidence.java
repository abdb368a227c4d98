package com.cireda.ledger.engine.evaluation;

import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecommendationVersion;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A version stores its facts as they were sent, for comparison, and their code names apart. */
public final class NamedEvidence {
  private NamedEvidence() {}

  public static List<Fact> listSupporting(RecommendationVersion version) {
    return addNames(version.getSupportingList(), version, 0);
  }

  public static List<Fact> listContradicting(RecommendationVersion version) {
    return addNames(version.getContradictingList(), version, version.getSupportingCount());
  }

  static List<String> listCodeNames(
      List<Fact> supporting, List<Fact> contradicting, RuleBundle rules) {
    List<String> names =
        Stream.concat(supporting.stream(), contradicting.stream())
            .map(rules::findCodeName)
            .toList();
    return names.stream().allMatch(String::isEmpty) ? List.of() : names;
  }

  private static List<Fact> addNames(List<Fact> facts, RecommendationVersion version, int offset) {
    return version.getCodeNamesCount() == 0
        ? facts
        : IntStream.range(0, facts.size())
            .mapToObj(
                i -> facts.get(i).toBuilder().setCodeName(version.getCodeNames(offset + i)).build())
            .toList();
  }
}
