package com.cireda.ledger.service.records.events;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.records.PatientScopedIds;
import java.util.Objects;

/**
 * Names a row log.
 *
 * @param baseId the id of a list, or the record id of a visit or an order
 */
public record RowLogId(RecordEvent.Kind kind, String baseId) {
  /** No source can send a control character, so no record has such an id. */
  private static final String ENTRY_PREFIX = "\u0018";

  public static RowLogId of(Fact row) {
    RecordEvent event = row.getFiling().getEvent();
    return new RowLogId(
        event.getKind(), event.getListId().isEmpty() ? row.getRecordId() : event.getListId());
  }

  public static RowLogId parseEntryId(String entryId) {
    return new RowLogId(
        Objects.requireNonNull(RecordEvent.Kind.forNumber(entryId.charAt(1) - '0')),
        entryId.substring(2));
  }

  String formatEntryId() {
    return ENTRY_PREFIX + kind.getNumber() + baseId;
  }

  public boolean isList() {
    return kind == RecordEvent.Kind.LIST;
  }

  RowLogId replacePatient(String patientId, String otherPatientId) {
    return new RowLogId(kind, PatientScopedIds.replacePatient(baseId, patientId, otherPatientId));
  }
}
