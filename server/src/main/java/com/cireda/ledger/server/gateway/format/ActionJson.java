package com.cireda.ledger.server.gateway.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Decision;
import com.cireda.ledger.model.ExtraField;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.JsonReader;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.EnumSet;
import org.jspecify.annotations.Nullable;

/** Reads actions, and writes them with their verdicts. */
public final class ActionJson {
  private static final int MAX_REFERENCE_BYTES = 512;
  private static final int MAX_QUOTED_LENGTH = 200;
  private static final EnumNames<Action.Kind> KINDS =
      new EnumNames<>(EnumSet.range(Action.Kind.ACCEPT, Action.Kind.RETRACT));

  private ActionJson() {}

  /**
   * Reads one action. Only a bad {@code sequence} fails the request: any other fault marks the
   * action invalid, so that it consumes its number and cannot block the tablet's queue. Unknown
   * fields are kept: a newer tablet may send more, and a misspelled name must not lose its text.
   */
  static Action readAction(JsonReader reader) throws IOException {
    return readAction(reader, Action.newBuilder());
  }

  private static Action readAction(JsonReader reader, Action.Builder action) throws IOException {
    boolean hasVersion = false;
    String observation = null;
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      if (field.equals("sequence")) {
        action.setSequence(reader.getLong(1, Long.MAX_VALUE));
        continue;
      }
      if (field.equals(FindingJson.FIELD) && !reader.isString()) {
        observation = reader.readRawValue();
        action.addExtraFieldsBuilder().setName(field).setValue(toWellFormed(observation));
        continue;
      }
      hasVersion |= field.equals("recommendationVersion");
      try {
        readField(reader, field, action);
      } catch (InvalidValueException e) {
        rejectValue(action, field, reader.readRawValue());
      }
    }
    reader.requireField(action.getSequence() != 0, "sequence");
    if (observation != null && Findings.isFinding(action)) {
      // As in the compact form, a finding may cite the empty recommendation.
      if (action.getInvalidCause().equals("recommendationId cannot be \"\"")) {
        action.clearInvalidCause();
      }
      action.removeExtraFields(
          Iterables.indexOf(
              action.getExtraFieldsList(), extra -> extra.getName().equals(FindingJson.FIELD)));
      FindingJson.readObservation(action, observation);
    }
    return completeAction(action, hasVersion);
  }

  /**
   * Decodes an action that was sealed without its sequence. A null {@code json} is a placeholder,
   * equal to the one that the tablet app resends in a compact sync, where a version is never
   * absent.
   */
  public static Action decodeRelayedAction(
      byte @Nullable [] json, long sequence, boolean wasConflict) {
    Action.Builder action = Action.newBuilder().setSequence(sequence).setWasConflict(wasConflict);
    return json == null
        ? completeAction(
            action.setNote("lost in a restore and no longer retained by the device"),
            /* hasVersion= */ true)
        : JsonReader.decode(json, reader -> readAction(reader, action));
  }

  /** Marks {@code action} invalid because of a value, given as JSON text. */
  public static void rejectValue(Action.Builder action, String field, String value) {
    markInvalid(action, field + " cannot be " + abbreviateValue(value));
  }

  /** Marks {@code action} invalid if it lacks a required field. */
  public static Action completeAction(Action.Builder action, boolean hasVersion) {
    if (action.getInvalidCause().isEmpty()) {
      requireField(action, !action.getMemberId().isEmpty(), "memberId");
      requireField(action, !action.getPackageId().isEmpty(), "packageId");
      if (Findings.isFinding(action)) {
        requireField(action, action.hasObservation(), FindingJson.FIELD);
      } else {
        requireField(action, !action.getRecommendationId().isEmpty(), "recommendationId");
        requireField(action, hasVersion, "recommendationVersion");
      }
      requireField(action, action.getKind() != Action.Kind.KIND_UNSPECIFIED, "kind");
      requireField(action, action.hasOccurredAt(), "occurredAt");
    }
    return action.build();
  }

  /** Checks the id of a package or a recommendation. */
  public static String checkReference(String text) {
    return Texts.checkIdentifier(text, MAX_REFERENCE_BYTES);
  }

  /** Writes the fields that the device sent and that were valid. */
  static void writeAction(JsonWriter json, Action action, String memberId) throws IOException {
    json.put("sequence", action.getSequence());
    json.putIfNotEmpty("memberId", memberId);
    json.putIfNotEmpty("packageId", action.getPackageId());
    json.putIfNotEmpty("recommendationId", action.getRecommendationId());
    if (action.hasObservation()) {
      json.putObject(
          FindingJson.FIELD,
          _ -> {
            if (action.getKind() == Action.Kind.RETRACT) {
              json.putIfNotEmpty("recordId", action.getObservation().getRecordId());
            }
            FactJson.writeObservation(json, action.getObservation());
          });
    } else {
      json.put("recommendationVersion", action.getRecommendationVersion());
    }
    if (action.getKind() != Action.Kind.KIND_UNSPECIFIED) {
      json.put("kind", action.getKind());
    }
    if (action.hasOccurredAt()) {
      json.putTime("occurredAt", action.getOccurredAt());
    }
    json.putIfNotEmpty("overrideReason", action.getOverrideReason());
    json.putIfNotEmpty("note", action.getNote());
    if (action.hasDeferUntil()) {
      json.putTime("deferUntil", action.getDeferUntil());
    }
    if (action.getExtraFieldsCount() > 0) {
      json.putObject(
          "extraFields",
          _ -> {
            for (ExtraField field : action.getExtraFieldsList()) {
              json.put(field.getName(), field.getValue());
            }
          });
    }
  }

  static void writeDecision(JsonWriter json, Decision decision) throws IOException {
    json.put("kind", decision.getKind());
    json.put("deviceId", decision.getDeviceId());
    json.putSystemTime("systemTime", decision.getSystemTime());
    json.put("version", decision.getVersion());
    if (decision.hasOccurredAt()) {
      json.putTime("occurredAt", decision.getOccurredAt());
    }
    if (decision.hasDeferUntil()) {
      json.putTime("deferUntil", decision.getDeferUntil());
    }
  }

  private static void readField(JsonReader reader, String field, Action.Builder action)
      throws IOException {
    switch (field) {
      case "memberId" -> action.setMemberId(Texts.checkIdentifier(reader.getString()));
      case "packageId" -> action.setPackageId(checkReference(reader.getString()));
      case "recommendationId" -> action.setRecommendationId(checkReference(reader.getString()));
      case "recommendationVersion" ->
          action.setRecommendationVersion((int) reader.getLong(0, Integer.MAX_VALUE));
      case "kind" -> action.setKind(KINDS.parse(reader.getString()));
      case "occurredAt" -> action.setOccurredAt(Times.parseTime(reader.getString()));
      case "overrideReason" -> action.setOverrideReason(Texts.checkNote(reader.getString()));
      case "note" -> action.setNote(Texts.checkNote(reader.getString()));
      case "deferUntil" -> action.setDeferUntil(Times.parseTime(reader.getString()));
      case "wasConflict" -> action.setWasConflict(reader.getBoolean());
      default ->
          action
              .addExtraFieldsBuilder()
              .setName(toWellFormed(field))
              .setValue(
                  toWellFormed(reader.isString() ? reader.getString() : reader.readRawValue()));
    }
  }

  private static void requireField(Action.Builder action, boolean isPresent, String field) {
    if (!isPresent) {
      markInvalid(action, field + " is missing");
    }
  }

  // The cause is stored with the action and compared on a resend, so its wording must not change.
  private static void markInvalid(Action.Builder action, String cause) {
    String earlier = action.getInvalidCause();
    action.setInvalidCause(earlier.isEmpty() ? cause : earlier + "; " + cause);
  }

  /** Returns storable text that still differs, as a rule, when {@code value} does. */
  static String abbreviateValue(String value) {
    String text =
        value.length() <= MAX_QUOTED_LENGTH
            ? value
            : "%s... (%s characters, hash %x)"
                .formatted(value.substring(0, MAX_QUOTED_LENGTH), value.length(), value.hashCode());
    return toWellFormed(text);
  }

  /** Replaces unpaired surrogates, as storing {@code text} would. */
  private static String toWellFormed(String text) {
    return new String(text.getBytes(UTF_8), UTF_8);
  }
}
