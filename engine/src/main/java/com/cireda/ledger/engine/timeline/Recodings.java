package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.terminology.Code;
import com.cireda.ledger.model.Fact;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the variants of one record that another variant repeats with further codings, details or
 * security labels, or with a fill's directions.
 */
final class Recodings {
  /** Bounds the comparisons per fact. Further variants of one statement contradict each other. */
  private static final int MAX_COMPARED_COUNT = 16;

  private final Map<ByteString, List<Fact>> unreplacedByStatement =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());

  private final int engineVersion;

  Recodings(int engineVersion) {
    this.engineVersion = engineVersion;
  }

  /** A fill's directions are those of its order, which a resend may omit. */
  static boolean hasOptionalDirections(Fact fact, int engineVersion) {
    return EngineFeature.DETAIL_VARIANTS.isEnabledIn(engineVersion)
        && fact.getType() == Fact.Type.MEDICATION_DISPENSE
        && !fact.getDirections().isEmpty();
  }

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
            .clearDetails()
            .clearSecurityLabels()
            .setDirections(hasOptionalDirections(fact, engineVersion) ? "" : fact.getDirections())
            .clearFormerReading()
            .build()
            .toByteString();
    List<Fact> unreplaced =
        unreplacedByStatement.computeIfAbsent(statement, _ -> new ArrayList<>(1));
    if (unreplaced.stream().anyMatch(other -> isExtension(other, fact))) {
      return List.of(fact);
    }
    List<Fact> replaced = unreplaced.stream().filter(other -> isExtension(fact, other)).toList();
    unreplaced.removeAll(replaced);
    if (unreplaced.size() < MAX_COMPARED_COUNT) {
      unreplaced.add(fact);
    }
    return replaced;
  }

  private static boolean isExtension(Fact extended, Fact original) {
    int addedCodingCount = extended.getOtherCodingsCount() - original.getOtherCodingsCount();
    boolean hasSameDirections = extended.getDirections().equals(original.getDirections());
    boolean addsText =
        (extended.getDetails().length() > original.getDetails().length()
                || extended.getSecurityLabelsCount() > original.getSecurityLabelsCount()
                || !hasSameDirections)
            && extended.getDisplay().equals(original.getDisplay());
    return (addedCodingCount > 0 || (addedCodingCount == 0 && addsText))
        && (hasSameDirections || original.getDirections().isEmpty())
        && extended.getSecurityLabelsList().containsAll(original.getSecurityLabelsList())
        && collectCodes(extended).containsAll(collectCodes(original))
        && Splitter.on("; ")
            .splitToStream(original.getDetails())
            .allMatch(extended.getDetails()::contains);
  }

  private static Set<Code> collectCodes(Fact fact) {
    var codes = new HashSet<Code>();
    codes.add(new Code(fact.getSystem(), fact.getCode()));
    fact.getOtherCodingsList()
        .forEach(other -> codes.add(new Code(other.getSystem(), other.getCode())));
    return codes;
  }
}
