package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.patient.PatientOutcome;
import com.cireda.ledger.engine.patient.PatientOutcome.Status;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.model.PatientReply;
import java.util.ArrayList;
import java.util.List;

/** Converts the outcomes of a request's statements to their stored form, and back. */
final class PatientReplies {
  private PatientReplies() {}

  static PatientReply encodeOutcomes(
      List<PatientStatement> statements, List<PatientOutcome> outcomes) {
    var reply = PatientReply.newBuilder();
    for (int index = 0; index < outcomes.size(); index++) {
      PatientOutcome outcome = outcomes.get(index);
      PatientOutcome usual = createDefaultOutcome(statements.get(index));
      if (!outcome.equals(usual)) {
        reply
            .addOutcomesBuilder()
            .setStatementIndex(index)
            .setPatientId(outcome.patientId().equals(usual.patientId()) ? "" : outcome.patientId())
            .setStatus(outcome.status().name())
            .setCause(outcome.cause());
      }
    }
    return reply.build();
  }

  static List<PatientOutcome> decodeOutcomes(
      List<PatientStatement> statements, PatientReply reply) {
    var outcomes =
        new ArrayList<>(statements.stream().map(PatientReplies::createDefaultOutcome).toList());
    for (PatientReply.Outcome stored : reply.getOutcomesList()) {
      int index = stored.getStatementIndex();
      String patientId =
          stored.getPatientId().isEmpty() ? outcomes.get(index).patientId() : stored.getPatientId();
      outcomes.set(
          index,
          new PatientOutcome(patientId, Status.valueOf(stored.getStatus()), stored.getCause()));
    }
    return outcomes;
  }

  private static PatientOutcome createDefaultOutcome(PatientStatement statement) {
    return new PatientOutcome(statement.identifiers().getFirst().value(), Status.LINKED, "");
  }
}
