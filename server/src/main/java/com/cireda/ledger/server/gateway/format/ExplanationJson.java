package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.ReviewResolution;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.service.view.ExplainedReview;
import com.cireda.ledger.service.view.Explanation;
import com.cireda.ledger.service.view.FactChange;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes why a decision conflicts or is undermined. */
public final class ExplanationJson {
  private ExplanationJson() {}

  /** Writes the fields that the review queue and a device's notice share. */
  public static void writeReview(JsonWriter json, ExplainedReview item) throws IOException {
    json.put("memberId", item.review().action().getMemberId());
    json.put("memberName", item.explanation().member().getName());
    json.put("cause", item.review().cause());
    json.putSystemTime("systemTime", item.review().systemTime());
    json.put("severity", item.explanation().cited().getSeverity());
    json.put("summary", item.explanation().cited().getSummary());
    writeChanges(json, item.explanation());
  }

  static void writeNotice(JsonWriter json, ExplainedReview notice) throws IOException {
    Action action = notice.review().action().action();
    json.put("deviceId", notice.review().action().deviceId());
    json.put("sequence", action.getSequence());
    json.put("packageId", action.getPackageId());
    if (!notice.review().isUndermined()) {
      json.put("reason", notice.review().action().verdict().getReason());
    }
    json.put("recommendationId", action.getRecommendationId());
    json.put("recommendationVersion", action.getRecommendationVersion());
    json.put("kind", action.getKind());
    writeReview(json, notice);
  }

  static void writeChanges(JsonWriter json, Explanation explanation) throws IOException {
    json.putObjects("changes", explanation.changes(), ExplanationJson::writeChange);
    if (explanation.omittedCount() > 0) {
      json.put("changesOmitted", explanation.omittedCount());
    }
    if (explanation.areChangesUnknown()) {
      json.put("changesUnknown", true);
    }
  }

  private static void writeChange(JsonWriter json, FactChange change) throws IOException {
    json.put("change", change.kind());
    writeFact(json, "before", change.before());
    writeFact(json, "after", change.after());
  }

  private static void writeFact(JsonWriter json, String name, @Nullable Fact fact)
      throws IOException {
    if (fact != null) {
      json.putObjectOrNull(name, fact, FactJson::writeFact);
    }
  }

  public static void writeResolution(JsonWriter json, ReviewResolution resolution)
      throws IOException {
    json.put("actor", resolution.getUserId());
    json.put("note", resolution.getNote());
    json.putIfNotEmpty("fileUnder", resolution.getFileUnder());
    json.putIfNotEmpty("recordId", resolution.getRecordId());
    if (resolution.getDiscard()) {
      json.put("discard", true);
    }
    json.putSystemTime("systemTime", resolution.getSystemTime());
  }
}
