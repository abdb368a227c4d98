package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.feeds.FeedReader;
import com.cireda.ledger.feeds.FeedRecord;
import java.io.BufferedReader;
import java.io.IOException;
import java.time.ZoneId;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits text into messages at each MSH. Segments may end in CR, LF or CRLF. */
public final class Hl7Reader implements FeedReader {
  static final int MESSAGE_LENGTH_MAX = 16 << 20;

  private static final Pattern FRAMING = Pattern.compile("[\\x0b\\x1c\\x1a\\ufeff]");
  private static final Pattern BATCH_SEGMENT = Pattern.compile("(FHS|BHS|BTS|FTS)(\\W.*)?");

  private static final Pattern BATCH_COUNT = Pattern.compile("BTS\\W(\\d{1,9})(\\W.*)?");

  private final MessageTranslator translator;

  /** {@code zone} applies to times without an offset. */
  public Hl7Reader(ZoneId zone) {
    translator = new MessageTranslator(zone);
  }

  @Override
  public void readRecords(BufferedReader text, Consumer<FeedRecord> consumer) throws IOException {
    var message = new StringBuilder();
    long lineCount = 0;
    long firstLine = 0;
    long batchMessageCount = 0;
    boolean hasBatchSegment = false;
    for (String line = text.readLine(); line != null; line = text.readLine()) {
      lineCount++;
      String segment = FRAMING.matcher(line).replaceAll("").stripLeading();
      if (segment.isEmpty()) {
        continue;
      }
      if (BATCH_SEGMENT.matcher(segment).matches()) {
        emitMessage(firstLine, message, consumer);
        checkBatchCount(segment, batchMessageCount, lineCount);
        firstLine = 0;
        batchMessageCount = 0;
        hasBatchSegment = true;
        continue;
      }
      if (segment.regionMatches(true, 0, "MSH", 0, 3)) {
        emitMessage(firstLine, message, consumer);
        firstLine = lineCount;
        batchMessageCount++;
      } else if (firstLine == 0) {
        throw new IOException("line " + lineCount + ": not HL7 v2: expected an MSH segment");
      }
      if (message.append(segment).append('\r').length() > MESSAGE_LENGTH_MAX) {
        throw new IOException(
            "line " + firstLine + ": the message exceeds " + MESSAGE_LENGTH_MAX + " characters");
      }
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
      String message = buffer.toString();
      consumer.accept(
          FeedRecord.of(
              line, message, translation -> translator.translateMessage(message, translation)));
      buffer.setLength(0);
    }
  }
}
