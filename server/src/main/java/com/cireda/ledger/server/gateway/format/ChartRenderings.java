package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.core.service.RenderedCharts;
import com.cireda.ledger.core.service.RenderedVersions;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.storage.ByteCache;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.view.ChartSummary;
import com.cireda.ledger.core.view.ChartView;
import com.cireda.ledger.protocol.CompactFormat;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest chart of each member in one representation. Digests are cached apart from contents,
 * because a reply to a device that holds the chart needs only its digest. Thread-safe.
 */
public final class ChartRenderings {
  /** The SHA-256 of a rendered chart, and its bytes unless the device holds them. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Rendering(byte[] digest, byte[] content) {}

  private static final byte[] NO_BYTES = new byte[0];

  /** By member: the summary's three times, and the digest. */
  private final ByteCache headers;

  private final ByteCache contentsByDigest;
  private final Function<ChartSummary, byte[]> renderer;
  private volatile boolean isUsed;

  public ChartRenderings(
      ByteCache headers, ByteCache contentsByDigest, Function<ChartSummary, byte[]> renderer) {
    this.headers = headers;
    this.contentsByDigest = contentsByDigest;
    this.renderer = renderer;
  }

  /** Whether a request has needed a chart in this representation. */
  public boolean isUsed() {
    return isUsed;
  }

  public Rendering addSummary(String memberId, ChartSummary summary) {
    isUsed = true;
    byte[] content = renderer.apply(summary);
    byte[] digest = CompactFormat.createDigest().digest(content);
    if (contentsByDigest.get(digest, true) == null) {
      contentsByDigest.put(digest, content);
    }
    headers.put(
        Keys.encode(memberId),
        ByteBuffer.allocate(3 * Long.BYTES + digest.length)
            .putLong(summary.asOf())
            .putLong(summary.validUntil())
            .putLong(summary.rulesActivatedAt())
            .put(digest)
            .array());
    return new Rendering(digest, content);
  }

  /**
   * Returns null unless the cached chart is that of {@code snapshot}. No fact may follow {@code
   * changedAt}.
   */
  public byte @Nullable [] findDigest(String memberId, long changedAt, Snapshot snapshot) {
    byte[] cached = headers.get(Keys.encode(memberId), true);
    if (cached == null) {
      return null;
    }
    ByteBuffer header = ByteBuffer.wrap(cached);
    long summarizedAt = header.getLong();
    long validUntil = header.getLong();
    long rulesActivatedAt = header.getLong();
    return changedAt <= summarizedAt
            && summarizedAt <= snapshot.asOf()
            && snapshot.asOf() < validUntil
            && rulesActivatedAt == snapshot.getEnvironment().rulesActivatedAt()
        ? Arrays.copyOfRange(cached, header.position(), cached.length)
        : null;
  }

  /** {@code isHeldByDevice} tests a digest. */
  public ReplyCharts beginReply(Predicate<byte[]> isHeldByDevice) {
    return new ReplyCharts(isHeldByDevice);
  }

  /** The charts of one reply. For one thread at a time. */
  public final class ReplyCharts implements RenderedCharts {
    private final Predicate<byte[]> isHeldByDevice;
    private final Map<String, Rendering> renderingsByMember = new HashMap<>();
    private long heldBytes;

    private ReplyCharts(Predicate<byte[]> isHeldByDevice) {
      this.isHeldByDevice = isHeldByDevice;
    }

    @Override
    public boolean tryHoldChart(String memberId, long changedAt, Snapshot snapshot) {
      byte[] digest = findDigest(memberId, changedAt, snapshot);
      if (digest == null || heldBytes > RenderedVersions.MAX_HELD_BYTES) {
        return false;
      }
      byte[] content = isHeldByDevice.test(digest) ? NO_BYTES : contentsByDigest.get(digest, true);
      if (content != null) {
        heldBytes += content.length;
        renderingsByMember.put(memberId, new Rendering(digest, content));
      }
      return content != null;
    }

    public Rendering getRendering(String memberId, ChartView view) {
      return view.summary() == null
          ? Objects.requireNonNull(renderingsByMember.get(memberId))
          : addSummary(memberId, view.summary());
    }
  }
}
