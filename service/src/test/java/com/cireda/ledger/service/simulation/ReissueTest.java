package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.query.ReadService;
import com.cireda.ledger.service.transaction.Principal;
import com.google.common.collect.Collections2;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReissueTest {
  /**
   * Each message is a status, a patient and a value, in the order of sending. F has a reissue
   * revision, P ranks below it, and C, D, W and X, which retracts the record's group, rank above
   * it. Patients a and c are one member. Each ? is an open quarantine item.
   */
  @ParameterizedTest
  @CsvSource({
    "Fa1 Da0 Fa2, a2",
    "Fa1 Da0 Fa1, a1?",
    "Da0 Fa1, a1?",
    "Da0 Fa1 Fa1, a1?",
    "Da0 Fa1 Fa2, a1a2??",
    "Da0 Fa1 Ca2, a2",
    "Da0 Fa1 Da0, ''",
    "Da0 Ca1 Fa2, a1a2?",
    "Wa0 Fb1, b1",
    "Wc0 Fa1, a1?",
    "Fa1 Xc0, ''",
    "Fa1 Xb0, ''",
    "Ca1 Xc0, ''",
    "Xc0 Ca1, a1",
    "Xc0 Fa1, a1?",
    "Fa1 Xc0 Fa1, a1?",
    "Fa1 Xa0 Fa2, a2",
    "Fa1 Xc0 Fa2 Xa0, ''",
    "Pa1 Da0 Fa1, a1",
    "Pa1 Fa2 Da0 Fa2, a2?",
    "Fa1 Da0 Fa2 Fa1, a2",
    "Fa1 Da0 Fa2 Fa3, a3",
    "Fa1 Da0 Fa2 Ca3, a3",
    "Fa1 Da0 Fa2 Ca3 Fa2, a3",
    "Fa1 Da0 Fa2 Cb3 Fa2, b3",
    "Fa1 Ca2 Da0 Fa3, a3",
    "Fa1 Ca2 Fa1, a2",
    "Fa1 Ca2 Fa3, a3",
    "Ca2 Fa2, a2",
    "Ca2 Fa1, a1a2?",
    "Fa1 Xa0 Ca2 Fa3, a3",
    "Fa1 Da0 Fa2 Da0, ''",
    "Fa1 Da0 Fa2 Da0 Fa2, a2?",
    "Fa1 Da0 Fa2 Fa3 Fa2, a3",
    "Fa1 Da0 Fa2 Fb3 Fa2, b3",
    "Fa1 Fa3 Da0 Fa2 Fa3, a2",
    "Fa1 Fb1 Wa0, b1",
    "Ca1 Cb1 Wa0, b1",
    "Fa1 Wa0 Fb1, b1",
    "Fa1 Wa0 Fa2, a2",
    "Fa1 Wa0 Fa1, a1?",
    "Fa1 Fb1 Wb0, ''",
    "Fa1 Wc0, ''",
    "Fa1 Fb1 Wc0, b1",
    "Fa1 Da0 Fb1, b1",
    "Fa1 Da0 Fb1 Fa1, b1"
  })
  void theResultIsTheSameInEveryArrivalOrder(String messages, String expected) {
    LabLedger fixture = LabLedger.create();
    Ledger ledger = fixture.ledger();
    Principal lab = fixture.lab();
    var sent = new ArrayList<Fact>();
    for (String message : messages.split(" ", -1)) {
      sent.add(createFact(message, 4L * sent.size()));
    }

    int orderCount = 0;
    for (List<Fact> order : Collections2.permutations(sent)) {
      String id = Integer.toString(orderCount++);
      var member = Member.newBuilder().setMemberId(id);
      member.getDemographicsBuilder().setName(id);
      List.of("a", "c")
          .forEach(patient ->
              member.addIdentifiersBuilder().setSourceId("lab").setPatientId(patient + id));
      ledger.getSetup().enrollMembers(ROOT, List.of(member.build()));
      for (Fact template : order) {
        var fact = template.toBuilder().setPatientId(template.getPatientId() + id);
        if (fact.getPrefix()) {
          fact.setRecordId(id + "/");
        } else {
          fact.setRecordId(id + "/result").setGroupPrefix(id + "/");
        }
        var batch =
            new IngestionService.Batch(
                "lab", List.of(fact.build()), OptionalLong.empty(), List.of(), List.of());
        ledger.getIngestion().ingestBatch(lab, "lab", _ -> batch);
      }
      List<Integer> indexes = order.stream().map(sent::indexOf).toList();
      assertThat(
              readValues(ledger, "a", id)
                  + readValues(ledger, "b", id)
                  + "?".repeat(countOpenItems(ledger, id)))
          .as("arrival order %s", indexes)
          .isEqualTo(expected);
    }
  }

  private static Fact createFact(String message, long time) {
    var fact =
        Fact.newBuilder()
            .setSourceId("lab")
            .setPatientId(message.substring(1, 2))
            .setValueText(message.substring(1));
    return switch (message.charAt(0)) {
      case 'P' -> fact.setRevision(100 + time).build();
      case 'F' -> fact.setRevision(200 + time).setReissueRevision(300 + time).build();
      case 'C' -> fact.setRevision(301 + time).build();
      case 'W' -> fact.setRevision(302 + time).setStatus(Fact.Status.REASSIGNED).build();
      case 'X' ->
          fact.setRevision(302 + time).setStatus(Fact.Status.RETRACTED).setPrefix(true).build();
      default -> fact.setRevision(302 + time).setStatus(Fact.Status.RETRACTED).build();
    };
  }

  private static int countOpenItems(Ledger ledger, String id) {
    return (int)
        ledger
            .getReads()
            .listQuarantined(ROOT, "lab", new PageRequest(OptionalLong.empty(), "", 1000))
            .items()
            .stream()
            .filter(item -> item.getCause().contains("'" + id + "/result'"))
            .count();
  }

  private static String readValues(Ledger ledger, String patient, String id) {
    var identifier = Identifier.newBuilder().setSourceId("lab").setPatientId(patient + id).build();
    return ledger
        .getReads()
        .listFacts(
            ROOT,
            identifier,
            new ReadService.FactFilter(false, OptionalLong.empty()),
            new PageRequest(OptionalLong.empty(), "", 10))
        .items()
        .stream()
        .map(view -> view.fact().getValueText())
        .sorted()
        .collect(Collectors.joining());
  }
}
