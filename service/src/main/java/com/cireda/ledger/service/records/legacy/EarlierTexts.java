package com.cireda.ledger.service.records.legacy;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Environments;
import com.cireda.ledger.model.EarlierReading;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.base.Splitter;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Importers up to 0.4.0 read only a part of some texts. Importing such a record again completes the
 * stored fact, and does not contradict it.
 */
public final class EarlierTexts {
  private static final Set<String> REREAD_QUALIFIERS = Set.of("hemolyzed", "ongoing", "unknownEnd");

  private static final Pattern NUMBER_BEFORE_DELIMITER =
      Pattern.compile("[<>=≤≥]{0,2}\\s*([+-]?\\d*\\.?\\d+)\\s*[&^]");

  private EarlierTexts() {}

  /** Returns the system time at which such importers ended, or 0 if they never had the source. */
  public static long findUpgradeTime(Snapshot snapshot, String sourceId) {
    return EarlierReleases.findUpgradeTime(snapshot, sourceId, EngineFeature.RELEASE_0_5_WRITES);
  }

  /** Such an importer may outlast the nodes' upgrade, so no system time tells its rows apart. */
  public static boolean mayHaveEarlierImporter(Snapshot snapshot) {
    Environments environments = snapshot.catalog().getEnvironments();
    long upgradeTime =
        Math.min(environments.findStartTime(EngineFeature.RELEASE_0_5_WRITES), snapshot.asOf() + 1);
    return !environments.get(upgradeTime - 1).sources().isEmpty();
  }

  /** Whether such an importer may have read {@code stored} from the input of {@code row}. */
  public static boolean mayHaveSameInput(Fact storedFact, Fact row) {
    Fact stored = hasUnreadEnd(storedFact, row) ? copyEnd(row, storedFact) : storedFact;
    EarlierReading reading = row.getFiling().getEarlierReading();
    if (reading.hasValidFrom() && reading.getValidFrom() == stored.getValidFrom()) {
      // An end that is not stated follows from the start.
      stored =
          copyEnd(row, stored).toBuilder()
              .setValidFrom(row.getValidFrom())
              .setValidFromDate(row.getValidFromDate())
              .setNegated(stored.getNegated())
              .build();
    }
    // They read no modifier of a CPT Category II code.
    if (row.getNegated() && row.getCode().matches("\\d{4}F")) {
      stored = stored.toBuilder().setNegated(true).build();
    }
    if (stored.getCode().equals("INPATIENT") && row.getCode().equals("IMP")) {
      stored =
          (stored.hasValidTo() ? stored : copyEnd(row, stored))
              .toBuilder().setCode(row.getCode()).build();
    }
    // They missed the supply of some HL7 and FHIR fills.
    if (Stream.of("RXD/", "MedicationDispense/", "/item/").anyMatch(stored.getRecordId()::contains)
        && !stored.hasDaysSupply()
        && row.hasDaysSupply()) {
      stored = stored.toBuilder().setDaysSupply(row.getDaysSupply()).build();
    }
    return FactContents.isActive(stored)
        && FactContents.isActive(row)
        && containsParts(row.getDisplay(), stored.getDisplay())
        && containsParts(row.getValueText(), stored.getValueText())
        && containsParts(row.getDirections(), stored.getDirections())
        && containsParts(row.getPrescriber(), stored.getPrescriber())
        && (stored.getDetails().isEmpty() || stored.getDetails().equals(row.getDetails()))
        && removeRereadFields(isCutAfterNumber(stored, row) ? removeNumber(stored) : stored)
            .equals(removeRereadFields(row));
  }

  /** As {@link #mayHaveSameInput}, for the rows of an order or a list, which have their filing. */
  public static boolean mayHaveSameEvent(Fact stored, Fact row) {
    String storedLabel = stored.getFiling().getInstance().getLabel();
    String label = row.getFiling().getInstance().getLabel();
    // The label of a local allergen is its display.
    boolean hasSameLabel =
        label.equals(storedLabel)
            || (row.getType() == Fact.Type.ALLERGY
                && !storedLabel.isEmpty()
                && Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(storedLabel) + "(?!\\w)")
                    .matcher(label)
                    .find());
    return hasSameLabel
        && removeRereadFields(stored.getFiling()).equals(removeRereadFields(row.getFiling()))
        && (FactContents.isActive(row)
            ? mayHaveSameInput(stored, row)
            : FactContents.removeFiling(stored).equals(FactContents.removeFiling(row)));
  }

  /** Each repetition of an HL7 field was cut separately. */
  private static boolean containsParts(String text, String parts) {
    String lowerCaseText = text.toLowerCase(Locale.ROOT);
    return Splitter.on("; ")
        .splitToStream(parts.toLowerCase(Locale.ROOT))
        .allMatch(lowerCaseText::contains);
  }

  /**
   * They negated a completed FHIR order without a time, missed some HL7 orders' refills, and ended
   * some active FHIR statements and conditions.
   */
  private static boolean hasUnreadEnd(Fact stored, Fact row) {
    if (Stream.of("MedicationStatement/", "Condition/").anyMatch(stored.getRecordId()::contains)) {
      return stored.hasValidTo() && !row.hasValidTo() && !row.getNegated() && !stored.getNegated();
    }
    if (stored.getRecordId().contains("MedicationRequest/")) {
      return stored.getNegated() && !stored.hasValidTo() && !row.getNegated() && row.hasValidTo();
    }
    return stored.getRecordId().contains("RXE/")
        && stored.hasValidTo()
        && stored.getValidToDate().isEmpty()
        && (!row.hasValidTo() || row.getValidTo() > stored.getValidTo());
  }

  private static Fact copyEnd(Fact from, Fact to) {
    Fact.Builder copy =
        to.toBuilder().setNegated(from.getNegated()).setValidToDate(from.getValidToDate());
    return (from.hasValidTo() ? copy.setValidTo(from.getValidTo()) : copy.clearValidTo()).build();
  }

  private static boolean isCutAfterNumber(Fact stored, Fact row) {
    Matcher number = NUMBER_BEFORE_DELIMITER.matcher(row.getValueText());
    return stored.hasValue()
        && number.lookingAt()
        && Double.parseDouble(number.group(1)) == stored.getValue();
  }

  private static Fact removeNumber(Fact fact) {
    return fact.toBuilder().clearValue().clearComparator().build();
  }

  private static Fact removeRereadFields(Fact fact) {
    Fact.Builder content =
        FactContents.getContent(fact).toBuilder()
            .clearDisplay()
            .clearValueText()
            .clearDirections()
            .clearDetails()
            .clearPrescriber()
            .clearQualifiers()
            .addAllQualifiers(
                FactContents.removeFhirGaps(fact).getQualifiersList().stream()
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

  private static Filing removeRereadFields(Filing filing) {
    Filing.Builder content = filing.toBuilder();
    content.getInstanceBuilder().clearLabel();
    RecordEvent.Builder event = content.getEventBuilder().clearTransactionTime().clearSupplyDays();
    if (event.getKind() == RecordEvent.Kind.LIST
        && event.getAction() == RecordEvent.Action.MENTION) {
      event.setAction(RecordEvent.Action.SNAPSHOT);
    }
    if (event.getKind() == RecordEvent.Kind.ORDER
        && event.getAction() == RecordEvent.Action.REOPEN) {
      event.setAction(RecordEvent.Action.CHANGE);
    }
    return content.build();
  }
}
