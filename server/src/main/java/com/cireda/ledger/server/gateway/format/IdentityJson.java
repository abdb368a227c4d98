package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.service.view.ChangePreview;
import com.cireda.ledger.service.view.Trace;
import java.io.IOException;
import java.util.OptionalLong;

/** Reads merges and splits, and writes them with their traces. */
public final class IdentityJson {
  private IdentityJson() {}

  /** A merge or split, with the time since which its members must be unchanged. */
  public record ChangeRequest(IdentityChange change, OptionalLong previewAsOf) {}

  public static ChangeRequest readMerge(JsonFields fields) {
    return new ChangeRequest(
        readChange(fields, IdentityChange.Kind.MERGE, "fromMemberId").build(),
        readPreviewTime(fields));
  }

  public static ChangeRequest readSplit(JsonFields fields) {
    IdentityChange.Builder change =
        readChange(fields, IdentityChange.Kind.SPLIT, "memberId")
            .addAllIdentifiers(
                fields.getObjects(
                    "identifiers", MemberJson.MAX_IDENTIFIER_COUNT, MemberJson::readIdentifier));
    fields.findObject("member", MemberJson::readDemographics).ifPresent(change::setDemographics);
    return new ChangeRequest(change.build(), readPreviewTime(fields));
  }

  public static OptionalLong readPreviewTime(JsonFields fields) {
    return fields
        .find("previewAsOf", Times::parseTime)
        .map(OptionalLong::of)
        .orElseGet(OptionalLong::empty);
  }

  public static void writeChange(JsonWriter json, IdentityChange change) throws IOException {
    json.put("changeId", change.getChangeId());
    json.put("kind", change.getKind());
    json.put("fromMemberId", change.getFromMemberId());
    json.put("intoMemberId", change.getIntoMemberId());
    json.putObjects("identifiers", change.getIdentifiersList(), MemberJson::writeIdentifier);
    json.put("reason", change.getReason());
    json.putIfNotEmpty("actor", change.getUserId());
    json.putSystemTime("systemTime", change.getSystemTime());
  }

  public static void writeTrace(JsonWriter json, Trace trace) throws IOException {
    json.putObjectOrNull("change", trace.change(), IdentityJson::writeChange);
    json.putObjects("facts", trace.facts(), FactJson::writeFact);
    json.putObjects("recommendationVersions", trace.versions(), RecommendationJson::writeReference);
    json.putObjects("packages", trace.packages(), IdentityJson::writePackage);
    json.putObjects("actions", trace.actions(), VerdictJson::writeAction);
    json.putStrings("uncorrectedDevices", trace.listUncorrectedDevices());
  }

  public static void writePreview(JsonWriter json, ChangePreview preview) throws IOException {
    json.putObjectOrNull("target", preview.target(), MemberJson::writeMember);
    json.put("targetExists", preview.targetExists());
    writeTrace(json, preview.trace());
  }

  public static void writeLink(JsonWriter json, Link link) throws IOException {
    MemberJson.writeIdentifier(json, link.getIdentifier());
    json.putOrNull("memberId", link.getMemberId());
  }

  private static IdentityChange.Builder readChange(
      JsonFields fields, IdentityChange.Kind kind, String fromField) {
    return IdentityChange.newBuilder()
        .setKind(kind)
        .setChangeId(fields.getIdentifier("changeId"))
        .setFromMemberId(fields.getIdentifier(fromField))
        .setIntoMemberId(fields.getIdentifier("intoMemberId"))
        .setReason(fields.get("reason", Texts::checkReason));
  }

  private static void writePackage(JsonWriter json, Trace.TracedPackage traced) throws IOException {
    json.put("packageId", traced.packageId());
    json.put("memberId", traced.memberId());
    json.put("deviceId", traced.deviceId());
    json.putSystemTimeOrNull("recalledAt", traced.recalledAt());
    json.putSystemTimeOrNull("confirmedAt", traced.confirmedAt());
  }
}
