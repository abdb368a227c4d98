package com.cireda.ledger.simulator.history;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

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
    if (encoding == Encoding.IDENTITY) {
      return bytes;
    }
    // A stream copies the content several times, but only it handles an unknown size.
    if (Zstd.getFrameContentSize(bytes) > 0
        && Zstd.findFrameCompressedSize(bytes) == bytes.length) {
      return Zstd.decompress(bytes);
    }
    try (InputStream decoded =
        new ZstdInputStreamNoFinalizer(
            new ByteArrayInputStream(bytes), RecyclingBufferPool.INSTANCE)) {
      return decoded.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot decode a body with encoding " + encoding, e);
    }
  }

  public Body compress() {
    return encoding == Encoding.IDENTITY && bytes.length > COMPRESSION_THRESHOLD_BYTES
        ? new Body(format, Encoding.ZSTD, Zstd.compress(bytes, 1))
        : this;
  }
}
