package com.cireda.ledger.feeds;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.PatientStatement;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The unit of quarantine: a FHIR resource, an HL7 message or a row.
 *
 * @param line where the record starts, counted from 1
 * @param sizeBytes roughly the memory that the record holds, which bounds a batch
 * @param content a self-contained text in the record's format, from which it can be replayed
 * @param describesPatient whether it is the record of a patient, to which other records refer
 */
public record FeedRecord(
    long line,
    int sizeBytes,
    Supplier<String> content,
    Consumer<Translation> translator,
    boolean describesPatient) {

  public static FeedRecord of(long line, String content, Consumer<Translation> translator) {
    return new FeedRecord(line, content.length(), () -> content, translator, false);
  }

  /**
   * Returns this record as one that is quarantined because {@code part} may be incomplete. The lost
   * text may concern any patient, so its item also holds a later watermark.
   */
  public FeedRecord markTruncated(String part) {
    return withTranslator(
            translation -> {
              translation.markUnknownPatients();
              translator.accept(translation);
            })
        .withRefusal(part + " " + Translation.TRUNCATION_MARK);
  }

  /** Returns this record as one that only names its patients and is quarantined. */
  public FeedRecord withRefusal(String cause) {
    return withTranslator(translation -> {
      try {
        translator.accept(translation);
      } finally {
        translation.refuseRecord(cause);
      }
    });
  }

  public FeedRecord withDelivery(Observation.Delivery delivery) {
    Consumer<Translation> setDelivery = translation -> translation.setDelivery(delivery);
    return withTranslator(setDelivery.andThen(translator));
  }

  public FeedRecord withTranslator(Consumer<Translation> newTranslator) {
    return new FeedRecord(line, sizeBytes, content, newTranslator, describesPatient);
  }

  public Translation translate() {
    return translate(Map.of());
  }

  /** {@code patientIds} has the numbers that the ledger resolved to another patient id. */
  public Translation translate(Map<PatientStatement.PatientNumber, String> patientIds) {
    Translation translation =
        runTranslator(new Translation(patientIds, Translation.Release.CURRENT));
    for (Translation.Release release : translation.getDifferingReleases()) {
      translation.addFormerReadings(runTranslator(new Translation(patientIds, release)));
    }
    return translation;
  }

  private Translation runTranslator(Translation translation) {
    try {
      translator.accept(translation);
    } catch (InvalidRecordException e) {
      translation.addError(e.getMessage());
    } catch (RuntimeException e) {
      translation.refuseRecord("the record could not be translated: " + e);
    }
    return translation;
  }
}
