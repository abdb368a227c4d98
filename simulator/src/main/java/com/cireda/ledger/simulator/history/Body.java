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
public record Body(Encoding encoding, byte[] bytes) {
  public static final Body EMPTY = of(new byte[0]);

  private static final int COMPRESSION_THRESHOLD_BYTES = 512;

  /** The supported values of {@code Content-Encoding}. */
  public enum Encoding {
    IDENTITY(0),
    ZSTD(2);

    /** The value in a history file. */
    final int code;

    Encoding(int code) {
      this.code = code;
    }

    static Encoding of(int code) {
      return code == ZSTD.code ? ZSTD : IDENTITY;
    }
  }

  public static Body of(byte[] bytes) {
    return new Body(Encoding.IDENTITY, bytes);
  }

  /** Returns the uncompressed content. */
  public byte[] decode() {
    var encoded = new ByteArrayInputStream(bytes);
    try (InputStream decoded =
        switch (encoding) {
          case IDENTITY -> encoded;
          case ZSTD -> new ZstdInputStreamNoFinalizer(encoded, RecyclingBufferPool.INSTANCE);
        }) {
      return decoded.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot decode a body with encoding " + encoding, e);
    }
  }

  Body compress() {
    return encoding == Encoding.IDENTITY && bytes.length > COMPRESSION_THRESHOLD_BYTES
        ? new Body(Encoding.ZSTD, Zstd.compress(bytes, 1))
        : this;
  }
}
