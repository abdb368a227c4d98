package com.cireda.ledger.feeds;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** Opens input files and explains why reading failed. */
public final class TextFiles {
  private TextFiles() {}

  /** Skips a UTF-8 byte-order mark. Reading throws on bytes that are invalid in {@code charset}. */
  public static BufferedReader openText(InputStream input, Charset charset) throws IOException {
    return new BufferedReader(
        new InputStreamReader(
            BOMInputStream.builder()
                .setInputStream(input)
                .setByteOrderMarks(ByteOrderMark.UTF_8)
                .get(),
            charset.newDecoder()),
        1 << 16);
  }

  public static BufferedReader openText(Path file, Charset charset) throws IOException {
    return openText(Files.newInputStream(file), charset);
  }

  public static String describeFailure(Exception failure, Charset charset) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CharacterCodingException) {
        return "not valid "
            + charset
            + " text; decompress it, or pass its --encoding, such as windows-1252 or UTF-16";
      }
    }
    Throwable cause =
        failure instanceof UncheckedIOException unchecked
            ? Objects.requireNonNull(unchecked.getCause())
            : failure;
    return cause instanceof AccessDeniedException
        ? "permission denied"
        : String.valueOf(cause.getMessage());
  }
}
