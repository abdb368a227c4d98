package com.cireda.ledger.log.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Zstd with reused contexts, because creating one costs more than a sync's entry does. They are
 * pooled instead of thread-local, since callers may be virtual threads.
 */
final class PartsCodec {
  /** Skips the entropy coding of literals, which every node would have to decode. */
  private static final int COMPRESSION_LEVEL = -1;

  private static final Deque<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedDeque<>();
  private static final Deque<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedDeque<>();

  private PartsCodec() {}

  /** Returns one frame with the bytes of {@code source} from {@code offset} on. */
  static ByteBuffer compressBytes(byte[] source, int offset) {
    int byteCount = source.length - offset;
    byte[] frame = new byte[(int) Zstd.compressBound(byteCount)];
    ZstdCompressCtx context =
        Objects.requireNonNullElseGet(
            COMPRESSORS.pollFirst(), () -> new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL));
    int frameBytes = context.compressByteArray(frame, 0, frame.length, source, offset, byteCount);
    COMPRESSORS.addFirst(context);
    return ByteBuffer.wrap(frame, 0, frameBytes);
  }

  static byte[] decompressFrame(byte[] frame) {
    ZstdDecompressCtx context =
        Objects.requireNonNullElseGet(DECOMPRESSORS.pollFirst(), ZstdDecompressCtx::new);
    byte[] content = context.decompress(frame, (int) Zstd.getFrameContentSize(frame));
    DECOMPRESSORS.addFirst(context);
    return content;
  }
}
