package com.cireda.ledger.server.gateway.json;

import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.CharacterEscapes;
import com.fasterxml.jackson.core.io.SerializedString;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Escapes unassigned code points, for which a verifier of RFC 7797 refuses a package. Surrogates
 * are escaped too, because the verifier may know an older version of Unicode.
 */
final class UnassignedCharacterEscapes extends CharacterEscapes {
  static final UnassignedCharacterEscapes INSTANCE = new UnassignedCharacterEscapes();

  private static final long serialVersionUID = 1;
  private static final int[] ASCII_ESCAPES = standardAsciiEscapesForJSON();

  private UnassignedCharacterEscapes() {}

  @Override
  public int[] getEscapeCodesForAscii() {
    return ASCII_ESCAPES;
  }

  @Override
  public @Nullable SerializableString getEscapeSequence(int codeUnit) {
    return Character.isDefined(codeUnit) && !Character.isSurrogate((char) codeUnit)
        ? null
        : new SerializedString("\\u" + HexFormat.of().toHexDigits((char) codeUnit));
  }
}
