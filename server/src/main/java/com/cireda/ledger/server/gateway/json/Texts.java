package com.cireda.ledger.server.gateway.json;

import java.util.Arrays;
import java.util.regex.Pattern;

/** Validates the strings that clients send. Sizes are in bytes of UTF-8. */
public final class Texts {
  public static final int MAX_IDENTIFIER_BYTES = 128;
  public static final int MAX_LABEL_BYTES = 1024;
  public static final int MAX_NOTE_BYTES = 16 * 1024;

  private static final Pattern MARKDOWN_SYNTAX = Pattern.compile("\\p{Punct}");

  private Texts() {}

  /** Checks an id that may be a path segment, where URL normalization would remove dots. */
  public static String checkIdentifier(String value) {
    if (value.equals(".") || value.equals("..")) {
      throw new InvalidValueException("must not be '.' or '..'");
    }
    return checkIdentifier(value, MAX_IDENTIFIER_BYTES);
  }

  /** Requires 1 to {@code maxBytes} bytes without control characters. */
  public static String checkIdentifier(String value, int maxBytes) {
    if (value.isEmpty()) {
      throw new InvalidValueException("must not be empty");
    }
    return checkText(value, maxBytes, false);
  }

  /** Checks a short text, such as a name or a code's display. */
  public static String checkLabel(String value) {
    return checkText(value, MAX_LABEL_BYTES);
  }

  /** Checks a free text, such as a note. */
  public static String checkNote(String value) {
    return checkText(value, MAX_NOTE_BYTES);
  }

  /** Checks a justification that the audit trail records. */
  public static String checkReason(String value) {
    if (value.isBlank()) {
      throw new InvalidValueException("must not be blank");
    }
    return checkNote(value);
  }

  public static String checkChoice(String value, String... choices) {
    if (!Arrays.asList(choices).contains(value)) {
      throw InvalidValueException.ofChoices(Arrays.asList(choices));
    }
    return value;
  }

  public static String checkText(String value, int maxBytes) {
    return checkText(value, maxBytes, true);
  }

  private static String checkText(String value, int maxBytes, boolean allowsControlCharacters) {
    int byteCount = Math.min(countPrintableAscii(value), maxBytes);
    for (int index = byteCount; index < value.length(); ) {
      int codePoint = value.codePointAt(index);
      if (!allowsControlCharacters && Character.isISOControl(codePoint)) {
        throw new InvalidValueException("must not contain control characters");
      }
      // UTF-8 cannot encode an unpaired surrogate: storing one would silently change the text.
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new InvalidValueException("must not contain an unpaired surrogate");
      }
      byteCount += codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
      if (byteCount > maxBytes) {
        throw new InvalidValueException("must be at most " + maxBytes + " bytes long");
      }
      index += Character.charCount(codePoint);
    }
    return value;
  }

  /** Returns the length of the longest prefix of printable ASCII characters. */
  private static int countPrintableAscii(String value) {
    int length = value.length();
    for (int index = 0; index < length; index++) {
      if ((char) (value.charAt(index) - ' ') > '~' - ' ') {
        return index;
      }
    }
    return length;
  }

  /** Returns one line of Markdown that shows {@code text} literally. */
  public static String escapeMarkdown(String text) {
    return MARKDOWN_SYNTAX.matcher(text.replaceAll("\\s+", " ")).replaceAll("\\\\$0");
  }
}
