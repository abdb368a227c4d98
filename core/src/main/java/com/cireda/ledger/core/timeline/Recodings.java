package com.cireda.ledger.core.timeline;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.terminology.Code;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds the variants of one record that another variant repeats with further codings. */
final class Recodings {
  /** Bounds the comparisons per fact. Further variants of one statement contradict each other. */
  private static final int MAX_COMPARED_COUNT = 16;

  private final Map<ByteString, List<Fact>> unreplacedByStatement =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());

  /**
   * Returns the variants that {@code fact} replaces, or {@code fact} if an earlier one replaces it.
   */
  List<Fact> addFact(Fact fact) {
    ByteString statement =
        RecordHistory.normalizeContent(fact)
            .clearSystem()
            .clearCode()
            .clearDisplay()
            .clearOtherCodings()
            .clearFormerReading()
            .build()
            .toByteString();
    List<Fact> unreplaced =
        unreplacedByStatement.computeIfAbsent(statement, _ -> new ArrayList<>(1));
    if (unreplaced.stream().anyMatch(other -> addsCodings(other, fact))) {
      return List.of(fact);
    }
    List<Fact> replaced = unreplaced.stream().filter(other -> addsCodings(fact, other)).toList();
    unreplaced.removeAll(replaced);
    if (unreplaced.size() < MAX_COMPARED_COUNT) {
      unreplaced.add(fact);
    }
    return replaced;
  }

  private static boolean addsCodings(Fact extended, Fact original) {

    return extended.getOtherCodingsCount() > original.getOtherCodingsCount()
        && collectCodes(extended).containsAll(collectCodes(original));
  }

  private static Set<Code> collectCodes(Fact fact) {
    var codes = new HashSet<Code>();
    codes.add(new Code(fact.getSystem(), fact.getCode()));
    fact.getOtherCodingsList()
        .forEach(other -> codes.add(new Code(other.getSystem(), other.getCode())));
    return codes;
  }
}
