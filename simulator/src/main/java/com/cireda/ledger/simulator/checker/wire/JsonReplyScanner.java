package com.cireda.ledger.simulator.checker.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;

/**
 * Summarizes the packages of a JSON sync reply by searching the text, because parsing them was the
 * generator's largest cost (journal/load-generator.md).
 *
 * <p>A marker cannot match inside a string value, where quotes are escaped once more. The search
 * relies on the gateway's field order and on JSON without white space, and fails if either changes.
 */
final class JsonReplyScanner {
  private static final String PACKAGE_START = "{\"protected\":\"";
  private static final String PAYLOAD_START = "\"payload\":\"";
  private static final String PAYLOAD_END = "\",\"signature\":\"";
  private static final String PACKAGE_ID = formatKey("packageId");
  private static final String MEMBER_ID = formatKey("memberId");
  private static final String IDENTITY_VERSION = formatKey("identityVersion");
  private static final String SYSTEM_TIME = formatKey("systemTime");
  private static final String STALE = formatKey("stale");
  private static final String RECOMMENDATIONS = formatKey("recommendations");
  private static final String RECOMMENDATION_ID = formatKey("recommendationId");
  private static final String VERSION = formatKey("version");

  private final String text;

  private JsonReplyScanner(byte[] reply) {
    // Latin-1 maps bytes to characters one to one, so UTF-8 passes through unchanged.
    text = new String(reply, ISO_8859_1);
  }

  static SyncReply summarizeReply(byte[] reply) {
    return new JsonReplyScanner(reply).scanReply();
  }

  private SyncReply scanReply() {
    List<ReceivedPackage> summaries = new ArrayList<>();
    int firstStart = Math.max(0, text.indexOf(PACKAGE_START));
    int position = firstStart;
    for (int start; (start = text.indexOf(PACKAGE_START, position)) >= 0; ) {
      int payloadStart = findEnd(PAYLOAD_START, start, text.length());
      int signatureStart = findEnd(PAYLOAD_END, payloadStart, text.length());
      summaries.add(scanPayload(payloadStart, signatureStart - PAYLOAD_END.length()));
      position = findEnd("\"}", signatureStart, text.length());
    }
    String remainder = text.substring(0, firstStart) + text.substring(position);
    SyncReply reply = Json.parse(remainder.getBytes(ISO_8859_1), SyncReply.class);
    if (!reply.packages().isEmpty()) {
      throw new IllegalStateException("a package does not start with " + PACKAGE_START);
    }
    return new SyncReply(
        reply.systemTime(),
        reply.acknowledgedThrough(),
        null,
        reply.results(),
        summaries,
        reply.recalls(),
        null,
        reply.unavailableCount());
  }

  private PackageSummary scanPayload(int start, int end) {
    int headEnd = findEnd(RECOMMENDATIONS, start, end);
    List<Trace.Version> versions = new ArrayList<>();
    for (int index = headEnd; (index = text.indexOf(RECOMMENDATION_ID, index, end)) >= 0; index++) {
      versions.add(
          new Trace.Version(
              findValue(RECOMMENDATION_ID, index, end),
              Integer.parseInt(findValue(VERSION, index, end))));
    }
    return new PackageSummary(
        findValue(PACKAGE_ID, start, headEnd),
        findValue(MEMBER_ID, start, headEnd),
        Integer.parseInt(findValue(IDENTITY_VERSION, start, headEnd)),
        Micros.parse(findValue(SYSTEM_TIME, start, headEnd)),
        Boolean.parseBoolean(findValue(STALE, start, headEnd)),
        end - start,
        versions,
        List.of(),
        false,
        null);
  }

  /** Returns the first value of {@code key}: a number, a boolean or a string without escapes. */
  private String findValue(String key, int start, int end) {
    int valueStart = findEnd(key, start, end);
    if (text.charAt(valueStart) == '\\') {
      return text.substring(valueStart + 2, text.indexOf('\\', valueStart + 2));
    }
    int valueEnd = valueStart;
    while (Character.isLetterOrDigit(text.charAt(valueEnd))) {
      valueEnd++;
    }
    return text.substring(valueStart, valueEnd);
  }

  private int findEnd(String marker, int start, int end) {
    int index = text.indexOf(marker, start, end);
    if (index < 0) {
      throw new IllegalStateException(
          "a sync reply lacks %s between bytes %d and %d".formatted(marker, start, end));
    }
    return index + marker.length();
  }

  private static String formatKey(String name) {
    return "\\\"" + name + "\\\":";
  }
}
