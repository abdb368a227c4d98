package com.cireda.ledger.client.transport;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/** zstd with pooled contexts, since creating one costs as much as a small body. Thread-safe. */
public final class Compression {
  private static final int POOL_SIZE = Runtime.getRuntime().availableProcessors();
  private static final Queue<ZstdCompressCtx> COMPRESSORS = new ArrayBlockingQueue<>(POOL_SIZE);
  private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ArrayBlockingQueue<>(POOL_SIZE);

  private Compression() {}

  public static byte[] compressBytes(byte[] content, int level) {
    ZstdCompressCtx context =
        Objects.requireNonNullElseGet(COMPRESSORS.poll(), ZstdCompressCtx::new);
    try {
      return context.setLevel(level).compress(content);
    } finally {
      if (!COMPRESSORS.offer(context)) {
        context.close();
      }
    }
  }

  /** Throws {@link UncheckedIOException} if {@code frames} is malformed. */
  public static byte[] decompressBytes(byte[] frames) {
    try {
      // A stream copies the content several times, but only it handles an unknown size.
      long size = frames.length == 0 ? 0 : Zstd.getFrameContentSize(frames);
      return size > 0 && Zstd.findFrameCompressedSize(frames) == frames.length
          ? decompressFrame(frames, Math.toIntExact(size))
          : decompressStream(frames);
    } catch (IOException | ZstdException e) {
      throw new UncheckedIOException(new IOException("The body is not valid zstd data", e));
    }
  }

  private static byte[] decompressFrame(byte[] frame, int contentBytes) {
    ZstdDecompressCtx context =
        Objects.requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
    try {
      return context.decompress(frame, contentBytes);
    } finally {
      if (!DECOMPRESSORS.offer(context)) {
        context.close();
      }
    }
  }

  private static byte[] decompressStream(byte[] frames) throws IOException {
    try (InputStream input =
        new ZstdInputStreamNoFinalizer(
            new ByteArrayInputStream(frames), RecyclingBufferPool.INSTANCE)) {
      return input.readAllBytes();
    }
  }
}
