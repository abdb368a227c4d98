package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.engine.patient.matching.Comparison;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.MatchCounts;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.service.view.LinkOutcome;
import com.cireda.ledger.service.view.MatchCandidate;
import com.cireda.ledger.service.view.MatchPreview;
import java.io.IOException;
import java.util.Map;

/** Reads a steward's links, and writes candidates, previews and counts. */
public final class MatchJson {
  public static final int MAX_LINK_COUNT = 1000;

  private MatchJson() {}

  public static Link readLink(JsonFields fields) {
    return Link.newBuilder()
        .setMemberId(fields.getIdentifier("memberId"))
        .setIdentifier(MemberJson.readIdentifier(fields))
        .build();
  }

  public static void writeOutcome(JsonWriter json, LinkOutcome outcome) throws IOException {
    json.put("status", outcome.status());
    json.putIfNotEmpty("cause", outcome.cause());
  }

  public static void writeCandidate(JsonWriter json, MatchCandidate candidate) throws IOException {
    json.put("grade", candidate.getGrade());
    json.putNumber("score", Math.max(0, candidate.getScore()) / 100.0);
    json.put("policyVersion", candidate.policyVersion());
    json.putObject("agreement", _ -> writeComparison(json, candidate.comparison()));
    json.putObject("member", _ -> MemberJson.writeMember(json, candidate.member()));
    switch (candidate) {
      case MatchCandidate.Duplicate duplicate ->
          json.putObject("otherMember", _ -> MemberJson.writeMember(json, duplicate.otherMember()));
      case MatchCandidate.Patient unlinked ->
          json.putObject(
              "patient",
              _ -> {
                MemberJson.writeIdentifier(json, unlinked.patient().getIdentifier());
                MemberJson.writeDemographics(json, unlinked.patient().getCurrent());
                json.put("hasFacts", unlinked.hasFacts());
              });
    }
  }

  private static void writeComparison(JsonWriter json, Comparison comparison) throws IOException {
    json.put("name", comparison.name());
    json.put("birthDate", comparison.birthDate());
    json.put("sex", comparison.sex());
    for (String type : PatientJson.STRONG_ID_TYPES) {
      String otherwise = comparison.differentIdTypes().contains(type) ? "different" : "unknown";
      json.put(type, comparison.sameIdTypes().contains(type) ? "same" : otherwise);
    }
  }

  public static void writePreview(JsonWriter json, MatchPreview preview) throws IOException {
    writeCandidate(json, preview.candidate());
    json.put("factCount", preview.factCount());
    if (preview.isStatedDistinct()) {
      json.put("statedDistinct", true);
    }
    json.put("recordsDeath", preview.recordsDeath());
    json.putObjects("changes", preview.changes(), RuleChangeJson::writeChange);
  }

  public static void writeCounts(JsonWriter json, Map.Entry<String, MatchCounts> source)
      throws IOException {
    json.put("sourceId", source.getKey());
    json.put("unlinkedCount", source.getValue().getUnlinkedCount());
    json.put("probableCount", source.getValue().getProbableCount());
    json.put("possibleCount", source.getValue().getPossibleCount());
    json.put("automaticLinkCount", source.getValue().getAutomaticLinkCount());
  }
}
