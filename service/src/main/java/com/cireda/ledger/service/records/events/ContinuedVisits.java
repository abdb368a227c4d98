package com.cireda.ledger.service.records.events;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.Sending;
import com.cireda.ledger.model.SentRow;
import com.cireda.ledger.records.Reading;
import com.cireda.ledger.records.Reduction;
import com.cireda.ledger.records.ReductionContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Collects the HL7 visits that go on although an admission was cancelled. Such a cancellation casts
 * no doubt on their diagnoses.
 */
final class ContinuedVisits {
  private static final Pattern VISIT_ID = Pattern.compile("(?s)(?:.*?\\^)??PV1/(.*)");

  private final ReductionContext context;
  private final Map<RowLogId, String> patientIdsByList = new LinkedHashMap<>();

  ContinuedVisits(ReductionContext context) {
    this.context = context;
  }

  static boolean isDispute(Fact row) {
    return row.getFiling().getEvent().getAction() == RecordEvent.Action.DISPUTE;
  }

  /**
   * Adds the lists of diagnoses for which {@code reduction} outlasts all cancellations in {@code
   * rows}.
   */
  void addVisit(List<SentRow> rows, Reduction reduction) {
    var cancelledLists = new LinkedHashMap<RowLogId, String>();
    for (SentRow row : rows) {
      Fact fact = row.getFact();
      RecordEvent event = fact.getFiling().getEvent();
      if (event.getKind() != RecordEvent.Kind.VISIT
          || event.getAction() != RecordEvent.Action.CANCEL) {
        continue;
      }
      Matcher visitId = VISIT_ID.matcher(fact.getRecordId());
      if (visitId.matches()) {
        (isOutlasted(row, reduction) ? patientIdsByList : cancelledLists)
            .put(
                new RowLogId(
                    RecordEvent.Kind.LIST,
                    "condition/" + fact.getPatientId() + '/' + visitId.group(1) + '/'),
                fact.getPatientId());
      }
    }
    patientIdsByList.keySet().removeAll(cancelledLists.keySet());
  }

  /** Returns the list of diagnoses of each visit, with its patient. */
  Map<RowLogId, String> getLists() {
    return patientIdsByList;
  }

  /** Removes the rows that dispute the items of {@code log}, if its visit goes on. */
  void removeDisputes(RowLogId logId, RowLogEditor log) {
    if (patientIdsByList.containsKey(logId)) {
      log.getRows().listRows().stream()
          .filter(row -> isDispute(row.getFact()))
          .forEach(log.getRows()::removeRow);
    }
  }

  /** A visit that ended before the cancelled one only shares its number. */
  private boolean isOutlasted(SentRow cancellation, Reduction reduction) {
    Fact row = cancellation.getFact();
    long cancelledStart =
        row.getValidFrom() != 0
            ? row.getValidFrom()
            : TimeUnit.SECONDS.toMicros(
                cancellation.getSendingsList().stream()
                    .mapToLong(Sending::getRecordedSecond)
                    .max()
                    .orElseThrow());
    return reduction.readings().stream()
        .filter(reading ->
            reduction.disputes().stream()
                .noneMatch(dispute -> dispute.readings().contains(reading)))
        .map(Reading::fact)
        .anyMatch(visit ->
            context.isSameMember(visit.getPatientId(), row.getPatientId())
                && (!visit.hasValidTo() || visit.getValidTo() >= cancelledStart));
  }
}
