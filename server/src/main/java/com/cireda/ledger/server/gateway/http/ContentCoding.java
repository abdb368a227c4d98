package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.server.gateway.problem.Problem;
import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** The supported values of {@code Content-Encoding}, in descending preference. */
enum ContentCoding {
  ZSTD,
  GZIP,
  IDENTITY;

  private static final Pattern ZERO_WEIGHT = Pattern.compile("\\s*q=0(\\.0*)?\\s*");

  /** RFC 9659 limits the window of the zstd content coding to 8 MiB. */
  private static final int MAX_ZSTD_WINDOW_LOG = 23;

  /** A frame of a known size up to this needs no stream, which costs more to open than to read. */
  private static final int MAX_ONE_SHOT_BYTES = 128 * 1024;

  private static final Queue<ZstdDecompressCtx> IDLE_CONTEXTS = new ConcurrentLinkedQueue<>();

  private final String token = name().toLowerCase(Locale.ROOT);

  String getToken() {
    return token;
  }

  /** Returns the coding of a request body, or throws a 415 problem. */
  static ContentCoding parse(@Nullable String contentEncoding) {
    for (ContentCoding coding : values()) {
      if (contentEncoding == null ? coding == IDENTITY : coding.matches(contentEncoding)) {
        return coding;
      }
    }
    throw Problem.UNSUPPORTED_ENCODING.toException("Content-Encoding must be zstd or gzip");
  }

  /** Returns the preferred coding among those that {@code acceptEncoding} lists. */
  static ContentCoding negotiate(@Nullable String acceptEncoding) {
    ContentCoding best = IDENTITY;
    for (String item : acceptEncoding == null ? new String[0] : acceptEncoding.split(",", -1)) {
      String[] parts = item.split(";", 2);
      boolean isAccepted = parts.length == 1 || !ZERO_WEIGHT.matcher(parts[1]).matches();
      for (ContentCoding coding : values()) {
        if (isAccepted && coding.compareTo(best) < 0 && coding.matches(parts[0])) {
          best = coding;
        }
      }
    }
    return best;
  }

  /** Decodes a request body, or returns null as soon as it exceeds {@code maxBytes}. */
  byte @Nullable [] decode(byte[] encoded, int maxBytes) {
    if (this == IDENTITY) {
      return encoded.length > maxBytes ? null : encoded;
    }
    try {
      int frameBytes = this == ZSTD ? measureSmallFrame(encoded) : 0;
      byte[] decoded =
          frameBytes > 0 ? decodeFrame(encoded, frameBytes) : decodeStream(encoded, maxBytes + 1);
      return decoded.length > maxBytes ? null : decoded;
    } catch (IOException | ZstdException e) {
      throw Problem.INVALID_REQUEST.toException(
          "The body is not valid " + token + " data: " + e.getMessage());
    }
  }

  /** Returns the content size if {@code encoded} is exactly one small frame, otherwise 0. */
  private static int measureSmallFrame(byte[] encoded) {
    long size = encoded.length == 0 ? 0 : Zstd.getFrameContentSize(encoded);
    return size > 0
            && size <= MAX_ONE_SHOT_BYTES
            && Zstd.findFrameCompressedSize(encoded) == encoded.length
        ? (int) size
        : 0;
  }

  private static byte[] decodeFrame(byte[] frame, int contentBytes) {
    ZstdDecompressCtx context =
        Objects.requireNonNullElseGet(IDLE_CONTEXTS.poll(), ZstdDecompressCtx::new);
    try {
      return context.decompress(frame, contentBytes);
    } finally {
      IDLE_CONTEXTS.add(context);
    }
  }

  private byte[] decodeStream(byte[] encoded, int maxBytes) throws IOException {
    try (InputStream decoder = openDecoder(new ByteArrayInputStream(encoded))) {
      return decoder.readNBytes(maxBytes);
    }
  }

  private InputStream openDecoder(InputStream input) throws IOException {
    return this == GZIP
        ? new GZIPInputStream(input, 16 * 1024)
        : new ZstdInputStreamNoFinalizer(input, RecyclingBufferPool.INSTANCE)
            .setLongMax(MAX_ZSTD_WINDOW_LOG);
  }

  private boolean matches(String text) {
    return token.equalsIgnoreCase(text.strip());
  }
}
