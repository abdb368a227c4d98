package com.cireda.ledger.server.gateway.sync;

import com.cireda.ledger.engine.event.FlatAction;
import com.cireda.ledger.engine.event.FlatDecision;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.server.gateway.format.ActionJson;
import com.cireda.ledger.server.gateway.format.FindingJson;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The unchecked fields of a {@link Wire.Action}. As in JSON, a fault marks the action invalid, so
 * that it cannot block the queue.
 */
final class SentAction {
  /** The fields of a {@link Wire.Citation}, null if absent. */
  record Citation(
      @Nullable String memberId,
      @Nullable String packageId,
      @Nullable String recommendationId,
      int version,
      boolean hasValidValues) {
    static Citation of(
        @Nullable String memberId,
        @Nullable String packageId,
        @Nullable String recommendationId,
        int version) {
      return new Citation(
          memberId,
          packageId,
          recommendationId,
          version,
          isValidText(memberId, Texts::checkIdentifier)
              && isValidText(packageId, ActionJson::checkReference)
              && isValidText(recommendationId, ActionJson::checkReference)
              && version >= 0);
    }

    Action.Builder toBuilder() {
      Action.Builder action = Action.newBuilder();
      if (memberId != null) {
        action.setMemberId(checkText(action, "memberId", memberId, Texts::checkIdentifier));
      }
      if (packageId != null) {
        action.setPackageId(checkText(action, "packageId", packageId, ActionJson::checkReference));
      }
      if (recommendationId != null) {
        action.setRecommendationId(
            checkText(action, "recommendationId", recommendationId, ActionJson::checkReference));
      }
      if (version < 0) {
        ActionJson.rejectValue(action, "recommendationVersion", Integer.toString(version));
      } else {
        action.setRecommendationVersion(version);
      }
      return action;
    }
  }

  int citationIndex;
  int kind;
  boolean hasOccurredAt;
  long occurredAt = FlatDecision.NO_TIME;
  String overrideReason = "";
  String note = "";
  boolean hasDeferUntil;
  long deferUntil = FlatDecision.NO_TIME;
  boolean wasConflict;
  @Nullable String observation;

  /** Builds a message only for a finding, a former conflict or an invalid action. */
  FlatAction toAction(long sequence, @Nullable Citation cited) {
    if (cited != null
        && cited.hasValidValues()
        && cited.memberId() != null
        && cited.packageId() != null
        && cited.recommendationId() != null
        && isValidDecision()) {
      return new FlatAction(
          sequence,
          cited.memberId(),
          cited.packageId(),
          cited.recommendationId(),
          cited.version(),
          kind,
          occurredAt,
          deferUntil,
          overrideReason,
          note,
          Action.getDefaultInstance());
    }
    return FlatAction.of(toMessage(sequence, cited));
  }

  Action toMessage(long sequence, @Nullable Citation cited) {
    Action.Builder action = cited == null ? Action.newBuilder() : cited.toBuilder();
    action.setSequence(sequence).setWasConflict(wasConflict);
    if (Wire.Action.Kind.forNumber(kind) == null) {
      ActionJson.rejectValue(action, "kind", Integer.toString(kind));
    } else {
      action.setKindValue(kind);
    }
    if (hasOccurredAt && checkTime(action, "occurredAt", occurredAt)) {
      action.setOccurredAt(occurredAt);
    }
    action.setOverrideReason(checkText(action, "overrideReason", overrideReason, Texts::checkNote));
    action.setNote(checkText(action, "note", note, Texts::checkNote));
    if (hasDeferUntil && checkTime(action, "deferUntil", deferUntil)) {
      action.setDeferUntil(deferUntil);
    }
    if (observation != null && Findings.isFinding(action)) {
      FindingJson.readObservation(action, observation);
    }
    return ActionJson.completeAction(action, cited != null);
  }

  private boolean isValidDecision() {
    return kind >= Action.Kind.ACCEPT_VALUE
        && kind <= Action.Kind.DEFER_VALUE
        && !wasConflict
        && isValidTime(occurredAt)
        && (!hasDeferUntil || isValidTime(deferUntil))
        && isValidText(overrideReason, Texts::checkNote)
        && isValidText(note, Texts::checkNote);
  }

  private static boolean isValidTime(long micros) {
    return Times.clampTime(micros) == micros;
  }

  private static boolean isValidText(@Nullable String text, UnaryOperator<String> check) {
    try {
      return text == null || check.apply(text).equals(text);
    } catch (InvalidValueException _) {
      return false;
    }
  }

  /** Returns {@code text}, or marks the action invalid and returns empty text. */
  private static String checkText(
      Action.Builder action, String field, String text, UnaryOperator<String> check) {
    try {
      return check.apply(text);
    } catch (InvalidValueException e) {
      ActionJson.rejectValue(action, field, TextNode.valueOf(text).toString());
      return "";
    }
  }

  private static boolean checkTime(Action.Builder action, String field, long micros) {
    boolean isValid = isValidTime(micros);
    if (!isValid) {
      ActionJson.rejectValue(action, field, Long.toString(micros));
    }
    return isValid;
  }
}
