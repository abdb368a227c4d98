package com.cireda.ledger.service.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordLimitsTest {
  @ParameterizedTest
  @CsvSource({"15, false", "16, true"})
  void largeReportsReachTheLimitBeforeTheLogRefusesTheirEntry(
      int reportCount, boolean expectsViolation) {
    var entry = RecordHolders.newBuilder();
    Fact report = Fact.newBuilder().setDisplay("x".repeat(512 << 10)).build();
    entry.getReissuesBuilder().addAllReports(Collections.nCopies(reportCount, report));
    Fact next = Fact.newBuilder().setReissueRevision(2).setValue(1).build();
    assertThat(RecordLimits.findViolation(entry.build(), next) != null).isEqualTo(expectsViolation);
  }
}
