package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Verdict;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.Explanation;
import com.cireda.ledger.service.view.SyncReply;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes what became of an action. */
public final class VerdictJson {
  private VerdictJson() {}

  /** Writes a verdict as a sync reply shows it. */
  static void writeResult(JsonWriter json, ActionView result, SyncReply reply) throws IOException {
    json.put("sequence", result.action().getSequence());
    boolean isSuperseded = result.verdict().getReason() == Verdict.Reason.SUPERSEDED;
    writeVerdict(
        json,
        result,
        isSuperseded ? reply.replacements().get(SyncReply.getReplacementId(result)) : null);
    Explanation explanation = reply.explanations().get(result.action().getSequence());
    if (explanation != null) {
      ExplanationJson.writeChanges(json, explanation);
    }
  }

  /** Writes an action as its device sent it, with the device and the verdict. */
  public static void writeAction(JsonWriter json, ActionView view) throws IOException {
    ActionJson.writeAction(json, view.action(), view.getMemberId());
    json.put("deviceId", view.deviceId());
    json.putIfNotEmpty("clinicianId", view.clinicianId());
    writeVerdict(json, view, null);
  }

  private static void writeVerdict(
      JsonWriter json, ActionView view, @Nullable RecommendationVersion successor)
      throws IOException {
    Verdict verdict = view.verdict();
    switch (verdict.getReason()) {
      case APPLIED -> json.put("outcome", "applied");
      case IDENTITY_CHANGED,
          WITHDRAWN,
          SUPERSEDED,
          ALREADY_DECIDED,
          CONFLICT_BEFORE_RESTORE,
          MEMBER_SUSPENDED,
          OBSERVATION_IN_DOUBT -> {
        json.put("outcome", "conflict");
        json.put("reason", verdict.getReason());
        json.putObject("replacement", _ -> writeReplacement(json, verdict, successor));
      }
      case UNKNOWN_PACKAGE, UNKNOWN_RECOMMENDATION, UNKNOWN_OBSERVATION, INVALID, UNRECOGNIZED -> {
        json.put("outcome", "rejected");
        json.put("reason", verdict.getReason());
      }
    }
    json.putIfNotEmpty("detail", view.getDetail());
    json.putSystemTime("systemTime", view.systemTime());
  }

  private static void writeReplacement(
      JsonWriter json, Verdict verdict, @Nullable RecommendationVersion successor)
      throws IOException {
    if (verdict.getIdentityVersion() != 0) {
      json.put("identityVersion", verdict.getIdentityVersion());
    }
    if (verdict.hasWithdrawal()) {
      RecommendationJson.writeWithdrawal(json, verdict.getWithdrawal());
    }
    if (verdict.getVersion() != 0) {
      json.put("version", verdict.getVersion());
    }
    if (successor != null) {
      json.put("severity", successor.getSeverity());
      json.put("summary", successor.getSummary());
      json.putEnums("causes", successor.getCausesList());
    }
    if (verdict.hasDecision()) {
      json.putObject("decision", _ -> ActionJson.writeDecision(json, verdict.getDecision()));
    }
  }
}
