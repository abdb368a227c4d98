package com.cireda.ledger.feeds;

import com.cireda.ledger.feeds.hl7.Hl7Reader;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.regex.Pattern;

/** Translates a message whose segments are written as {@code OBR 3=7 / OBX 5=4}. */
final class Hl7Notation {
  private static final Pattern FIELD = Pattern.compile(" (\\d+)=(\\S*)");

  private Hl7Notation() {}

  /** {@code header} is MSH-9, and any further fields of MSH. */
  static Translated translateMessage(String header, String segments) throws IOException {
    var text = new StringBuilder();
    for (String segment :
        ("MSH 2=^~\\& 7=202603051000 11=P 9=" + header + " / " + segments).split(" / ", -1)) {
      var fields = new String[64];
      Arrays.fill(fields, "");
      fields[0] = segment.substring(0, 3);
      // MSH-1 is the separator itself.
      int offset = fields[0].equals("MSH") ? 1 : 0;
      FIELD
          .matcher(segment)
          .results()
          .forEach(field -> fields[Integer.parseInt(field.group(1)) - offset] = field.group(2));
      text.append(String.join("|", fields)).append('\r');
    }
    return Translated.translateText(new Hl7Reader(ZoneOffset.UTC, false), text.toString());
  }
}
