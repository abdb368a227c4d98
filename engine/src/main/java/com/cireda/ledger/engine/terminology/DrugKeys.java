package com.cireda.ledger.engine.terminology;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One ordered key space for RxCUIs, NDC products (9 digits) and NDC packages (11 digits). */
final class DrugKeys {
  /** The key of a malformed code. */
  static final long NONE = -1;

  static final int PRODUCT_LENGTH = 9;
  static final int PACKAGE_LENGTH = 11;

  private static final int MAX_RXCUI_LENGTH = 9;
  private static final long FIRST_PRODUCT_KEY = 1_000_000_000;
  private static final long FIRST_PACKAGE_KEY = 2_000_000_000;

  /** FDA's older listings pad a segment with an asterisk. */
  private static final Pattern SEGMENTED_NDC =
      Pattern.compile("0?([0-9]{4,5})[- ]\\*?([0-9]{3,4})(?:[- ]\\*?([0-9]{1,2}))?");

  private DrugKeys() {}

  /** Pads a segmented NDC to the 5-4-2 form without separators. Other text is unchanged. */
  static String normalizeNdc(String code) {
    if (code.indexOf('-') < 0 && code.indexOf(' ') < 0) {
      return code;
    }
    Matcher segments = SEGMENTED_NDC.matcher(code);
    return segments.matches()
        ? padDigits(segments.group(1), 5)
            + padDigits(segments.group(2), 4)
            + (segments.group(3) == null ? "" : padDigits(segments.group(3), 2))
        : code;
  }

  static long encodeRxcui(String code) {
    return code.length() > MAX_RXCUI_LENGTH ? NONE : addDigits(0, code);
  }

  static long encodeNdc(String code) {
    return switch (code.length()) {
      case PRODUCT_LENGTH -> addDigits(FIRST_PRODUCT_KEY, code);
      case PACKAGE_LENGTH -> addDigits(FIRST_PACKAGE_KEY, code);
      default -> NONE;
    };
  }

  /** Returns the key of a package's product, or {@link #NONE} for any other key. */
  static long getProductKey(long key) {
    return key < FIRST_PACKAGE_KEY ? NONE : FIRST_PRODUCT_KEY + (key - FIRST_PACKAGE_KEY) / 100;
  }

  static boolean isRxcui(long key) {
    return key < FIRST_PRODUCT_KEY;
  }

  private static long addDigits(long firstKey, String digits) {
    long number = 0;
    for (int index = 0; index < digits.length(); index++) {
      int digit = digits.charAt(index) - '0';
      if (digit < 0 || digit > 9) {
        return NONE;
      }
      number = number * 10 + digit;
    }
    return digits.isEmpty() ? NONE : firstKey + number;
  }

  private static String padDigits(String digits, int length) {
    return "0".repeat(length - digits.length()) + digits;
  }
}
