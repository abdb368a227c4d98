package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.terminology.SmallDrugTable;
import com.cireda.ledger.model.CodeMap;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.service.rules.TerminologyService;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TerminologyScenarioTest {
  private final ScenarioLedger scenario = new ScenarioLedger();
  private final TerminologyService terminology = scenario.ledger.getTerminology(null);

  @Test
  void importThatReclassifiesAnIngredientOfTheRulesIsRefused() {
    assertThatThrownBy(
            () -> terminology.importTable(ROOT, SmallDrugTable.encodeForm(6809, 9_999_999), false))
        .hasMessageContaining("metformin: RxCUI 6809");
  }

  @Test
  void reportIsIncompleteAfterAMappingWasRemoved() {
    var codeMap = CodeMap.newBuilder();
    codeMap.addMappingsBuilder().setSystem("local").setCode("1");
    terminology.putCodeMap(ROOT, "clinic", codeMap.build());
    scenario.ingestFacts("m", "d fill local:1 5");
    assertThat(isReportComplete()).isTrue();

    terminology.putCodeMap(ROOT, "clinic", CodeMap.getDefaultInstance());

    assertThat(isReportComplete()).isFalse();
  }

  @Test
  void reportIsIncompleteAfterABatchWithTooManyCodes() {
    scenario.ingestFacts(
        "m",
        IntStream.range(0, 2001)
            .mapToObj(index -> "r" + index + " fill local:" + index + " 5")
            .collect(Collectors.joining("; ")));

    assertThat(isReportComplete()).isFalse();
  }

  private boolean isReportComplete() {
    return terminology
        .reportUnclassified(ROOT, "clinic", OptionalLong.empty())
        .value()
        .isComplete();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importThatReplacesAnIngredientOfTheRulesIsRefused(boolean replacesTable) {
    assertThatThrownBy(() ->
            terminology.importTable(
                ROOT, SmallDrugTable.encodeForm(860975, 9_999_999), replacesTable))
        .hasMessageContaining("RxCUI 6809 now have RxCUI 9999999");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportIsIncompleteOnlyAfterATableHasDroppedCodes(boolean replacesTable) {
    scenario.ingestFacts("m", "d fill rx:860975 5 source=clinic");

    terminology.importTable(ROOT, SmallDrugTable.encodeForm(6809, 6809), replacesTable);

    assertThat(isReportComplete()).isEqualTo(!replacesTable);
  }

  @Test
  void anIgnoredTestHidesNoDrugWithItsNumber() {
    scenario.enrollMember("m");
    scenario.ingestFacts("m", "s lab local:1001 2 value=140; e lab loinc:33914-3 1 value=24");
    var codeMap = CodeMap.newBuilder();
    codeMap.addMappingsBuilder().setSystem("local").setCode("1001");
    terminology.putCodeMap(ROOT, "clinic", codeMap.build());
    scenario.ingestFacts("m", "d order local:1001 1");

    // The steward sends the same file again, with the drug now in the report.
    terminology.putCodeMap(ROOT, "clinic", codeMap.build());
    assertThat(scenario.formatStanding("m", "metformin-renal")).isEqualTo("none");
    assertThat(scenario.readAdvice("m").cannotAssess())
        .as("with %s", terminology.getCodeMap(ROOT, "clinic", OptionalLong.empty()).value())
        .anyMatch(item -> item.ruleId().equals("metformin-renal"));

    codeMap
        .addMappingsBuilder()
        .setSystem("local")
        .setCode("1001")
        .setFactType(Fact.Type.MEDICATION_DISPENSE)
        .setTargetSystem("RxNorm")
        .setTargetCode("860975");
    terminology.putCodeMap(ROOT, "clinic", codeMap.build());
    assertThat(scenario.formatStanding("m", "metformin-renal")).contains("critical");
  }
}
