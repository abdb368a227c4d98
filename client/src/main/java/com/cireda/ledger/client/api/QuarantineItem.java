package com.cireda.ledger.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Input that could not be loaded.
 *
 * @param patientIds the patients that it names, whose dependent rules show {@code cannotAssess}
 *     while it is open. Without one, it holds its source's watermark.
 * @param types the observation types that it may state; by default those of the source's kind
 * @param holdsWatermark true if it may concern further patients, and so holds the watermark too
 * @param namespace the issuer of the content's record ids, such as its FHIR server
 * @param corrects the records that it may correct, whose patients it then names too
 * @param latent true if it opens only once its one patient id is linked
 * @param disputedRecordIds the saved records of its patients that may be wrong
 */
public record QuarantineItem(
    String quarantineId,
    String file,
    long line,
    String cause,
    String format,
    String content,
    @Nullable List<String> patientIds,
    @Nullable List<String> types,
    @Nullable Boolean holdsWatermark,
    @Nullable String namespace,
    @Nullable List<CorrectedRecord> corrects,
    @Nullable Boolean latent,
    @Nullable List<String> disputedRecordIds) {
  /** A record id with its issuer, if that is known. */
  public record CorrectedRecord(String recordId, @Nullable String namespace) {}

  /** Creates an item that opens at once and disputes no record. */
  public QuarantineItem(
      String quarantineId,
      String file,
      long line,
      String cause,
      String format,
      String content,
      @Nullable List<String> patientIds,
      @Nullable List<String> types,
      @Nullable Boolean holdsWatermark,
      @Nullable String namespace,
      @Nullable List<CorrectedRecord> corrects) {
    this(
        quarantineId,
        file,
        line,
        cause,
        format,
        content,
        patientIds,
        types,
        holdsWatermark,
        namespace,
        corrects,
        null,
        null);
  }

  /** Creates an item that names all of its patients. */
  public QuarantineItem(
      String quarantineId,
      String file,
      long line,
      String cause,
      String format,
      String content,
      @Nullable List<String> patientIds,
      @Nullable List<String> types) {
    this(quarantineId, file, line, cause, format, content, patientIds, types, null, null, null);
  }

  /** Creates an item that names no patient. */
  public QuarantineItem(
      String quarantineId, String file, long line, String cause, String format, String content) {
    this(quarantineId, file, line, cause, format, content, null, null);
  }

  public QuarantineItem markLatent() {
    return createCopy(true, disputedRecordIds);
  }

  public QuarantineItem withDisputedRecordIds(List<String> recordIds) {
    return createCopy(latent, recordIds);
  }

  private QuarantineItem createCopy(
      @Nullable Boolean latent, @Nullable List<String> disputedRecordIds) {
    return new QuarantineItem(
        quarantineId,
        file,
        line,
        cause,
        format,
        content,
        patientIds,
        types,
        holdsWatermark,
        namespace,
        corrects,
        latent,
        disputedRecordIds);
  }
}
