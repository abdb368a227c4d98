package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Coding;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.service.outbound.Acceptance;
import com.cireda.ledger.service.outbound.EventFeed;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.FeedEvent;
import com.cireda.ledger.service.view.ReviewView;
import com.google.common.base.CharMatcher;
import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import java.io.IOException;
import java.util.List;

/** Writes an accepted recommendation as a FHIR R4 {@code Task}. */
final class TaskJson {
  private static final Escaper URN_ESCAPER = new PercentEscaper("-._", /* plusForSpace= */ false);

  /** A FHIR string has no control character other than these. */
  private static final CharMatcher FORBIDDEN =
      CharMatcher.javaIsoControl().and(CharMatcher.noneOf("\t\r\n"));

  private TaskJson() {}

  static void writeTask(
      JsonWriter json, EventFeed.Item item, Acceptance acceptance, String sourceId)
      throws IOException {
    ActionView action = acceptance.action();
    RecommendationVersion accepted = acceptance.version();
    Action.Kind laterDecision = acceptance.laterDecision();
    json.put("resourceType", "Task");
    json.put("id", EventJson.formatActionId(action));
    List<String> labels = accepted.getSecurityLabelsList();
    if (!labels.isEmpty()) {
      json.putObject(
          "meta", _ -> json.putObjects("security", labels, TaskJson::writeSecurityLabel));
    }
    json.putObjects(
        "identifier",
        List.of(EventJson.formatActionId(action)),
        (_, id) -> writeIdentifier(json, "action", id));
    if (laterDecision != null) {
      writeStatus(
          json,
          "cancelled",
          switch (laterDecision) {
            case DISMISS -> "The recommendation was dismissed after its acceptance.";
            case DEFER -> "The recommendation was deferred after its acceptance.";
            default -> "The recommendation was accepted again, which has its own task.";
          });
    } else if (item.event().content() instanceof FeedEvent.Reviewed(ReviewView review)) {
      writeStatus(
          json,
          "on-hold",
          review.cause() == ReviewItem.Cause.SPLIT
              ? "The patient's identity was corrected, so the evidence may be another person's."
              : "The evidence was corrected or retracted.");
    } else {
      json.put("status", "requested");
    }
    json.put("intent", "proposal");
    json.put("priority", accepted.getSeverity() == Severity.CRITICAL ? "urgent" : "routine");
    json.putObject(
        "code",
        _ ->
            json.putObjects(
                "coding",
                List.of(
                    Coding.newBuilder()
                        .setSystem("urn:cireda:rule")
                        .setCode(accepted.getRuleId())
                        .build()),
                FactJson::writeCoding));
    json.put("description", accepted.getSummary());
    if (item.patientIds().isEmpty()) {
      writeReference(json, "for", "Patient", "member", action.getMemberId());
    } else {
      writeReference(
          json,
          "for",
          "Patient",
          "source:" + URN_ESCAPER.escape(sourceId),
          item.patientIds().getFirst());
    }
    json.putSystemTime("authoredOn", action.systemTime());
    json.putSystemTime("lastModified", item.event().systemTime());
    writeReference(json, "requester", "Practitioner", "clinician", action.clinicianId());
    String note = FORBIDDEN.replaceFrom(action.action().getNote(), ' ').strip();
    if (!note.isEmpty()) {
      json.putObjects(
          "note", List.of(note), (_, text) -> json.put("text", Texts.escapeMarkdown(text)));
    }
  }

  /** A fact keeps only the code of a label, whose system is known for the two restricted levels. */
  private static void writeSecurityLabel(JsonWriter json, String label) throws IOException {
    if (label.equals("R") || label.equals("V")) {
      json.put("system", "http://terminology.hl7.org/CodeSystem/v3-Confidentiality");
    }
    json.put("code", label);
  }

  private static void writeStatus(JsonWriter json, String status, String reason)
      throws IOException {
    json.put("status", status);
    json.putObject("statusReason", _ -> json.put("text", reason));
  }

  private static void writeReference(
      JsonWriter json, String name, String type, String namespace, String value)
      throws IOException {
    json.putObject(
        name,
        _ -> {
          json.put("type", type);
          json.putObject("identifier", _ -> writeIdentifier(json, namespace, value));
        });
  }

  private static void writeIdentifier(JsonWriter json, String namespace, String value)
      throws IOException {
    json.put("system", "urn:cireda:" + namespace);
    json.put("value", value);
  }
}
