package com.cireda.ledger.client.transport;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Decodes the zstd content coding. */
public final class Compression {
  private Compression() {}

  /** Throws {@link UncheckedIOException} if {@code frames} is malformed. */
  public static byte[] decompressBytes(byte[] frames) {
    try {
      // A stream copies the content several times, but only it handles an unknown size.
      long size = frames.length == 0 ? 0 : Zstd.getFrameContentSize(frames);
      return size > 0 && Zstd.findFrameCompressedSize(frames) == frames.length
          ? Zstd.decompress(frames, Math.toIntExact(size))
          : decompressStream(frames);
    } catch (IOException | ZstdException e) {
      throw new UncheckedIOException(new IOException("The body is not valid zstd data", e));
    }
  }

  private static byte[] decompressStream(byte[] frames) throws IOException {
    try (InputStream input = openDecoder(new ByteArrayInputStream(frames))) {
      return input.readAllBytes();
    }
  }

  public static InputStream openDecoder(InputStream frames) {
    try {
      return new ZstdInputStreamNoFinalizer(frames, RecyclingBufferPool.INSTANCE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
