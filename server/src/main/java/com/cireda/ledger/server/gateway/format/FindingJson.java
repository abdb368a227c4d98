package com.cireda.ledger.server.gateway.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.JsonReader;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.Set;

/** Reads the observation of an action. */
public final class FindingJson {
  static final String FIELD = "observation";

  private static final Set<String> KNOWN_FIELDS =
      Set.of(
          "type",
          "system",
          "code",
          "display",
          "otherCodings",
          "value",
          "unit",
          "comparator",
          "negated",
          "qualifiers",
          "validFrom",
          "validTo",
          "daysSupply",
          "directions",
          "prescriber",
          "securityLabels",
          "status",
          "recordId");
  private static final Set<Fact.Type> TYPES =
      Set.of(Fact.Type.VITAL, Fact.Type.ALLERGY, Fact.Type.MEDICATION_STATEMENT);

  private FindingJson() {}

  /** Sets the observation of a finding, or marks it invalid. Its other fields must be set. */
  public static void readObservation(Action.Builder action, String text) {
    try {
      Fact observation =
          JsonReader.decode(text.getBytes(UTF_8), reader -> readFields(reader, action.getKind()));
      checkObservation(observation, action);
      action.setObservation(observation);
    } catch (InvalidValueException | ProblemException e) {
      ActionJson.rejectValue(action, FIELD, text);
      action.setInvalidCause(
          action.getInvalidCause()
              + ": "
              + ActionJson.abbreviateValue(
                  e instanceof ProblemException problem
                      ? problem.getDetail()
                      : String.valueOf(e.getMessage())));
    }
  }

  private static Fact readFields(JsonReader reader, Action.Kind kind) throws IOException {
    Fact.Builder fact = Fact.newBuilder();
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      if (!KNOWN_FIELDS.contains(field)
          || (field.equals("recordId") && kind != Action.Kind.RETRACT)) {
        throw InvalidValueException.ofUnknownField();
      }
      FactJson.readField(reader, field, fact, ZoneOffset.UTC);
    }
    reader.requireField(!fact.getSystem().isEmpty(), "system");
    reader.requireField(!fact.getCode().isEmpty(), "code");
    return fact.build();
  }

  private static void checkObservation(Fact observation, Action.Builder action) {
    if (!TYPES.contains(observation.getType())) {
      throw new InvalidValueException("type must be vital, allergy or medicationStatement");
    }
    if (observation.getStatus() != Fact.Status.ACTIVE) {
      throw new InvalidValueException(
          "status must be active; the kind retract withdraws a finding");
    }
    if (action.getKind() == Action.Kind.RETRACT) {
      return;
    }

    if (observation.hasValidTo()
        && observation.getValidTo()
            < (Findings.statesTime(observation)
                ? observation.getValidFrom()
                : action.getOccurredAt())) {
      throw new InvalidValueException("validTo must not precede validFrom");
    }
    if (observation.getType() == Fact.Type.VITAL) {
      VitalSigns.checkValue(observation);
    }
  }
}
