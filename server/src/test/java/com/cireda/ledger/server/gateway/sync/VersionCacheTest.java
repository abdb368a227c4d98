package com.cireda.ledger.server.gateway.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.event.FlatRecommendation;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.storage.ByteCache;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.server.gateway.format.AdviceWriter;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.OutputBuffer;
import com.cireda.ledger.service.view.Advice;
import com.cireda.ledger.service.view.RecommendationView;
import com.cireda.ledger.service.view.Staleness;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class VersionCacheTest {
  private static final RecommendationVersion VERSION =
      RecommendationVersion.newBuilder().setMemberId("m").setRuleId("r").setVersion(1).build();

  private long divergenceCount;
  private final VersionCache cache = new VersionCache(() -> divergenceCount);

  @Test
  void cachesTakeASmallerShareOfASmallHeap() {
    assertThat(VersionCache.computeSharedBytes(256L << 20)).isEqualTo(32L << 20);
    assertThat(VersionCache.computeSharedBytes(1L << 30)).isLessThan(300L << 20);
    assertThat(VersionCache.computeSharedBytes(6L << 30)).isEqualTo(6L << 30);
  }

  @Test
  void aCachedVersionDoesNotRepeatALongListOfSources() {
    RecommendationVersion.Builder version = VERSION.toBuilder();
    for (int number = 0; number < 200; number++) {
      version.addWatermarksBuilder().setSourceId("pharmacy-" + number).setTime(1_000_000L * number);
    }
    var versions = new CompactVersions(new ByteCache(1 << 20, 1));

    byte[] entry = versions.addEntry(version.build());

    assertThat(entry.length).isLessThan(300);
    assertThat(versions.measureVersion(entry))
        .isEqualTo(WireMessages.encodeVersion(version.build()).getSerializedSize())
        .isGreaterThan(2500);
  }

  @Test
  void contentFromBeforeADivergenceIsReadAgain() throws IOException {
    AdviceWriter slowWriter = cache.createWriter();
    renderVersion(cache.createWriter(), "diverged");
    assertThat(needsContent()).isFalse();

    divergenceCount++;
    assertThat(needsContent()).isTrue();
    renderVersion(slowWriter, "diverged");
    assertThat(needsContent()).isTrue();

    assertThat(renderVersion(cache.createWriter(), "rebuilt")).contains("rebuilt");
    assertThat(needsContent()).isFalse();
  }

  private boolean needsContent() {
    var ids = new ArrayList<>(List.of(VersionId.of(VERSION)));
    cache.createWriter().removeRendered(ids);
    return !ids.isEmpty();
  }

  private static String renderVersion(AdviceWriter writer, String summary) throws IOException {
    var staleness = new Staleness(List.of(), List.of(), false, 0);
    var view =
        new RecommendationView(
            VersionId.of(VERSION),
            VERSION.toBuilder().setSummary(summary).build(),
            FlatRecommendation.of(RecommendationState.getDefaultInstance()),
            RecommendationView.Disposition.OPEN,
            staleness);
    var advice =
        new Advice(
            Member.getDefaultInstance(),
            new Freshness(List.of(), 0, 0),
            staleness,
            OptionalLong.empty(),
            List.of(),
            List.of(view));
    var output = new OutputBuffer(0);
    JsonWriter.writeDocument(output, json -> writer.writeAdvice(json, advice));
    return output.toString(UTF_8);
  }
}
