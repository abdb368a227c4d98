package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.CodeMap;
import com.cireda.ledger.service.simulation.VisitScenario.Device;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A clinician answers about a drug that the chart has under a source's local code. */
class FindingCodeMapTest {
  static final String CHART =
      "o order local:1 9 display=Metformin source=clinic; e lab loinc:33914-3 1 value=24";

  private final VisitScenario visits = new VisitScenario("a", "b");
  private final ScenarioLedger scenario = visits.scenario;

  @ParameterizedTest
  @CsvSource({
    "display=Metformin, true, critical +e +tablet/1 +o",
    "display=Metformin, false, critical +e +tablet/1 +o",
    "display=Metformin negated, true, critical +e +o -tablet/1",
    "negated, true, critical +e +o -tablet/1"
  })
  void theCodeMapOfTheItemsSourceApplies(String options, boolean mapsFirst, String expected) {
    scenario.ingestFacts("a", CHART);
    if (mapsFirst) {
      mapCode(scenario, "RxNorm", "860975");
    }
    recordFinding("statement local:1 0 " + options);
    if (!mapsFirst) {
      mapCode(scenario, "RxNorm", "860975");
    }

    assertThat(scenario.formatStanding("a", "metformin-renal")).contains(expected);
    assertThat(scenario.readAdvice("a").cannotAssess()).isEmpty();
  }

  @Test
  void anIgnoredCodeFlagsNothing() {
    scenario.ingestFacts("a", CHART);
    mapCode(scenario, "", "");
    recordFinding("statement local:1 0 display=Metformin");

    assertThat(scenario.formatStanding("a", "metformin-renal")).isEqualTo("none");
    assertThat(scenario.readAdvice("a").cannotAssess()).isEmpty();
  }

  @Test
  void anotherSourcesCodeMapDoesNotApply() {
    scenario.ingestFacts("a", CHART + "; f fill local:1 9 display=Warfarin source=pharmacy");
    mapCode(scenario, "RxNorm", "860975");
    recordFinding("statement local:1 0 display=Warfarin negated");

    assertThat(scenario.formatStanding("a", "metformin-renal"))
        .contains("critical")
        .doesNotContain("tablet/1");
  }

  @Test
  void aFiledFindingTakesTheCodeMapToo() {
    scenario.ingestFacts("a", CHART);
    mapCode(scenario, "RxNorm", "860975");
    Device tablet = visits.addDevice("tablet");
    tablet.recordFinding("b", "statement local:1 0 display=Metformin negated");
    visits.mergeMembers("b", "a");
    assertThat(tablet.syncActions()).containsExactly("IDENTITY_CHANGED");

    visits.fileReview(visits.listFindingReviews().getFirst(), "a");

    assertThat(scenario.formatStanding("a", "metformin-renal")).contains("-tablet/1");
  }

  private void recordFinding(String notation) {
    Device tablet = visits.addDevice("tablet");
    tablet.recordFinding("a", notation);
    assertThat(tablet.syncActions()).containsExactly("APPLIED");
  }

  static void mapCode(ScenarioLedger scenario, String targetSystem, String targetCode) {
    var codeMap = CodeMap.newBuilder();
    codeMap
        .addMappingsBuilder()
        .setSystem("local")
        .setCode("1")
        .setTargetSystem(targetSystem)
        .setTargetCode(targetCode);
    scenario.ledger.getTerminology(null).putCodeMap(ROOT, "clinic", codeMap.build());
  }
}
