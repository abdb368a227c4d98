package com.cireda.ledger.server.gateway.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.BitSet;
import java.util.HexFormat;

/**
 * RFC 8259's grammar allows an escaped unpaired surrogate, which Jackson refuses in a field name.
 */
public final class SurrogateEscapes {
  private static final int ESCAPE_LENGTH = 6;

  private SurrogateEscapes() {}

  /**
   * Returns {@code json} with a question mark for the backslash of each such escape in a field
   * name. The names stay distinct, and every offset is kept.
   */
  public static byte[] replaceInFieldNames(byte[] json) {
    // String's search is vectorized, and few bodies have any Unicode escape.
    if (!new String(json, ISO_8859_1).contains("\\u")) {
      return json;
    }
    byte[] replaced = json.clone();
    var offsetsInString = new BitSet();
    int stringStart = 0;
    for (int offset = 0; offset < json.length; offset++) {
      if (json[offset] == '"') {
        if (!offsetsInString.isEmpty() && isFollowedByColon(json, offset)) {
          int nameStart = stringStart;
          offsetsInString.stream().forEach(index -> replaced[nameStart + index] = '?');
        }
        offsetsInString.clear();
        stringStart = offset;
      } else if (json[offset] == '\\') {
        char codeUnit = decodeEscape(json, offset);
        if (Character.isSurrogatePair(codeUnit, decodeEscape(json, offset + ESCAPE_LENGTH))) {
          offset += ESCAPE_LENGTH;
        } else if (Character.isSurrogate(codeUnit)) {
          offsetsInString.set(offset - stringStart);
        }
        offset++;
      }
    }
    return replaced;
  }

  /** Returns zero unless a Unicode escape starts at {@code offset}. */
  private static char decodeEscape(byte[] json, int offset) {
    if (offset + ESCAPE_LENGTH > json.length || json[offset] != '\\' || json[offset + 1] != 'u') {
      return 0;
    }
    int codeUnit = 0;
    for (int index = offset + 2; index < offset + ESCAPE_LENGTH; index++) {
      if (!HexFormat.isHexDigit(json[index])) {
        return 0;
      }
      codeUnit = 16 * codeUnit + HexFormat.fromHexDigit(json[index]);
    }
    return (char) codeUnit;
  }

  private static boolean isFollowedByColon(byte[] json, int offset) {
    int index = offset + 1;
    while (index < json.length && Character.isWhitespace(json[index])) {
      index++;
    }
    return index < json.length && json[index] == ':';
  }
}
