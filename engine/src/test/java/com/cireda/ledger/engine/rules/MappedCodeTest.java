package com.cireda.ledger.engine.rules;

import static com.cireda.ledger.engine.rules.FactNotation.BUNDLED;
import static com.cireda.ledger.engine.rules.FactNotation.evaluateRule;
import static com.cireda.ledger.engine.rules.FactNotation.formatOutcome;
import static com.cireda.ledger.engine.rules.FactNotation.parseInput;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.terminology.LocalCodes;
import com.cireda.ledger.engine.terminology.Vocabulary;
import com.cireda.ledger.model.CodeMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MappedCodeTest {
  @ParameterizedTest
  @CsvSource({
    "local:1 10 display=Fall_down_stairs, local, 1, SNOMED, 414189000, indeterminate ?f",
    "local:1 10 display=Fall_down_stairs, local, 1, SNOMED, 161898004, warning +f +d",
    "local:1 10 display=Fall_down_stairs, local, 1, '', '', clear",
    "local:1 10 display=Gout, local, 1, SNOMED, 90560007, clear",
    "local:1 10, local, 1, SNOMED, 90560007, clear",
    "sct:414189000 10 display=Fall_down_stairs, SNOMED, 414189000, SNOMED, 414189000, clear"
  })
  void judgesAnUnlistedTargetByTheDisplay(
      String fact,
      String system,
      String code,
      String targetSystem,
      String targetCode,
      String expectedOutcome) {
    RuleInput input = parseInput("born=1950-01-01; d order rx:197589 1; f condition " + fact);
    RuleBundle rules = mapCode(system, code, targetSystem, targetCode);

    assertThat(formatOutcome(evaluateRule(rules, "fall-risk-medication", input)))
        .isEqualTo(expectedOutcome);
  }

  @Test
  void aCorrectedMapEndsAStandingRecommendation() {
    RuleInput input = parseInput("d order rx:860975 9; e lab local:1 2 value=7; behind=pharmacy");
    var standing =
        (RuleOutcome.Fires)
            evaluateRule(mapCode("local", "1", "LOINC", "33914-3"), "metformin-renal", input);

    Assessment revised =
        mapCode("local", "1", "LOINC", "4548-4").evaluateStanding(0, input, standing, true);

    assertThat(formatOutcome(revised.outcomes().getFirst())).isEqualTo("clear");
  }

  private static RuleBundle mapCode(
      String system, String code, String targetSystem, String targetCode) {
    var codeMap = CodeMap.newBuilder();
    codeMap
        .addMappingsBuilder()
        .setSystem(system)
        .setCode(code)
        .setTargetSystem(targetSystem)
        .setTargetCode(targetCode);
    return BUNDLED.withVocabulary(
        new Vocabulary(
            BUNDLED.getVocabulary().terminology(),
            Map.of("source", new LocalCodes(codeMap.build()))));
  }
}
