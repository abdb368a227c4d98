package com.cireda.ledger.engine.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.SessionReport;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.SourceProgress;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A listener session that does not confirm a watermark in time. */
class WatermarksTest {
  private static final long WATERMARK = 100;
  private static final long LATE_TIME = TimeUnit.MINUTES.toMicros(6);

  private final Source.Builder source = Source.newBuilder();
  private String quarantineId;

  @BeforeEach
  void openTimeoutItem() {
    applyProgress(SourceProgress.newBuilder().setSessionReport(createReport()), 1);
    var heartbeat = SourceProgress.newBuilder().setWatermark(WATERMARK);
    applyProgress(heartbeat, 2);
    assertThat(applyProgress(heartbeat, TimeUnit.MINUTES.toMicros(4)).getQuarantinedList())
        .isEmpty();
    quarantineId = applyProgress(heartbeat, LATE_TIME).getQuarantined(0).getQuarantineId();
    assertThat(applyProgress(heartbeat, LATE_TIME + 1).getQuarantinedList()).isEmpty();
    assertThat(source.hasWatermark()).isFalse();
  }

  @Test
  void aLateConfirmationResolvesTheItem() {
    var confirmation =
        SourceProgress.newBuilder().setSessionReport(createReport().setDrainedThrough(WATERMARK));

    assertThat(applyProgress(confirmation, LATE_TIME + 2).getResolvedIdsList())
        .containsExactly(quarantineId);
    assertThat(source.getWatermark()).isEqualTo(WATERMARK);
  }

  @Test
  void resolvingTheItemEndsTheSession() {
    applyProgress(SourceProgress.newBuilder().addResolvedIds(quarantineId), LATE_TIME + 2);

    assertThat(source.getListenerSessionsList()).isEmpty();
    assertThat(source.getWatermark()).isEqualTo(WATERMARK);
  }

  private SourceProgress applyProgress(SourceProgress.Builder progress, long systemTime) {
    SourceProgress extended =
        Watermarks.applyStatements(
            progress.build(), source, EngineFeature.LATEST_VERSION, systemTime);
    Watermarks.raiseWatermark(source);
    return extended;
  }

  private static SessionReport.Builder createReport() {
    return SessionReport.newBuilder().setSessionId("session");
  }
}
