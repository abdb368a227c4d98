package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.feeds.FeedReader;
import com.cireda.ledger.feeds.FeedRecord;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.TextEnd;
import com.cireda.ledger.feeds.TextFiles;
import com.cireda.ledger.feeds.Translation;
import com.cireda.ledger.feeds.UnterminatedRecord;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Comparators;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Splits text into messages at each MSH. Segments may end in CR, LF or CRLF. */
public final class Hl7Reader implements FeedReader {
  static final int MESSAGE_LENGTH_MAX = 16 << 20;

  /** No later field or component is read. */
  private static final int FIELD_COUNT_MAX = 45;

  private static final int COMPONENT_COUNT_MAX = 6;
  private static final Pattern FACT_MESSAGE_HEADER =
      compileHeaderPattern("ORU|OUL|RDE|RDS|ADT.A60");
  private static final Map<Pattern, String> REQUIRED_SEGMENTS_BY_HEADER =
      Map.of(
          compileHeaderPattern("ORU|OUL"), "\rOBX",
          compileHeaderPattern("RDS"), "\rRXD",
          compileHeaderPattern("ADT.A(?:0[1-467]|1[13])"), "\rPV1");
  private static final Pattern FACT_SEGMENT = Pattern.compile("\r(?:OBX|RXE|RXD|IAM)");

  private static final CharMatcher FRAMING =
      CharMatcher.anyOf("\u000b\u001c\u001a\ufeff").precomputed();
  private static final Pattern BATCH_SEGMENT = Pattern.compile("(FHS|BHS|BTS|FTS)(\\W.*)?");

  private static final Pattern BATCH_COUNT = Pattern.compile("[BF]TS\\W(\\d{1,9})(\\W.*)?");

  /** Field text cannot have the encoding characters unescaped. */
  private static final Pattern HEADER_START = Pattern.compile("(?=(?:MSH|[BF]HS)\\|\\^~\\\\&)");

  private static final Pattern WATERMARK_SEGMENT = Pattern.compile("(?m)^\\h*ZWM");

  private static final String UTF_8_BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";

  private final MessageTranslator translator;
  private final boolean undecoded;
  private final TextEnd end;

  /**
   * Creates a reader for a source in {@code zone}.
   *
   * @param undecoded whether the text has one character per byte, so that each message must be
   *     decoded as its MSH-18 declares
   */
  public Hl7Reader(@Nullable ZoneId zone, boolean undecoded) {
    this(zone, undecoded, TextEnd.COMPLETE);
  }

  public Hl7Reader(@Nullable ZoneId zone, boolean undecoded, TextEnd end) {
    this.end = end;
    translator = new MessageTranslator(zone);
    this.undecoded = undecoded;
  }

  public static boolean hasWatermark(String messages) {
    return WATERMARK_SEGMENT.matcher(messages).find();
  }

  /** Returns the highest watermark that {@code frame} states, or {@link Instant#MIN}. */
  Instant parseWatermark(String frame) {
    var records = new ArrayList<FeedRecord>();
    try {
      readRecords(new BufferedReader(new StringReader(frame)), records::add);
    } catch (IOException _) {
      return Instant.MIN;
    }
    return records.stream()
        .flatMap(record -> record.translate().getInstructions().stream())
        .map(instruction ->
            instruction instanceof Instruction.Watermark(Instant time) ? time : Instant.MIN)
        .reduce(Instant.MIN, Comparators::max);
  }

  /**
   * Returns {@code messages} with each MSH-18 that names another character set changed to UTF-8.
   */
  public static String declareUtf8(String messages) {
    return messages.replaceAll("(?m)^(MSH(\\W)(?:(?>.*?\\2)){16})8859/\\d+", "$1UNICODE UTF-8");
  }

  /** Returns a record that names the patients of {@code text} and has no effect. */
  public FeedRecord createUnreadRecord(long line, String text) {
    return FeedRecord.of(line, text, translation -> translator.describeMessage(text, translation));
  }

