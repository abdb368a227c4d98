package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.server.gateway.json.OutputBuffer;
import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Renders and compresses replies in pooled buffers, on the calling thread. */
final class ReplyEncoder {
  private static final int MIN_COMPRESSED_BYTES = 1024;
  private static final int MIN_INCREMENTAL_COMPRESSED_BYTES = 512;

  /**
   * A zstd block, by default of 128 KiB, can be decoded only as a whole. This one has the verdicts.
   */
  private static final int FIRST_BLOCK_BYTES = 8 << 10;

  /** About one TLS record, once it is compressed. */
  private static final int INCREMENTAL_BLOCK_BYTES = 32 << 10;

  /** A body that offers its bytes is compressed in parts that fit the CPU's cache. */
  private static final int MIN_DRAINED_BYTES = 64 << 10;

  private static final int MAX_POOLED_BYTES = 1 << 20;

  /**
   * A fifth fewer bytes than level 1, for three times its CPU time (journal/incremental-sync.md).
   */
  private static final int LARGE_DOWNLOAD_LEVEL = 7;

  /** A reply with its final body. */
  @SuppressWarnings("ArrayRecordComponent") // The array is passed to the socket without a copy.
  record Encoded(Reply reply, ContentCoding coding, byte[] body) {}

  // Rendering does not block, so few more workspaces than cores are in use at once.
  private final BlockingQueue<Workspace> idleWorkspaces =
      new ArrayBlockingQueue<>(2 * Runtime.getRuntime().availableProcessors());

  Encoded encodeReply(Reply reply, ContentCoding accepted) {
    Workspace pooled = idleWorkspaces.poll();
    Workspace workspace = pooled != null ? pooled : new Workspace();
    try {
      return workspace.encodeReply(reply, accepted);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      if (!workspace.isReusable || !idleWorkspaces.offer(workspace)) {
        workspace.zstd.close();
      }
    }
  }

  private static final class Workspace {
    final OutputBuffer plain = new OutputBuffer(16 * 1024);
    final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1).setMinMatch(7);
    final ByteBuffer plainBlock = ByteBuffer.allocateDirect(INCREMENTAL_BLOCK_BYTES);
    final ByteBuffer compressedBlock = ByteBuffer.allocateDirect(INCREMENTAL_BLOCK_BYTES);
    byte[] compressed = new byte[0];
    boolean isReusable;
    boolean hasDrained;

    Encoded encodeReply(Reply reply, ContentCoding accepted) throws IOException {
      isReusable = false;
      plain.reset();
      var drained = new OutputBuffer(0);
      plain.setDrain(accepted == ContentCoding.ZSTD ? () -> drainPlain(drained) : null);
      reply.body().writeTo(plain);
      if (hasDrained) {
        compressBlock(0, plain.size(), EndDirective.END, drained);
        hasDrained = false;
        isReusable = plain.getArray().length <= 2 * MAX_POOLED_BYTES;
        return new Encoded(reply, accepted, drained.toByteArray());
      }
      boolean isLargeDownload =
          plain.size()
              > (reply.body() instanceof Reply.LargeDownloadBody
                  ? INCREMENTAL_BLOCK_BYTES
                  : MAX_POOLED_BYTES);
      boolean isIncremental = reply.body() instanceof Reply.IncrementalBody;
      ContentCoding coding =
          plain.size() < (isIncremental ? MIN_INCREMENTAL_COMPRESSED_BYTES : MIN_COMPRESSED_BYTES)
              ? ContentCoding.IDENTITY
              : accepted;
      byte[] body =
          switch (coding) {
            case ZSTD ->
                isIncremental && plain.size() > FIRST_BLOCK_BYTES
                    ? compressZstdBlocks(isLargeDownload)
                    : compressZstd();
            case GZIP -> compressGzip();
            case IDENTITY -> plain.toByteArray();
          };
      isReusable = !isLargeDownload;
      return new Encoded(reply, coding, body);
    }

    private byte[] compressZstd() {
      if (compressed.length < Zstd.compressBound(plain.size())) {
        compressed = new byte[(int) Zstd.compressBound(plain.getArray().length)];
      }
      int length =
          zstd.compressByteArray(
              compressed, 0, compressed.length, plain.getArray(), 0, plain.size());
      return Arrays.copyOf(compressed, length);
    }

    private byte[] compressZstdBlocks(boolean isLargeDownload) {
      if (isLargeDownload) {
        // This workspace is not used again.
        zstd.setLevel(LARGE_DOWNLOAD_LEVEL).setMinMatch(0);
      }
      var output = new OutputBuffer(plain.size() / 4);
      for (int offset = 0, length; offset < plain.size(); offset += length) {
        length =
            Math.min(
                offset == 0 ? FIRST_BLOCK_BYTES : INCREMENTAL_BLOCK_BYTES, plain.size() - offset);
        compressBlock(
            offset,
            length,
            offset + length == plain.size() ? EndDirective.END : EndDirective.FLUSH,
            output);
      }
      return output.toByteArray();
    }

    private void drainPlain(OutputBuffer output) {
      if (plain.size() >= MIN_DRAINED_BYTES) {
        compressBlock(0, plain.size(), EndDirective.CONTINUE, output);
        plain.reset();
        hasDrained = true;
      }
    }

    /** Adds a range of {@link #plain} to the current frame. */
    private void compressBlock(
        int offset, int length, EndDirective directive, OutputBuffer output) {
      int start = offset;
      do {
        int end = Math.min(start + plainBlock.capacity(), offset + length);
        plainBlock.clear().put(plain.getArray(), start, end - start).flip();
        EndDirective partDirective = end == offset + length ? directive : EndDirective.CONTINUE;
        for (boolean isDone = false; !isDone; ) {
          boolean isFlushed =
              zstd.compressDirectByteBufferStream(
                  compressedBlock.clear(), plainBlock, partDirective);
          isDone = partDirective == EndDirective.CONTINUE ? !plainBlock.hasRemaining() : isFlushed;
          byte[] block = new byte[compressedBlock.flip().remaining()];
          compressedBlock.get(block);
          output.writeBytes(block);
        }
        start = end;
      } while (start < offset + length);
    }

    private byte[] compressGzip() throws IOException {
      OutputBuffer output = new OutputBuffer(plain.size() / 4);
      try (GZIPOutputStream gzip =
          new GZIPOutputStream(output, 16 * 1024) {
            {
              def.setLevel(Deflater.BEST_SPEED);
            }
          }) {
        plain.writeTo(gzip);
      }
      return output.toByteArray();
    }
  }
}
