package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.PatientReply;
import com.cireda.ledger.model.Refusal;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The requests with an idempotency key that were applied or refused (journal/late-attempts.md). */
public final class AppliedRequests {
  private static final char SEPARATOR = '/';

  private final KeyValueReader reader;

  AppliedRequests(KeyValueReader reader) {
    this.reader = reader;
  }

  /**
   * Returns a request's id.
   *
   * @param contentHash covers the caller, path, key and body; releases up to 0.2.0 stored it alone
   * @param targetHash covers the method and query
   */
  public static String formatRequestId(String contentHash, String targetHash) {
    return contentHash + SEPARATOR + targetHash;
  }

  /** Returns when the request was applied, if that is not after {@code asOf}. */
  public OptionalLong findSystemTime(String requestId, long asOf) {
    byte[] value = findRow(Table.APPLIED_REQUESTS, requestId);
    return value == null || Keys.decodeNumber(value) > asOf
        ? OptionalLong.empty()
        : OptionalLong.of(Keys.decodeNumber(value));
  }

  /** Returns the default instance if the request stored no reply. */
  public PatientReply getPatientReply(String requestId) {
    byte[] value = findRow(Table.PATIENT_REPLIES, requestId);
    return value == null
        ? PatientReply.getDefaultInstance()
        : Messages.parse(PatientReply.parser(), value);
  }

  public @Nullable Refusal findRefusal(String requestId) {
    byte[] value = findRow(Table.REFUSED_REQUESTS, requestId);
    return value == null ? null : Messages.parse(Refusal.parser(), value);
  }

  /** A row of an earlier release matches any method and query, as it did in that release. */
  private byte @Nullable [] findRow(Table table, String requestId) {
    byte[] value = reader.get(table, Keys.encode(requestId));
    int separatorIndex = requestId.indexOf(SEPARATOR);
    return value != null || separatorIndex < 0
        ? value
        : reader.get(table, Keys.encode(requestId.substring(0, separatorIndex)));
  }

  void applyChange(CatalogChange change, long systemTime, KeyValueWriter writer) {
    if (change.hasRefusal()) {
      Refusal refusal = change.getRefusal();
      writer.put(
          Table.REFUSED_REQUESTS, Keys.encode(refusal.getRequestId()), refusal.toByteArray());
    }
    if (!change.getRequestId().isEmpty()) {
      writer.put(
          Table.APPLIED_REQUESTS, Keys.encode(change.getRequestId()), Keys.encode(systemTime));
      if (change.getPatientReply().getSerializedSize() > 0) {
        writer.put(
            Table.PATIENT_REPLIES,
            Keys.encode(change.getRequestId()),
            change.getPatientReply().toByteArray());
      }
    }
  }
}