  @Override
  public void readRecords(BufferedReader text, Consumer<FeedRecord> consumer) throws IOException {
    var message = new StringBuilder();
    long lineCount = 0;
    long firstLine = 0;
    long batchMessageCount = 0;
    boolean hasBatchSegment = false;
    long batchCount = 0;
    var expectedTrailers = new TreeSet<String>();
    for (String line = text.readLine(); line != null; line = text.readLine()) {
      lineCount++;
      for (String segment :
          splitAtHeaders(
              FRAMING.removeFrom(line.replace(UTF_8_BYTE_ORDER_MARK, "")).stripLeading())) {
        if (segment.isEmpty()) {
          continue;
        }
        if (BATCH_SEGMENT.matcher(segment).matches()) {
          emitMessage(firstLine, message, consumer);
          checkTrailerCount(
              segment, segment.startsWith("B") ? batchMessageCount : batchCount, lineCount);
          batchCount =
              segment.startsWith("F") ? 0 : batchCount + (segment.startsWith("BHS") ? 1 : 0);
          firstLine = 0;
          batchMessageCount = 0;
          hasBatchSegment = true;
          String trailer = segment.charAt(0) + "TS";
          if (!segment.startsWith("HS", 1)) {
            expectedTrailers.remove(trailer);
          } else {
            expectedTrailers.add(trailer);
          }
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
          consumer.accept(
              createUnreadRecord(firstLine, message.substring(0, MESSAGE_LENGTH_MAX))
                  .markTruncated("the message is too long, so it"));
          throw new IOException(
              "line " + firstLine + ": the message exceeds " + MESSAGE_LENGTH_MAX + " characters");
        }
      }
    }
    if (!expectedTrailers.isEmpty()) {
      emitMessage(
          firstLine,
          message,
          last ->
              consumer.accept(last.markTruncated("the batch has no trailer, so its last message")));
      throw new IOException(
          "the batch has no "
              + expectedTrailers.first()
              + " segment, so it may be truncated; its last message was not loaded");
    }
    // A periodic batch may have no messages.
    if (firstLine == 0 && !hasBatchSegment) {
      throw new IOException("the file is empty");
    }
    String lastMessage = message.toString();
    emitMessage(
        firstLine,
        message,
        last -> consumer.accept(end == TextEnd.COMPLETE ? last : checkEnd(last, lastMessage)));
  }

  private FeedRecord checkEnd(FeedRecord record, String message) {
    String head = removeLastSegment(message);
    Translation stated = translateText(message);
    if (head.isEmpty()
        || !Set.copyOf(translateText(head).getErrors()).containsAll(stated.getErrors())
        || lacksSegments(message, stated)) {
      return end == TextEnd.DECLARED && stated.getErrors().isEmpty()
          ? record
          : UnterminatedRecord.refuseRecord(record);
    }
    String start = message.substring(0, message.length() - 1);
    var last =
        new UnterminatedRecord(
            record,
            stated,
            translateText(start + "1\r"),
            () -> streamPaddings(message).map(padding -> translateText(start + padding + "1\r")),
            message.startsWith("RXR", head.length()));
    if (end != TextEnd.DECLARED && endsBeforeRequiredSegment(message)) {
      return last.flagRecord(end);
    }
    return end == TextEnd.UNTRUSTED && last.differsFrom(translateText(head))
        ? UnterminatedRecord.refuseRecord(record)
        : last.selectRecord(end);
  }

  /**
   * Whether the message has no segment with a fact, although its errors or type may call for one.
   */
  private static boolean lacksSegments(String message, Translation stated) {
    return stated.getObservations().isEmpty()
        && !FACT_SEGMENT.matcher(message).find()
        && (FACT_MESSAGE_HEADER.matcher(message).lookingAt()
            || (!stated.getErrors().isEmpty() && !message.contains("\rPV1")));
  }

  /** Whether the message ends in a segment's name, or before the segment that states its fact. */
  private static boolean endsBeforeRequiredSegment(String message) {
    int groupStart =
        Stream.of("\rPID", "\rORC", "\rOBR").mapToInt(message::lastIndexOf).reduce(0, Math::max);
    return message.indexOf(message.charAt(3), removeLastSegment(message).length()) < 0
        || REQUIRED_SEGMENTS_BY_HEADER.entrySet().stream()
            .anyMatch(entry ->
                entry.getKey().matcher(message).lookingAt()
                    && message.indexOf(entry.getValue(), groupStart) < 0);
  }

  private static Pattern compileHeaderPattern(String messageTypes) {
    return Pattern.compile("MSH(.)(?:(?>.*?\\1)){7}(?:" + messageTypes + ")");
  }

  /** Returns the separators that lead from the last value to each later component and field. */
  private static Stream<String> streamPaddings(String message) {
    return Stream.concat(
        IntStream.range(1, COMPONENT_COUNT_MAX).mapToObj(message.substring(4, 5)::repeat),
        IntStream.rangeClosed(1, FIELD_COUNT_MAX).mapToObj(message.substring(3, 4)::repeat));
  }

  private static String removeLastSegment(String message) {
    return message.substring(0, message.lastIndexOf('\r', message.length() - 2) + 1);
  }

  private Translation translateText(String message) {
    return createRecord(1, message).translate();
  }

  /** Joining a file without a final line break to another puts a header inside a line. */
  private static List<String> splitAtHeaders(String line) {
    return line.indexOf("|^~", 4) < 0 ? List.of(line) : List.of(HEADER_START.split(line, -1));
  }

  private static void checkTrailerCount(String segment, long count, long line) throws IOException {
    Matcher trailer = BATCH_COUNT.matcher(segment);
    boolean isBatch = segment.startsWith("B");
    // BHS is optional, so a file may have batches that were not counted.
    if (trailer.matches() && Long.parseLong(trailer.group(1)) != count && (isBatch || count > 0)) {
      throw new IOException(
          "line "
              + line
              + ": "
              + segment.substring(0, 3)
              + "-1 is "
              + trailer.group(1)
              + (isBatch
                  ? ", but the batch has " + count + " messages"
                  : ", but the file has " + count + " batches"));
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
      return createUnreadRecord(line, text).withRefusal(TextFiles.describeFailure(e, charset));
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
