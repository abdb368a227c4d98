package com.cireda.ledger.core.service.legacy;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.records.FactContents;
import com.google.common.base.Splitter;
import java.util.Locale;
import java.util.Set;

/**
 * Importers up to 0.4.0 read only a part of some texts. Importing such a record again completes the
 * stored fact, and does not contradict it.
 */
public final class EarlierTexts {
  private static final Set<String> REREAD_QUALIFIERS = Set.of("hemolyzed", "ongoing", "unknownEnd");

  private EarlierTexts() {}

  /** Returns the system time at which such importers ended, or 0 if they never had the source. */
  public static long findUpgradeTime(Snapshot snapshot, String sourceId) {
    return EarlierReleases.findUpgradeTime(snapshot, sourceId, 5);
  }

  /** Whether such an importer may have read {@code stored} from the input of {@code row}. */
  public static boolean mayHaveSameInput(Fact stored, Fact row) {
    return FactContents.isActive(stored)
        && FactContents.isActive(row)
        && containsText(row.getDisplay(), stored.getDisplay())
        && containsText(row.getValueText(), stored.getValueText())
        && Splitter.on("; ")
            .splitToStream(stored.getDirections())
            .allMatch(step -> containsText(row.getDirections(), step))
        && removeRereadFields(stored).equals(removeRereadFields(row));
  }

  private static boolean containsText(String text, String part) {
    return text.toLowerCase(Locale.ROOT).contains(part.toLowerCase(Locale.ROOT));
  }

  private static Fact removeRereadFields(Fact fact) {
    Fact.Builder content =
        FactContents.getContent(fact).toBuilder()
            .clearDisplay()
            .clearValueText()
            .clearDirections()
            .clearQualifiers()
            .addAllQualifiers(
                fact.getQualifiersList().stream()
                    .filter(qualifier -> !REREAD_QUALIFIERS.contains(qualifier))
                    .toList());
    content.getOtherCodingsBuilderList().forEach(coding -> coding.clearDisplay());
    if (fact.getRecordId().contains("Observation/")) {
      content.clearUnit();
    } else if (fact.getRecordId().contains("Procedure/")) {
      content.clearValidTo().clearValidToDate();
    } else if (fact.getRecordId().contains("/procedure/")) {
      content.clearSystem();
    }
    return content.build();
  }
}
