package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.feeds.FeedReader;
import com.cireda.ledger.feeds.FeedRecord;
import com.cireda.ledger.feeds.TextFiles;
import com.google.common.base.CharMatcher;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits text into messages at each MSH. Segments may end in CR, LF or CRLF. */
public final class Hl7Reader implements FeedReader {
  static final int MESSAGE_LENGTH_MAX = 16 << 20;

  private static final CharMatcher FRAMING =
      CharMatcher.anyOf("\u000b\u001c\u001a\ufeff").precomputed();
  private static final Pattern BATCH_SEGMENT = Pattern.compile("(FHS|BHS|BTS|FTS)(\\W.*)?");

  private static final Pattern BATCH_COUNT = Pattern.compile("BTS\\W(\\d{1,9})(\\W.*)?");

  private static final String UTF_8_BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";

  private final MessageTranslator translator;
  private final boolean undecoded;

  /**
   * Creates a reader for a source in {@code zone}.
   *
   * @param undecoded whether the text has one character per byte, so that each message must be
   *     decoded as its MSH-18 declares
   */
  public Hl7Reader(@Nullable ZoneId zone, boolean undecoded) {
    translator = new MessageTranslator(zone);
    this.undecoded = undecoded;
  }

  @Override
  public void readRecords(BufferedReader text, Consumer<FeedRecord> consumer) throws IOException {
    var message = new StringBuilder();
    long lineCount = 0;
    long firstLine = 0;
    long batchMessageCount = 0;
    boolean hasBatchSegment = false;
    String expectedTrailer = "";
    for (String line = text.readLine(); line != null; line = text.readLine()) {
      lineCount++;
      String segment = FRAMING.removeFrom(line.replace(UTF_8_BYTE_ORDER_MARK, "")).stripLeading();
      if (segment.isEmpty()) {
        continue;
      }
      if (BATCH_SEGMENT.matcher(segment).matches()) {
        emitMessage(firstLine, message, consumer);
        checkBatchCount(segment, batchMessageCount, lineCount);
        firstLine = 0;
        batchMessageCount = 0;
        hasBatchSegment = true;
        expectedTrailer = segment.startsWith("HS", 1) ? segment.charAt(0) + "TS" : "";
        continue;
      }
      if (segment.regionMatches(true, 0, "MSH", 0, 3)) {
        emitMessage(firstLine, message, consumer);
        firstLine = lineCount;
        batchMessageCount++;
      } else if (firstLine == 0) {
        throw new IOException(
            "line "
                + lineCount
                + ": not HL7 v2: expected an MSH segment; pass --encoding if the file is UTF-16");
      }
      if (message.append(segment).append('\r').length() > MESSAGE_LENGTH_MAX) {
        throw new IOException(
            "line " + firstLine + ": the message exceeds " + MESSAGE_LENGTH_MAX + " characters");
      }
    }
    if (!expectedTrailer.isEmpty()) {
      throw new IOException(
          "the batch has no "
              + expectedTrailer
              + " segment, so it may be truncated; its last message was not loaded");
    }
    // A periodic batch may have no messages.
    if (firstLine == 0 && !hasBatchSegment) {
      throw new IOException("the file is empty");
    }
    emitMessage(firstLine, message, consumer);
  }

  private static void checkBatchCount(String segment, long messageCount, long line)
      throws IOException {
    Matcher trailer = BATCH_COUNT.matcher(segment);
    if (trailer.matches() && Long.parseLong(trailer.group(1)) != messageCount) {
      throw new IOException(
          "line "
              + line
              + ": BTS-1 is "
              + trailer.group(1)
              + ", but the batch has "
              + messageCount
              + " messages");
    }
  }

  private void emitMessage(long line, StringBuilder buffer, Consumer<FeedRecord> consumer) {
    if (!buffer.isEmpty()) {
      consumer.accept(createRecord(line, buffer.toString()));
      buffer.setLength(0);
    }
  }

  private FeedRecord createRecord(long line, String text) {
    Charset charset = findCharset(text.substring(0, text.indexOf('\r')));
    try {
      String message =
          undecoded
              ? charset.newDecoder().decode(StandardCharsets.ISO_8859_1.encode(text)).toString()
              : text;
      return FeedRecord.of(
          line, message, translation -> translator.translateMessage(message, translation));
    } catch (CharacterCodingException e) {
      return FeedRecord.of(
          line,
          text,
          translation ->
              translator.refuseMessage(text, TextFiles.describeFailure(e, charset), translation));
    }
  }

  /** Reads MSH-18, whose default, ASCII, is a subset of UTF-8. */
  private static Charset findCharset(String header) {
    if (!header.contains("8859/")) {
      return StandardCharsets.UTF_8;
    }
    String[] fields = header.split(Pattern.quote(header.substring(3, 4)), -1);
    String name =
        fields.length > 17 && fields[17].matches("8859/([1-9]|15)")
            ? "ISO-" + fields[17].replace('/', '-')
            : "UTF-8";
    return Charset.forName(name);
  }
}
