package com.cireda.ledger.engine.rules;

import com.google.common.primitives.ImmutableLongArray;
import java.util.List;

/**
 * The result of a bundle for one member.
 *
 * @param outcomes in the order of {@link RuleBundle#getRules}
 * @param nextChangeAt the earliest later time at which an outcome or its evidence can change with
 *     no new fact, or {@code Long.MAX_VALUE}
 * @param readSetBitsByRule the {@link SetBits} of the value sets that each rule read
 */
public record Assessment(
    List<RuleOutcome> outcomes, long nextChangeAt, ImmutableLongArray readSetBitsByRule) {
  /** Joins the assessments of single rules. */
  static Assessment concatenate(List<Assessment> parts) {
    return new Assessment(
        parts.stream().flatMap(part -> part.outcomes.stream()).toList(),
        parts.stream().mapToLong(Assessment::nextChangeAt).min().orElse(Long.MAX_VALUE),
        ImmutableLongArray.copyOf(parts.stream().mapToLong(Assessment::readSetBits)));
  }

  /** The result keeps the earliest change of any rule. */
  Assessment selectRule(int ruleIndex) {
    return new Assessment(
        List.of(outcomes.get(ruleIndex)),
        nextChangeAt,
        readSetBitsByRule.subArray(ruleIndex, ruleIndex + 1));
  }

  public long readSetBits() {
    return readSetBitsByRule.stream().reduce(0, (union, bits) -> union | bits);
  }
}
