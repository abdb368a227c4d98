package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/**
 * A member's chart as a package carries it. Every replica computes the same one for a system time.
 *
 * @param expiresAt the first system time at which time alone may change it
 * @param digest the SHA-256 of {@code content}
 * @param content a serialized {@link Wire.Chart}
 * @param itemBytes the size of its items if they shared nothing
 */
@SuppressWarnings("ArrayRecordComponent")
public record EncodedChart(long expiresAt, byte[] digest, ByteSpan content, int itemBytes) {
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES + CompactFormat.DIGEST_BYTES;

  public static EncodedChart of(ChartSummary summary, long expiresAt) {
    ByteSpan content = ChartColumns.encodeChart(summary);
    MessageDigest digest = CompactFormat.createDigest();
    digest.update(content.data(), content.start(), content.getLength());
    return new EncodedChart(expiresAt, digest.digest(), content, summary.countBytes());
  }

  /** Decodes a result of {@link #toRow}, without copying the content. */
  public static EncodedChart ofRow(ByteSpan row) {
    ByteBuffer input = ByteBuffer.wrap(row.data(), row.start(), HEADER_BYTES);
    byte[] digest = new byte[CompactFormat.DIGEST_BYTES];
    return new EncodedChart(
        input.get(digest).getLong(),
        digest,
        new ByteSpan(row.data(), row.start() + HEADER_BYTES, row.end()),
        input.getInt());
  }

  public byte[] toRow() {
    return ByteBuffer.allocate(HEADER_BYTES + content.getLength())
        .put(digest)
        .putLong(expiresAt)
        .putInt(itemBytes)
        .put(content.data(), content.start(), content.getLength())
        .array();
  }

  public ChartSummary decodeSummary() {
    return ChartColumns.decodeChart(content);
  }

  /** Returns what a reply needs if its device holds this chart. */
  public EncodedChart removeContent() {
    return new EncodedChart(expiresAt, digest, ByteSpan.EMPTY, 0);
  }
}
