package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Withdrawal;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.service.outbound.Acceptance;
import com.cireda.ledger.service.outbound.EventFeed;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.FeedEvent;
import com.cireda.ledger.service.view.ReviewView;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Writes the events of the feed and of webhooks. */
public final class EventJson {
  private EventJson() {}

  /** No name stands for all types. */
  public static Set<FeedEvent.Type> parseTypes(List<String> names) {
    Set<FeedEvent.Type> types = EnumSet.allOf(FeedEvent.Type.class);
    names.forEach(name ->
        Texts.checkChoice(
            name, types.stream().map(FeedEvent.Type::formatName).toArray(String[]::new)));
    types.removeIf(type -> !names.isEmpty() && !names.contains(type.formatName()));
    return types;
  }

  public static void writeEvent(JsonWriter json, EventFeed.Item item, String sourceId)
      throws IOException {
    FeedEvent event = item.event();
    json.put("eventId", event.eventId());
    json.put("type", event.type().formatName());
    json.putSystemTime("systemTime", event.systemTime());
    json.put("memberId", event.memberId());
    if (!sourceId.isEmpty()) {
      json.putStrings("patientIds", item.patientIds());
    }
    switch (event.content()) {
      case FeedEvent.Changed(IdentityChange change) -> {
        json.put("changeId", change.getChangeId());
        json.putObjectOrNull("change", change, IdentityJson::writeChange);
      }
      case FeedEvent.Issued issued -> {
        writeVersionId(json, VersionId.of(issued.version()));
        json.put("severity", issued.version().getSeverity());
        json.put("summary", issued.version().getSummary());
        List<String> labels = issued.version().getSecurityLabelsList();
        if (!labels.isEmpty()) {
          json.putStrings("securityLabels", labels);
        }
        if (issued.decision() != null) {
          json.putObjectOrNull("decision", issued.decision(), ActionJson::writeDecision);
        }
      }
      case FeedEvent.Withdrawn(VersionId id, Withdrawal withdrawal) -> {
        writeVersionId(json, id);
        json.putEnums("withdrawalCauses", withdrawal.getCausesList());
      }
      case FeedEvent.Decided(ActionView action, VersionId version) ->
          writeAction(json, action, version);
      case FeedEvent.Reviewed(ReviewView review) -> writeReview(json, review);
    }
    for (int index = 0; index < item.acceptances().size(); index++) {
      Acceptance acceptance = item.acceptances().get(index);
      json.putObject(
          index == 0 ? "task" : "replacedTask",
          _ -> TaskJson.writeTask(json, item, acceptance, sourceId));
    }
  }

  /** A sequence alone can be used again after a restore. */
  static String formatActionId(ActionView action) {
    return Long.toHexString(action.systemTime()) + '-' + action.action().getSequence();
  }

  private static void writeReview(JsonWriter json, ReviewView review) throws IOException {
    writeAction(json, review.action(), review.action().getCitedVersionId());
    json.put("reviewId", review.reviewId());
    json.put("cause", review.cause());
    if (review.omittedCount() > 0) {
      json.put("omittedCount", review.omittedCount());
    }
    if (review.resolution() != null) {
      json.putObjectOrNull("resolution", review.resolution(), ExplanationJson::writeResolution);
    }
  }

  private static void writeAction(JsonWriter json, ActionView action, VersionId version)
      throws IOException {
    if (!version.ruleId().isEmpty()) {
      writeVersionId(json, version);
    }
    json.put("actionId", formatActionId(action));
    json.put("deviceId", action.deviceId());
    json.put("sequence", action.action().getSequence());
    json.putObjectOrNull("action", action, VerdictJson::writeAction);
  }

  private static void writeVersionId(JsonWriter json, VersionId id) throws IOException {
    json.put("recommendationId", Recommendations.formatId(id.memberId(), id.ruleId()));
    json.put("ruleId", id.ruleId());
    json.put("version", id.version());
  }
}
