package com.cireda.ledger.engine.summary;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.model.Fact;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;

/** The parts of the keys of groups and series. */
final class ChartKeys {
  private ChartKeys() {}

  /**
   * An order's RxCUI and a fill's NDC name one drug if their ingredients are equal. Returns empty
   * text if none is known.
   */
  static String formatIngredients(Fact fact, ChartSection section, RuleBundle rules) {
    List<Integer> ingredients =
        section == ChartSection.MEDICATIONS || section == ChartSection.ALLERGIES
            ? rules.listIngredients(fact)
            : List.of();
    return ingredients.isEmpty() ? "" : new TreeSet<>(ingredients).toString();
  }

  static void appendStatement(StringBuilder key, Fact fact) {
    key.append(' ').append(fact.getTypeValue());
    appendText(key, fact.getSourceId());
    appendText(key, fact.getCode());
    appendText(key, fact.getDisplay().toLowerCase(Locale.ROOT));
    appendText(key, fact.getValueText());
    appendText(key, fact.getDirections());
    if (fact.getQualifiersCount() > 0) {
      new TreeSet<>(fact.getQualifiersList()).forEach(qualifier -> appendText(key, qualifier));
    }
  }

  static void appendText(StringBuilder key, String text) {
    key.append(' ').append(text.length()).append(' ').append(text);
  }

  static long hashKey(String key) {
    return Hashing.farmHashFingerprint64().hashBytes(key.getBytes(UTF_8)).asLong();
  }
}
