package com.cireda.ledger.engine.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Fact;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchivePolicyTest {
  /** Each reading retracts the components that it lacks, and only the first is old enough. */
  @ParameterizedTest
  @CsvSource({"5, false, r0 r0#", "4, false, r0", "5, true, r0"})
  void archivesTheComponentRetractionOfASingleValueWithIt(
      int engineVersion, boolean hasWithdrawnComponent, String expectedIds) {
    var facts = new ArrayList<Fact>();
    for (int index = 0; index <= ArchivePolicy.MIN_KEPT_COUNT; index++) {
      var row = Fact.newBuilder().setSourceId("home").setPatientId("p").setRevision(2);
      facts.add(
          row.clone()
              .setRecordId("r" + index + "#")
              .setStatus(Fact.Status.RETRACTED)
              .setPrefix(true)
              .build());
      facts.add(
          row.setRecordId("r" + index)
              .setStatus(Fact.Status.ACTIVE)
              .setType(Fact.Type.VITAL)
              .setValidFrom(TimeUnit.DAYS.toMicros(index))
              .build());
    }
    if (hasWithdrawnComponent) {
      facts.add(facts.get(1).toBuilder().setRecordId("r0#1").setCode("x").setRevision(1).build());
    }

    assertThat(ArchivePolicy.selectRecords(facts, List.of(), engineVersion).keySet())
        .map(RecordKey::recordId)
        .containsExactlyInAnyOrder(expectedIds.split(" ", -1));
  }
}
