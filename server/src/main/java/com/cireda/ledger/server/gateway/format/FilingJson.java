package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.core.model.Filing;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.JsonReader;
import com.cireda.ledger.server.gateway.json.Texts;
import java.io.IOException;
import java.util.EnumSet;

/**
 * Reads the fields of an observation from which the ledger completes its record id and revision.
 */
final class FilingJson {
  private static final int MAX_NAMESPACE_BYTES = 256;
  private static final EnumNames<Filing.Match> MATCHES =
      new EnumNames<>(EnumSet.range(Filing.Match.EXACT, Filing.Match.STRICT));
  private static final EnumNames<Filing.TieRule> TIE_RULES =
      new EnumNames<>(EnumSet.of(Filing.TieRule.NEW_CONTENT, Filing.TieRule.ARRIVAL));

  private FilingJson() {}

  static void readNamespace(JsonReader reader, Filing.Builder filing) throws IOException {
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "name" ->
            filing.setNamespace(Texts.checkIdentifier(reader.getString(), MAX_NAMESPACE_BYTES));
        case "match" -> filing.setMatch(MATCHES.parse(reader.getString()));
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
    reader.requireField(!filing.getNamespace().isEmpty(), "name");
  }

  static void readTie(JsonReader reader, Filing.Builder filing) throws IOException {
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "from" -> filing.setTieFrom(reader.getLong(0, Long.MAX_VALUE));
        case "to" -> filing.setTieTo(reader.getLong(1, Long.MAX_VALUE));
        case "rule" -> filing.setTieRule(TIE_RULES.parse(reader.getString()));
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
    reader.requireField(filing.getTieTo() != 0, "to");
  }
}
