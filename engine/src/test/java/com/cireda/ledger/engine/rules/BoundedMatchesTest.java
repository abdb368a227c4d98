package com.cireda.ledger.engine.rules;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundedMatchesTest {
  private static final String SOURCE =
      """
      format: 2
      rules:
        - id: pattern
          version: 1
          title: Pattern
          citations: [Local policy]
          needs: [lab]
          when: "CONDITION"
          findings: [{severity: info, summary: Matches.}]
          supporting: [drugsAndAllergies.allergies()]
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'a'.matches('((a{1000}){1000}){10}')",
        "'a'.matches('((a{1000}){1000})' + '{10}')",
        "matches('a', '((a{1,1000}){1000,}){0,10}')",
        "'a'.matches(r'(a{1000})\\\\Q\\\\E{1000}(?i){10}')"
      })
  void patternWithNestedRepetitionsIsAnErrorWithoutBeingCompiled(String condition) {
    evaluateCondition("'a'.matches('a')");
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(evaluateCondition(condition)).isEqualTo("indeterminate");
    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(32 << 20);
  }

  @Test
  void ordinaryPatternMatches() {
    assertThat(evaluateCondition("'2027-01'.matches('^[0-9]{4}(-[0-9]{2}){1,2}$')"))
        .startsWith("info");
    assertThat(evaluateCondition("matches('27', '^[0-9]{4}$')")).isEqualTo("clear");
  }

  private static String evaluateCondition(String condition) {
    return FactNotation.formatOutcome(
        RuleBundles.compile(SOURCE.replace("CONDITION", condition))
            .evaluate(FactNotation.parseInput("a lab loinc:2951-2 1 value=125 unit=mmol/L"))
            .outcomes()
            .getFirst());
  }
}
