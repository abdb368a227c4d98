package com.cireda.ledger.server.gateway.sync;

import com.cireda.ledger.engine.storage.ByteCache;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.summary.ChartState;
import com.cireda.ledger.engine.summary.ChartSummary;
import com.cireda.ledger.engine.summary.ChartSummary.Validity;
import com.cireda.ledger.model.ChartCheckpoint;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.server.gateway.format.CheckpointQueue;
import com.cireda.ledger.service.advice.RenderedCharts;
import com.cireda.ledger.service.advice.RenderedVersions;
import com.cireda.ledger.service.view.ChartView;
import com.google.common.collect.Iterators;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Caches charts as they are sent, so that a reply copies an unchanged one. Digests are also cached
 * apart, because a reply to a device that holds a chart needs only its digest. Thread-safe.
 */
final class CompactCharts {
  /** The SHA-256 of a {@link Wire.Chart}, and its bytes unless the device holds them. */
  @SuppressWarnings("ArrayRecordComponent")
  record Rendering(byte[] digest, ByteSpan content, long expiresAt) {}

  /** The validity and the digest, with which the values of both caches start. */
  private static final int HEAD_BYTES = Validity.BYTES + CompactFormat.DIGEST_BYTES;

  private static final int CONTENT_OFFSET = HEAD_BYTES + 3 * Integer.BYTES;

  /**
   * A grown entry is overwritten only if it fits, and otherwise brings the next eviction closer.
   */
  private static final int ENTRY_UNIT_BYTES = 1024;

  /**
   * By member: the head, {@link ChartSummary#countBytes}, the lengths of the state and the content,
   * the content, the state without its items' contents, and padding.
   */
  private final ByteCache entries;

  private final ByteCache heads;
  private final CheckpointQueue checkpoints;
  private volatile boolean isUsed;

  CompactCharts(ByteCache entries, ByteCache heads, CheckpointQueue checkpoints) {
    this.entries = entries;
    this.heads = heads;
    this.checkpoints = checkpoints;
  }

  /** Whether a sync has needed a chart in this representation. */
  boolean isUsed() {
    return isUsed;
  }

  private static Rendering renderSummary(ChartSummary summary) {
    ByteSpan content = ChartColumns.encodeChart(summary);
    MessageDigest digest = CompactFormat.createDigest();
    digest.update(content.data(), content.start(), content.getLength());
    return new Rendering(digest.digest(), content, summary.validity().validUntil());
  }

  private static byte[] getDigest(byte[] head) {
    return Arrays.copyOfRange(head, Validity.BYTES, HEAD_BYTES);
  }

  private static ByteSpan getContent(byte[] entry) {
    int length = ByteBuffer.wrap(entry).getInt(CONTENT_OFFSET - Integer.BYTES);
    return new ByteSpan(entry, CONTENT_OFFSET, CONTENT_OFFSET + length);
  }

  /** The charts of one reply, at one system time. For one thread at a time. */
  final class Reply implements RenderedCharts {
    private final @Nullable Predicate<byte[]> isDigestHeld;
    private final Map<String, Rendering> renderings = new HashMap<>();
    private long retainedBytes;

    /** {@code isDigestHeld} is null if the device holds nothing. */
    Reply(@Nullable Predicate<byte[]> isDigestHeld) {
      this.isDigestHeld = isDigestHeld;
    }

    @Override
    public OptionalInt findRendering(String memberId, Predicate<Validity> isCurrent) {
      byte[] key = Keys.encode(memberId);
      byte[] head = isDigestHeld == null ? null : heads.get(key, true);
      if (head != null
          && isCurrent.test(Validity.read(ByteBuffer.wrap(head)))
          && tryRetainHeld(memberId, head)) {
        // The chart's next change needs the entry.
        entries.retain(key);
        return OptionalInt.of(0);
      }
      byte[] entry = entries.get(key, true);
      if (entry == null || !isCurrent.test(Validity.read(ByteBuffer.wrap(entry)))) {
        return OptionalInt.empty();
      }
      if (tryRetainHeld(memberId, entry)) {
        heads.put(key, new ByteSpan(entry, 0, HEAD_BYTES));
        return OptionalInt.of(0);
      }
      return tryRetain(memberId, entry)
          ? OptionalInt.of(ByteBuffer.wrap(entry).getInt(HEAD_BYTES))
          : OptionalInt.empty();
    }

    Rendering renderChart(String memberId, ChartView view) {
      Rendering retained = renderings.get(memberId);
      return retained != null ? retained : renderSummary(Objects.requireNonNull(view.summary()));
    }

    @Override
    public ChartSummary.ItemEncoder getEncoder() {
      return ChartColumns.ENCODER;
    }

    @Override
    public @Nullable ChartState findState(String memberId) {
      byte[] entry = entries.get(Keys.encode(memberId), true);
      if (entry == null) {
        return null;
      }
      ByteSpan content = getContent(entry);
      int stateBytes = ByteBuffer.wrap(entry).getInt(HEAD_BYTES + Integer.BYTES);
      return new ChartState(Arrays.copyOfRange(entry, content.end(), content.end() + stateBytes))
          .replaceContents(ChartColumns.decodeItems(content).iterator());
    }

    @Override
    public void putState(String memberId, ChartState state) {
      isUsed = true;
      ChartSummary summary = state.toSummary(getEncoder());
      Rendering rendering = renderSummary(summary);
      int contentBytes = rendering.content().getLength();
      byte[] remainder = state.replaceContents(Iterators.cycle(ByteSpan.EMPTY)).getBytes();
      int unitCount =
          Math.ceilDiv(CONTENT_OFFSET + contentBytes + remainder.length, ENTRY_UNIT_BYTES);
      byte[] entry =
          state
              .getValidity()
              .write(ByteBuffer.allocate(unitCount * ENTRY_UNIT_BYTES))
              .put(rendering.digest())
              .putInt(summary.countBytes())
              .putInt(remainder.length)
              .putInt(contentBytes)
              .put(rendering.content().data(), rendering.content().start(), contentBytes)
              .put(remainder)
              .array();
      byte[] key = Keys.encode(memberId);
      entries.put(key, entry);
      heads.put(key, new ByteSpan(entry, 0, HEAD_BYTES));
      var _ = tryRetain(memberId, entry);
    }

    @Override
    public @Nullable BiConsumer<String, ChartCheckpoint> findCheckpointWriter() {
      return checkpoints.findWriter();
    }

    private boolean tryRetainHeld(String memberId, byte[] head) {
      byte[] digest = getDigest(head);
      if (isDigestHeld == null || !isDigestHeld.test(digest)) {
        return false;
      }
      renderings.put(
          memberId,
          new Rendering(digest, ByteSpan.EMPTY, Validity.read(ByteBuffer.wrap(head)).validUntil()));
      return true;
    }

    private boolean tryRetain(String memberId, byte[] entry) {
      if (retainedBytes > RenderedVersions.MAX_HELD_BYTES) {
        return false;
      }
      retainedBytes += entry.length;
      renderings.put(
          memberId,
          new Rendering(
              getDigest(entry),
              getContent(entry),
              Validity.read(ByteBuffer.wrap(entry)).validUntil()));
      return true;
    }
  }
}
