package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.service.query.ReadService;
import com.cireda.ledger.service.transaction.Principal;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class DirectionsAfterUpgradeTest {
  @Test
  void anEarlierOrderThatIsImportedWithDirectionsIsARedelivery() {
    var scenario = new ScenarioLedger(3, RuleBundles.readBundledSource());
    scenario.enrollMember("patient");
    Fact.Builder row =
        FactNotation.parseFact("earlier order rx:860975 9 source=clinic").toBuilder()
            .clearSystemTime();
    scenario.ingestBatch("clinic", List.of(row.build()), OptionalLong.empty());
    BundleUpgradeTest.upgradeCluster(scenario);
    row.setDirections("Twice daily").setFiling(Filing.getDefaultInstance());

    scenario.ingestBatch(
        "clinic",
        List.of(row.build(), row.setRecordId("later").setValidFrom(scenario.getTime()).build()),
        OptionalLong.empty());

    assertThat(
            scenario
                .ledger
                .getReads()
                .listFacts(
                    Principal.ROOT,
                    "patient",
                    new ReadService.FactFilter(true, OptionalLong.empty()),
                    ScenarioLedger.FIRST_PAGE)
                .items())
        .map(view -> view.fact().getDirections())
        .containsExactly("", "Twice daily");
  }
}
