package com.cireda.ledger.core.terminology;

import com.cireda.ledger.core.model.DrugTable.Composition;
import com.cireda.ledger.core.rules.RuleBundles;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The part of the bundled drug table that the simulation needs, which keeps its logs small. */
public final class SmallDrugTable {
  private static final String PRODUCT_RXCUIS = " 860975 314231 308182";

  public static final ByteString ENCODED = encodeTable();
  public static final Vocabulary VOCABULARY = new Vocabulary(Terminology.decode(ENCODED), Map.of());

  private SmallDrugTable() {}

  /** Returns a table in which {@code rxcui} is a form of {@code ingredient}. */
  public static ByteString encodeForm(int rxcui, int ingredient) {
    return Terminology.encodeTable(
        "form",
        new TreeMap<>(
            Map.of(
                (long) rxcui,
                Composition.newBuilder().addSystemicIngredients(ingredient).build())));
  }

  private static ByteString encodeTable() {
    Terminology bundled = Terminology.decode(Terminology.readBundledTable());
    var compositions = new TreeMap<Long, Composition>();
    Pattern.compile("[0-9]+")
        .matcher(RuleBundles.readBundledSource() + PRODUCT_RXCUIS)
        .results()
        .forEach(number -> {
          Composition composition = bundled.findComposition(new Code(Code.RXNORM, number.group()));
          if (composition != null) {
            compositions.put(Long.valueOf(number.group()), composition);
          }
        });
    return Terminology.encodeTable("small", compositions);
  }
}
