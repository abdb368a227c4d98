package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.engine.evaluation.NamedEvidence;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Watermark;
import com.cireda.ledger.model.Withdrawal;
import com.cireda.ledger.server.gateway.json.JsonFragment;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import java.io.IOException;
import java.util.List;

/** Writes recommendation versions. */
public final class RecommendationJson {
  public static final int MAX_SHOWN_EVIDENCE_COUNT = 20;

  private RecommendationJson() {}

  /** Returns the fields that follow {@code recommendationId} in a package. */
  static byte[] renderFragment(RecommendationVersion version) {
    return JsonFragment.renderBytes(json -> writeContent(json, version, MAX_SHOWN_EVIDENCE_COUNT));
  }

  /** Writes a version with all of its evidence and the reasons that it exists. */
  public static void writeExplained(JsonWriter json, RecommendationVersion version)
      throws IOException {
    writeId(json, version);
    json.put("memberId", version.getMemberId());
    writeContent(json, version, Integer.MAX_VALUE);
    json.putSystemTime("systemTime", version.getSystemTime());
    json.put("identityVersion", version.getIdentityVersion());
    json.putEnums("causes", version.getCausesList());
  }

  /** Writes a version without its evidence. */
  public static void writeReference(JsonWriter json, RecommendationVersion version)
      throws IOException {
    writeId(json, version);
    json.put("memberId", version.getMemberId());
    writeConclusion(json, version);
    json.putSystemTime("systemTime", version.getSystemTime());
  }

  public static void writeWithdrawal(JsonWriter json, Withdrawal withdrawal) throws IOException {
    json.putSystemTime("withdrawnAt", withdrawal.getSystemTime());
    json.putEnums("withdrawalCauses", withdrawal.getCausesList());
  }

  static void writeId(JsonWriter json, RecommendationVersion version) throws IOException {
    json.put(
        "recommendationId", Recommendations.formatId(version.getMemberId(), version.getRuleId()));
  }

  private static void writeConclusion(JsonWriter json, RecommendationVersion version)
      throws IOException {
    json.put("version", version.getVersion());
    json.put("ruleId", version.getRuleId());
    json.put("ruleVersion", version.getRuleVersion());
    json.put("severity", version.getSeverity());
    json.put("summary", version.getSummary());
  }

  private static void writeContent(
      JsonWriter json, RecommendationVersion version, int maxEvidenceCount) throws IOException {
    writeConclusion(json, version);
    writeEvidence(
        json,
        "supporting",
        NamedEvidence.listSupporting(version),
        version.getSupportingOmittedCount(),
        maxEvidenceCount);
    writeEvidence(
        json,
        "contradicting",
        NamedEvidence.listContradicting(version),
        version.getContradictingOmittedCount(),
        maxEvidenceCount);
    json.putObject(
        "watermarks",
        _ -> {
          for (Watermark watermark : version.getWatermarksList()) {
            json.putTimeOrNull(watermark.getSourceId(), watermark.hasTime(), watermark.getTime());
          }
        });
  }

  private static void writeEvidence(
      JsonWriter json, String name, List<Fact> facts, int omittedCount, int maxCount)
      throws IOException {
    int shownCount = Math.min(facts.size(), maxCount);
    json.putObjects(name, facts.subList(0, shownCount), FactJson::writeFact);
    if (shownCount < facts.size() + omittedCount) {
      json.put(name + "Omitted", facts.size() + omittedCount - shownCount);
    }
  }
}
