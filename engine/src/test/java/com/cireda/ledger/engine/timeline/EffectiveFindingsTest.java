package com.cireda.ledger.engine.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EffectiveFindingsTest {
  @Test
  void aRetractionExaminesOnlyItsOwnFindingAmongEqualReadings() {
    var findings =
        new EffectiveFindings(
            IntStream.rangeClosed(1, 1000)
                .mapToObj(sequence -> createFinding(sequence, 70, sequence))
                .toList());

    assertThat(findings.listCandidates(createObservation(70, 500).build()))
        .map(Fact::getRecordId)
        .containsExactly("tablet/500");
  }

  @Test
  void theIndexesSelectWhatAScanDoes() {
    var random = new Random(1);
    var all = new ArrayList<Fact>();
    var indexed = new EffectiveFindings(all);
    for (int sequence = 1; sequence <= 1500; sequence++) {
      Fact.Builder stated = createObservation(random.nextInt(20), random.nextInt(4));
      if (random.nextInt(4) == 0) {
        stated.setRecordId("tablet/" + random.nextInt(sequence));
      }
      var retraction =
          new FindingRetraction(
              Action.newBuilder().setSequence(sequence).setObservation(stated).build(),
              "tablet",
              "nurse");
      List<Fact> candidates = indexed.listCandidates(stated.build());
      List<Fact> carriers = retraction.listCarriers(all);
      assertThat(retraction.listCarriers(candidates)).isEqualTo(carriers);
      assertThat(retraction.findLegacyMatch(candidates)).isEqualTo(retraction.findLegacyMatch(all));

      Fact finding = createFinding(sequence, random.nextInt(20), 1 + random.nextInt(3));
      Fact added =
          random.nextInt(4) == 0 ? FindingMarkers.markPossible(finding, "m", sequence) : finding;
      if (!carriers.isEmpty() && random.nextBoolean()) {
        String recordId = FindingMarkers.getFinding(carriers.getFirst()).getRecordId();
        assertThat(indexed.isDisputed(recordId))
            .isEqualTo(
                all.stream()
                    .map(Fact::getQuarantineId)
                    .anyMatch(FindingMarkers.formatDisputeId(recordId)::equals));
        if (random.nextBoolean()) {
          added =
              FindingMarkers.markRetractable(
                  carriers.getFirst(), retraction.formatDisputeId(), sequence);
        } else {
          List<Fact> expected =
              all.stream().filter(fact -> FindingMarkers.concernsFinding(fact, recordId)).toList();
          assertThat(indexed.removeFinding(recordId)).isEqualTo(expected);
          all.removeAll(expected);
        }
      }
      all.add(added);
      indexed.addFact(added);
    }
  }

  private static Fact createFinding(int sequence, int value, long time) {
    Action.Builder action =
        Action.newBuilder().setSequence(sequence).setObservation(createObservation(value, time));
    return Findings.createFact(action.build(), "tablet", "nurse", 0, 1000, 5).build();
  }

  private static Fact.Builder createObservation(int value, long time) {
    return Fact.newBuilder()
        .setType(Fact.Type.VITAL)
        .setCode("29463-7")
        .setValue(value)
        .setValidFrom(time);
  }
}
