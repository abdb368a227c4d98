package com.cireda.ledger.core.rules;

import java.util.List;

/**
 * The result of a bundle for one member.
 *
 * @param outcomes in the order of {@link RuleBundle#getRules}
 * @param nextChangeAt the earliest later time at which an outcome or its evidence can change with
 *     no new fact, or {@code Long.MAX_VALUE}
 * @param readSetBits the {@link SetBits} of the value sets that the rules read
 */
public record Assessment(List<RuleOutcome> outcomes, long nextChangeAt, long readSetBits) {}
