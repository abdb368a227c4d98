package com.cireda.ledger.engine.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.FormerReading;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormerReadingsTest {
  private static final int UPGRADE_TIME = 10;

  @ParameterizedTest
  @CsvSource({"uncoded, 9, true", "other, 9, false", "uncoded, 10, false"})
  void onlyTheFormerReadingFromBeforeTheUpgradeIsReplaced(
      String storedCode, long storedAt, boolean isReplaced) {
    Fact former = Fact.newBuilder().setRecordId("r").setRevision(1).setCode("uncoded").build();
    Fact stored = former.toBuilder().setCode(storedCode).setSystemTime(storedAt).build();
    Fact current =
        former.toBuilder()
            .setCode("Peanut")
            .setSystemTime(20)
            .setFormerReading(
                FormerReading.newBuilder()
                    .setDigest(FormerReadings.computeDigest(former))
                    .setStoredBefore(UPGRADE_TIME))
            .build();
    var history = new RecordHistory(0, EngineFeature.LATEST_VERSION);
    history.add(stored);
    history.add(current);

    assertThat(history.isEffective(current)).isTrue();
    assertThat(history.isEffective(stored)).isEqualTo(!isReplaced);
    assertThat(history.isContradicted(current)).isEqualTo(!isReplaced);
  }
}
