package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.service.view.RuleChange;
import java.io.IOException;

/** Writes what a preview would do to one rule of a member. */
public final class RuleChangeJson {
  private RuleChangeJson() {}

  public static void writeChange(JsonWriter json, RuleChange change) throws IOException {
    json.put("memberId", change.memberId());
    json.put("ruleId", change.ruleId());
    json.put("effect", change.getEffect());
    if (change.reopensDecision()) {
      json.put("reopens", change.disposition());
    }
    if (change.cannotAssess() != null) {
      json.put("cannotAssess", change.cannotAssess());
    }
    json.putObjectOrNull("before", change.before(), RuleChangeJson::writeFinding);
    json.putObjectOrNull("after", change.after(), RuleChangeJson::writeFinding);
  }

  private static void writeFinding(JsonWriter json, RecommendationVersion finding)
      throws IOException {
    json.put("severity", finding.getSeverity());
    json.put("summary", finding.getSummary());
  }
}
