package com.cireda.ledger.core.simulation;

import static com.cireda.ledger.core.service.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.core.model.CodeMap;
import com.cireda.ledger.core.service.rules.TerminologyService;
import com.cireda.ledger.core.terminology.SmallDrugTable;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
}
