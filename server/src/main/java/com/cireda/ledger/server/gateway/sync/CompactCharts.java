package com.cireda.ledger.server.gateway.sync;

import com.cireda.ledger.core.model.ChartCheckpoint;
import com.cireda.ledger.core.service.RenderedCharts;
import com.cireda.ledger.core.storage.ByteCache;
import com.cireda.ledger.core.storage.ByteSpan;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.WireWriter;
import com.cireda.ledger.core.summary.ChartState;
import com.cireda.ledger.core.view.ChartSection;
import com.cireda.ledger.core.view.ChartSummary;
import com.cireda.ledger.core.view.ChartSummary.Validity;
import com.cireda.ledger.core.view.ChartView;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.server.gateway.format.CachedCharts;
import com.cireda.ledger.server.gateway.format.CheckpointQueue;
import com.google.protobuf.CodedOutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Renders charts as {@link Wire.Chart}. Digests are cached apart from the charts, because a reply
 * to a device that holds a chart needs only its digest. Thread-safe.
 */
final class CompactCharts {
  /** The SHA-256 of a rendered chart, and its bytes unless the device holds them. */
  @SuppressWarnings("ArrayRecordComponent")
  record Rendering(byte[] digest, ByteSpan content) {}

  /** The tag, length and group of an item, at most. */
  private static final int ITEM_OVERHEAD_BYTES = 10;

  private final CachedCharts cache;

  /** By member, a chart's validity and digest. */
  private final ByteCache digests;

  CompactCharts(ByteCache states, ByteCache digests, CheckpointQueue checkpoints) {
    cache =
        new CachedCharts(
            states, fact -> WireMessages.encodeFact(fact).build().toByteArray(), checkpoints);
    this.digests = digests;
  }

  CachedCharts getCache() {
    return cache;
  }

  private static ByteSpan encodeChart(ChartSummary summary) {
    int itemCount =
        summary.sections().values().stream().mapToInt(section -> section.items().size()).sum();
    var output = new WireWriter(summary.countBytes() + ITEM_OVERHEAD_BYTES * itemCount + 64);
    summary
        .sections()
        .forEach((name, section) -> {
          int start = output.beginField(getFieldNumber(name));
          section.items().forEach(item -> writeItem(item, output));
          output.putVarint(Wire.Chart.Section.OMITTED_COUNT_FIELD_NUMBER, section.omittedCount());
          output.putVarint(
              Wire.Chart.Section.INCOMPLETE_FIELD_NUMBER, section.isIncomplete() ? 1 : 0);
          output.endField(start);
        });
    return output.toSpan();
  }

  private static void writeItem(ChartSummary.Item item, WireWriter output) {
    output.putHeader(
        Wire.Chart.Section.ITEMS_FIELD_NUMBER,
        item.content().getLength()
            + CodedOutputStream.computeUInt32Size(Wire.Fact.GROUP_FIELD_NUMBER, item.group())
            + (item.isDisputed()
                ? CodedOutputStream.computeBoolSize(Wire.Fact.DISPUTED_FIELD_NUMBER, true)
                : 0));
    output.appendBytes(item.content());
    // The field has presence, so zero is written too.
    output.appendVarint(Wire.Fact.GROUP_FIELD_NUMBER << 3);
    output.appendVarint(item.group());
    output.putVarint(Wire.Fact.DISPUTED_FIELD_NUMBER, item.isDisputed() ? 1 : 0);
  }

  private static int getFieldNumber(ChartSection section) {
    return switch (section) {
      case MEDICATIONS -> Wire.Chart.MEDICATIONS_FIELD_NUMBER;
      case ALLERGIES -> Wire.Chart.ALLERGIES_FIELD_NUMBER;
      case CONDITIONS -> Wire.Chart.CONDITIONS_FIELD_NUMBER;
      case RESULTS -> Wire.Chart.RESULTS_FIELD_NUMBER;
      case VITALS -> Wire.Chart.VITALS_FIELD_NUMBER;
    };
  }

  /** The charts of one reply. For one thread at a time. */
  final class Reply implements RenderedCharts {
    private final Predicate<byte[]> isDigestHeld;
    private final Map<String, byte[]> currentDigests = new HashMap<>();

    Reply(Predicate<byte[]> isDigestHeld) {
      this.isDigestHeld = isDigestHeld;
    }

    @Override
    public boolean isHeldByDevice(String memberId, Predicate<Validity> isCurrent) {
      byte[] cached = digests.get(Keys.encode(memberId), true);
      if (cached == null || !isCurrent.test(Validity.read(ByteBuffer.wrap(cached)))) {
        return false;
      }
      byte[] digest = Arrays.copyOfRange(cached, Validity.BYTES, cached.length);
      currentDigests.put(memberId, digest);
      return isDigestHeld.test(digest);
    }

    Rendering renderChart(String memberId, ChartView view) {
      byte[] digest = currentDigests.get(memberId);
      if (view.summary() == null) {
        return new Rendering(Objects.requireNonNull(digest), ByteSpan.EMPTY);
      }
      ByteSpan content = encodeChart(view.summary().encodeItems(getEncoder()));
      if (digest == null) {
        MessageDigest hasher = CompactFormat.createDigest();
        hasher.update(content.data(), content.start(), content.getLength());
        digest = hasher.digest();
        ByteBuffer entry = ByteBuffer.allocate(Validity.BYTES + digest.length);
        digests.put(
            Keys.encode(memberId), view.summary().validity().write(entry).put(digest).array());
      }
      return new Rendering(digest, content);
    }

    @Override
    public ChartSummary.ItemEncoder getEncoder() {
      return cache.getEncoder();
    }

    @Override
    public @Nullable ChartState findState(String memberId) {
      return cache.findState(memberId);
    }

    @Override
    public void putState(String memberId, ChartState state) {
      cache.putState(memberId, state);
    }

    @Override
    public @Nullable BiConsumer<String, ChartCheckpoint> findCheckpointWriter() {
      return cache.findCheckpointWriter();
    }
  }
}
