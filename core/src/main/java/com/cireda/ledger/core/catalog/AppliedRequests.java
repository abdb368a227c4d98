package com.cireda.ledger.core.catalog;

import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.PatientReply;
import com.cireda.ledger.core.model.Refusal;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.KeyValueWriter;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Table;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The requests with an idempotency key that were applied or refused (journal/late-attempts.md). */
public final class AppliedRequests {
  private final KeyValueReader reader;

  AppliedRequests(KeyValueReader reader) {
    this.reader = reader;
  }

  /** Returns when the request was applied, if that is not after {@code asOf}. */
  public OptionalLong findSystemTime(String requestId, long asOf) {
    byte[] value = reader.get(Table.APPLIED_REQUESTS, Keys.encode(requestId));
    return value == null || Keys.decodeNumber(value) > asOf
        ? OptionalLong.empty()
        : OptionalLong.of(Keys.decodeNumber(value));
  }

  /** Returns the default instance if the request stored no reply. */
  public PatientReply getPatientReply(String requestId) {
    byte[] value = reader.get(Table.PATIENT_REPLIES, Keys.encode(requestId));
    return value == null
        ? PatientReply.getDefaultInstance()
        : Messages.parse(PatientReply.parser(), value);
  }

  public @Nullable Refusal findRefusal(String requestId) {
    byte[] value = reader.get(Table.REFUSED_REQUESTS, Keys.encode(requestId));
    return value == null ? null : Messages.parse(Refusal.parser(), value);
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
