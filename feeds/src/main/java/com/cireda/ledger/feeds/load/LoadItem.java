package com.cireda.ledger.feeds.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch.ArchivedMessage;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.feeds.FeedRecord;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.Translation;
import com.cireda.ledger.feeds.fhir.FhirReader;
import com.google.common.base.Strings;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A record with its origin and its translation.
 *
 * @param assignedId its quarantine id, if that is not the digest of its content
 */
record LoadItem(
    String file,
    Format format,
    FeedRecord record,
    Translation translation,
    @Nullable String assignedId) {
  /** Starts the quarantine id of a patient's record that may describe another person. */
  static final String DISPUTE_PREFIX = "patient-";

  private static final int PATIENT_COUNT_MAX = 10_000;
  private static final int PATIENT_ID_BYTES_MAX = 128;
  private static final int RECORD_ID_BYTES_MAX = 256;
  private static final int CORRECTED_COUNT_MAX = 10_000;

  /** At three bytes a character, this is within the cluster's limit of 1 MiB. */
  private static final int CONTENT_LENGTH_MAX = 340_000;

  private static final int CAUSE_LENGTH_MAX = 2000;

  static LoadItem translateRecord(String file, Format format, FeedRecord record) {
    return new LoadItem(file, format, record, record.translate(), null);
  }

  LoadItem withAssignedId(String id) {
    return new LoadItem(file, format, record, translation, id);
  }

  /**
   * An error page or a truncated record stands for whatever its delivery lacks, so the same content
   * in another delivery needs another item.
   */
  LoadItem distinguishDelivery(String deliveryId) {
    return hasErrors()
            && !record.describesPatient()
            && (translation.listPatientIds().isEmpty()
                || mayBeTruncated()
                || (format == Format.FHIR
                    && translation.hasUnknownPatients()
                    && !FhirReader.isJson(record.content().get())))
        ? withAssignedId(
            computeDigest(deliveryId + '\n' + record.line() + '\n' + record.content().get()))
        : this;
  }

  boolean mayBeTruncated() {
    return translation.getErrors().stream()
        .anyMatch(error -> error.contains(Translation.TRUNCATION_MARK));
  }

  boolean hasErrors() {
    return !translation.getErrors().isEmpty();
  }

  <T extends Instruction> List<T> listInstructions(Class<T> type) {
    return translation.getInstructions().isEmpty()
        ? List.of()
        : translation.getInstructions().stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** The id is the content's digest, so a repeated import adds no item and reopens none. */
  QuarantineItem toQuarantineItem() {
    String content = record.content().get();
    String cause = String.join("; ", translation.getErrors());
    List<String> namedIds = translation.listPatientIds();
    List<String> patientIds = selectValidIds(namedIds);
    boolean namesPatients = !patientIds.isEmpty();
    List<QuarantineItem.CorrectedRecord> corrected = listCorrectedRecords();
    boolean isPartial =
        translation.hasUnknownPatients()
            || patientIds.size() < namedIds.size()
            || corrected.size() == CORRECTED_COUNT_MAX;
    Observation.Namespace namespace = translation.getNamespace();
    // A truncated record could be replayed as a different one, so it is archived instead.
    return new QuarantineItem(
        assignedId != null ? assignedId : computeDigest(content),
        file,
        record.line(),
        limitCause(cause),
        format.getName(),
        content.length() <= CONTENT_LENGTH_MAX ? toWellFormed(content) : "",
        namesPatients ? patientIds : null,
        namesPatients && !translation.getFailedTypes().isEmpty()
            ? translation.getFailedTypes()
            : null,
        (namesPatients && isPartial) ? Boolean.TRUE : null,
        namespace == null ? null : namespace.name(),
        corrected.isEmpty() ? null : corrected);
  }

  static String limitCause(String cause) {
    return toWellFormed(cause.substring(0, Math.min(cause.length(), CAUSE_LENGTH_MAX)));
  }

  private List<QuarantineItem.CorrectedRecord> listCorrectedRecords() {
    return translation.getCorrectedRecords().stream()
        .filter(stored ->
            isValidId(stored.recordId(), RECORD_ID_BYTES_MAX)
                && (Strings.isNullOrEmpty(stored.namespace())
                    || isValidId(stored.namespace(), RECORD_ID_BYTES_MAX)))
        .limit(CORRECTED_COUNT_MAX)
        .toList();
  }

  private static List<String> selectValidIds(List<String> patientIds) {
    return patientIds.stream().filter(LoadItem::isValidPatientId).limit(PATIENT_COUNT_MAX).toList();
  }

  static boolean isValidPatientId(String id) {
    return isValidId(id, PATIENT_ID_BYTES_MAX);
  }

  private static boolean isValidId(String id, int byteCountMax) {
    return id.equals(toWellFormed(id))
        && !id.matches("\\.{0,2}")
        && id.getBytes(UTF_8).length <= byteCountMax
        && id.chars().noneMatch(Character::isISOControl);
  }

  /**
   * Returns the record in parts if it would otherwise not be stored: an HL7 message that states
   * nothing for the ledger or has unsupported content, or a record too large for its quarantine
   * item.
   */
  List<ArchivedMessage> listArchivedParts() {
    boolean isUnread =
        format == Format.HL7V2
            && (!listInstructions(Instruction.Unsupported.class).isEmpty()
                || (translation.getObservations().isEmpty()
                    && listInstructions(Instruction.Watermark.class).isEmpty()));
    if (!hasErrors() && !isUnread) {
      return List.of();
    }
    String content = toWellFormed(record.content().get());
    if (hasErrors() && content.length() <= CONTENT_LENGTH_MAX) {
      return List.of();
    }
    String digest = assignedId != null ? assignedId : computeDigest(content);
    List<ArchivedMessage> parts = new ArrayList<>();
    for (int start = 0, end; start < content.length(); start = end) {
      end = Math.min(content.length(), start + CONTENT_LENGTH_MAX);
      end += Character.isHighSurrogate(content.charAt(end - 1)) ? 1 : 0;
      parts.add(
          new ArchivedMessage(
              String.format(Locale.ROOT, "%s-%03d", digest, parts.size()),
              content.substring(start, end),
              selectValidIds(translation.listPatientIds())));
    }
    return parts;
  }

  static String computeDigest(String text) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)), 0, 12);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }

  /** Replaces unpaired surrogates, which the cluster refuses. */
  static String toWellFormed(String text) {
    return new String(text.getBytes(UTF_8), UTF_8);
  }
}
