package com.cireda.ledger.simulator.history;

import com.cireda.ledger.client.transport.Compression;
import com.github.luben.zstd.Zstd;

/** An HTTP body in the content encoding in which it was transferred. The bytes are not copied. */
@SuppressWarnings("ArrayRecordComponent")
public record Body(Format format, Encoding encoding, byte[] bytes) {
  public static final Body EMPTY = of(new byte[0]);

  private static final int COMPRESSION_THRESHOLD_BYTES = 512;

  /** The syntax of the uncompressed content. */
  public enum Format {
    JSON,
    /** A message of {@code sync.proto}. */
    COMPACT,
    /** The fields of a sync that the checker needs when it does not verify the packages. */
    CONDENSED
  }

  /** The supported values of {@code Content-Encoding}. */
  public enum Encoding {
    IDENTITY,
    ZSTD
  }

  public static Body of(byte[] bytes) {
    return of(Format.JSON, bytes);
  }

  public static Body of(Format format, byte[] bytes) {
    return new Body(format, Encoding.IDENTITY, bytes);
  }

  /** Returns the uncompressed content. */
  public byte[] decode() {
    return encoding == Encoding.IDENTITY ? bytes : Compression.decompressBytes(bytes);
  }

  public Body compress() {
    return encoding == Encoding.IDENTITY && bytes.length > COMPRESSION_THRESHOLD_BYTES
        ? new Body(format, Encoding.ZSTD, Zstd.compress(bytes, 1))
        : this;
  }
}
