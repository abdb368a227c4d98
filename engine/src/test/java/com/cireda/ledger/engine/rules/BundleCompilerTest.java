package com.cireda.ledger.engine.rules;

import static com.cireda.ledger.engine.rules.FactNotation.formatOutcome;
import static com.cireda.ledger.engine.rules.FactNotation.parseInput;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BundleCompilerTest {
  private static final String SOURCE =
      """
      format: 1
      systems: {LOINC: 'http://loinc.org'}
      valueSets:
        sodium:
          codes: {LOINC: [2951-2]}
          units: [{names: [mmol/L]}]
        unused: {codes: {LOINC: [1-1]}}
      rules:
        - id: low-sodium
          version: 2
          title: Low sodium
          citations: [Local policy]
          needs: [lab]
          let:
            low: sodium.results().latest().below(130.0)
          when: low.exists()
          findings: [{severity: warning, summary: Sodium is low.}]
          supporting: [low]
      """;
  private static final RuleBundle BUNDLE = RuleBundles.compile(SOURCE);
  private static final String CHART = "a lab loinc:2951-2 1 value=125 unit=mmol/L";

  @Test
  void evaluatesARuleThatIsOnlyData() {
    assertThat(evaluateChart(BUNDLE, CHART)).isEqualTo("warning +a");
    assertThat(evaluateChart(RuleBundles.compile(SOURCE.replace("130.0", "120.0")), CHART))
        .isEqualTo("clear");
  }

  @Test
  void compilesTheManualsExample() throws IOException {
    String example =
        Files.readString(Path.of("../docs/rule-bundles.md")).split("```(yaml)?", -1)[1];
    assertThat(
            evaluateChart(
                RuleBundles.compile(example).withVocabulary(FactNotation.BUNDLED.getVocabulary()),
                CHART + "; b order rx:310798 9"))
        .isEqualTo("warning +a +b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          format: 1          | format: 3                    | 1  | formats 1 to 2
          needs: [lab]       | needs: [lab                  | 14 | invalid YAML
          needs: [lab]       | needs: [labs]                | 13 | 'labs' is not one of [lab, pharmacy
          needs: [lab]       | needs: []                    | 13 | at least one item
          needs: [lab]       | need: [lab]                  | 13 | need: unknown key
          needs: [lab]       | title: again                 | 13 | duplicate key 'title'
          needs: [lab]       | ""                           | 9  | missing key 'needs'
          version: 2         | version: 0                   | 10 | does not match
          id: low-sodium     | id: low:sodium               | 9  | does not match
          LOINC: [2951-2]    | SNOMED: [2951-2]             | 5  | unknown system
          [2951-2]           | [2951-2 2947-0]              | 5  | does not match
          codes: {LOINC: [1-1]} | include: [unused]         | 7  | 'unused' is not one of
          [mmol/L]           | [mmol/L], factor: -1         | 6  | factor must be positive
          unused:            | age:                         | 7  | reserved
          low: sodium        | unused: sodium               | 15 | already defined
          low: sodium        | low: low                     | 15 | not a value set or an earlier binding
          .results()         | .ofType('labs')              | 15 | observation type
          .results()         | ""                           | 15 | no matching overload for 'latest'
          130.0)             | 130.0                        | 15 | ')'
          .below(130.0)      | .exists()                    | 15 | must not depend on freshness
          sodium.results().latest().below(130.0) | string(1) | 15 | found string
          when: low.exists() | when: low                    | 16 | expected type [bool], found Facts
          when: low.exists() | when: !low.isEmpty() && true | 16 | invalid YAML
          when: low.exists() | when: !low.isEmpty()         | 16 | quote text that starts with '!'
          when: low.exists() | when: ! low.isEmpty()        | 16 | quote text that starts with '!'
          when: low.exists() | when: ([1].all(x, true))     | 16 | 'x' is not a value set
          severity: warning  | severity: high               | 17 | 'high' is not one of
          severity: warning  | when: true, severity: info   | 17 | the last has none
          """)
  void refusesInvalidSourceWithLineAndCause(
      String original, String replacement, int line, String cause) {
    assertThatThrownBy(() -> RuleBundles.compile(SOURCE.replace(original, replacement)))
        .isInstanceOf(InvalidBundleException.class)
        .hasMessageStartingWith("line " + line + ": ")
        .hasMessageContaining(cause);
  }

  @Test
  void refusesSourceBeyondLimits() {
    assertRefused("", "bundle is empty");
    assertRefused("#".repeat(2 << 20), "exceeds 1048576 characters");
    assertRefused("[".repeat(10_000), "Nesting Depth");
    assertRefused("a: &a [1]\nb: *a", "aliases");
    assertRefused(SOURCE.replace("low.exists()", "true" + " && true".repeat(100)), "150 nodes");
    assertRefused(SOURCE + SOURCE.substring(SOURCE.indexOf("  - id")), "duplicate rule id");
  }

  @ParameterizedTest
  @CsvSource({
    "130.0, 131.0",
    "[2951-2], [2951-*]",
    "mmol/L, meq/L",
    "[lab], [home]",
    "is low, is very low",
    "warning, info",
    "supporting: [low], supporting: [low.latest()]"
  })
  void refusesAChangeWithoutAHigherVersion(String original, String replacement) {
    String changed = SOURCE.replace(original, replacement);
    assertThatThrownBy(() -> RuleBundles.compile(changed).checkSuccessorOf(List.of(BUNDLE)))
        .isInstanceOf(InvalidBundleException.class)
        .hasMessageContainingAll("line 10: ", "low-sodium", "at least 3");
    assertThatCode(() ->
            RuleBundles.compile(changed.replace("version: 2", "version: 3"))
                .checkSuccessorOf(List.of(BUNDLE)))
        .doesNotThrowAnyException();
  }

  @Test
  void refusesALowerVersion() {
    assertThatThrownBy(() ->
            RuleBundles.compile(SOURCE.replace("version: 2", "version: 1"))
                .checkSuccessorOf(List.of(BUNDLE)))
        .isInstanceOf(InvalidBundleException.class);
  }

  @Test
  void acceptsChangesThatAffectNoOutcome() {
    String changed =
        "# A comment.\n" + SOURCE.replace("1-1", "2-2").replace("Local policy", "Another");
    assertThatCode(() -> RuleBundles.compile(changed).checkSuccessorOf(List.of(BUNDLE)))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({
    "low.exists(), low.exists() && 1 / 0 > 0",
    "low.exists(), low.within(-1).exists()",
    "supporting: [low], supporting: [low.within(9223372036854775807)]"
  })
  void reportsAnEvaluationErrorAsIndeterminate(String original, String replacement) {
    assertThat(evaluateChart(RuleBundles.compile(SOURCE.replace(original, replacement)), CHART))
        .isEqualTo("indeterminate");
  }

  @Test
  void evaluatesAFailingBindingOnce() {
    // Without memoization this chain takes 4^22 evaluations.
    String chain =
        IntStream.range(0, 22)
            .mapToObj(index ->
                "      b%d: b%2$d || b%2$d || b%2$d || b%2$d\n".formatted(index + 1, index))
            .collect(Collectors.joining());
    String source =
        SOURCE.replace("    when: low.exists()", "      b0: 1 / 0 > 0\n" + chain + "    when: b22");
    assertThat(evaluateChart(RuleBundles.compile(source), CHART)).isEqualTo("indeterminate");
  }

  private static void assertRefused(String source, String cause) {
    assertThatThrownBy(() -> RuleBundles.compile(source))
        .isInstanceOf(InvalidBundleException.class)
        .hasMessageContaining(cause);
  }

  private static String evaluateChart(RuleBundle bundle, String chart) {
    return formatOutcome(bundle.evaluate(parseInput(chart)).outcomes().getFirst());
  }
}
