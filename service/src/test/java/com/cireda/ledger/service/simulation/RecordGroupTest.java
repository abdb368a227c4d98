package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.query.ReadService;
import com.cireda.ledger.service.transaction.Principal;
import com.google.common.collect.Collections2;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordGroupTest {
  /**
   * Each row is a kind, a patient and a revision. G is a record of the group, X retracts the
   * prefix, and P is a record whose id is the prefix itself. A ! follows a contradicted row.
   */
  @ParameterizedTest
  @CsvSource({
    "Ga1 Pa2, Ga1 Pa2",
    "Ga1 Pb2, Ga1 Pb2",
    "Ga2 Xa1 Pa3, Ga2 Pa3",
    "Ga1 Xa2 Ga2, Ga2",
    "Ga1 Xb2 Gb2, Gb2",
    "Ga1 Xb2 Ga2, Ga2",
    "Ga1 Xa2 Ga2 Xb3, ''"
  })
  void onlyAPrefixRetractionWithdrawsAndOnlyLowerRevisions(String rows, String expected) {
    LabLedger fixture = LabLedger.create();
    Ledger ledger = fixture.ledger();
    Principal lab = fixture.lab();

    int orderCount = 0;
    for (List<String> order : Collections2.permutations(List.of(rows.split(" ", -1)))) {
      String prefix = "order-" + orderCount++ + "/";
      for (String row : order) {
        var batch =
            new IngestionService.Batch(
                "lab",
                List.of(createFact(row, prefix)),
                OptionalLong.empty(),
                List.of(),
                List.of());
        ledger.getIngestion().ingestBatch(lab, "lab", _ -> batch);
      }
      assertThat(readRows(ledger, prefix)).as("arrival order %s", order).isEqualTo(expected);
    }
  }

  private static Fact createFact(String row, String prefix) {
    var fact =
        Fact.newBuilder()
            .setSourceId("lab")
            .setPatientId(prefix + row.charAt(1))
            .setRecordId(prefix)
            .setRevision(Long.parseLong(row.substring(2)))
            .setValueText(row);
    return switch (row.charAt(0)) {
      case 'G' -> fact.setRecordId(prefix + "result").setGroupPrefix(prefix).build();
      case 'X' -> fact.setStatus(Fact.Status.RETRACTED).setPrefix(true).build();
      default -> fact.build();
    };
  }

  private static String readRows(Ledger ledger, String prefix) {
    var rows = new ArrayList<String>();
    for (String patient : List.of("a", "b")) {
      ledger
          .getReads()
          .listFacts(
              ROOT,
              Identifier.newBuilder().setSourceId("lab").setPatientId(prefix + patient).build(),
              new ReadService.FactFilter(false, OptionalLong.empty()),
              new PageRequest(OptionalLong.empty(), "", 10))
          .items()
          .forEach(view -> rows.add(view.fact().getValueText() + (view.contradicted() ? "!" : "")));
    }
    return String.join(" ", rows.stream().sorted().toList());
  }
}
