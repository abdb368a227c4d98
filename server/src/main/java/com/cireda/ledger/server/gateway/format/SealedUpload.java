package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.JsonReader;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The body of an upload of sealed actions, before any decryption. It is read as a stream, so its
 * cost is bounded before its grant is checked.
 *
 * @param originDeviceId empty unless it is a relay
 * @param grant the {@code relayGrant} of a relay, or else the {@code uploadGrant}
 */
public record SealedUpload(
    String originDeviceId, String grant, List<SealedAction> actions, long lastVerdictTime) {
  /** {@code sealed} is null for a placeholder, and {@code clinicianId} empty without an author. */
  @SuppressWarnings("ArrayRecordComponent")
  public record SealedAction(
      long sequence, String clinicianId, byte @Nullable [] sealed, boolean wasConflict) {}

  public static SealedUpload decodeBody(byte[] body, boolean isRelay) {
    return JsonReader.decode(body, reader -> readUpload(reader, isRelay));
  }

  public byte[] decodeRelayGrant() {
    return decodeBase64(grant);
  }

  private static SealedUpload readUpload(JsonReader reader, boolean isRelay) throws IOException {
    String grantField = isRelay ? "relayGrant" : "uploadGrant";
    String originDeviceId = "";
    String grant = null;
    var actions = new ArrayList<SealedAction>();
    boolean hasActions = false;
    long lastVerdictTime = 0;
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      if (field.equals(grantField)) {
        grant = Texts.checkLabel(reader.getString());
        if (isRelay) {
          var _ = decodeBase64(grant);
        }
      } else if (isRelay && field.equals("originDeviceId")) {
        originDeviceId = Texts.checkIdentifier(reader.getString());
      } else if (field.equals("actions")) {
        hasActions = true;
        actions.clear();
        reader.readArray(SyncJson.MAX_ACTION_COUNT, () -> actions.add(readAction(reader)));
      } else if (field.equals("lastVerdictTime")) {
        lastVerdictTime = Times.parseTime(reader.getString());
      } else {
        throw InvalidValueException.ofUnknownField();
      }
    }
    reader.requireField(!isRelay || !originDeviceId.isEmpty(), "originDeviceId");
    reader.requireField(grant != null, grantField);
    reader.requireField(hasActions, "actions");
    return new SealedUpload(
        originDeviceId, Objects.requireNonNull(grant), actions, lastVerdictTime);
  }

  private static SealedAction readAction(JsonReader reader) throws IOException {
    long sequence = 0;
    String clinicianId = "";
    byte[] sealed = null;
    boolean wasConflict = false;
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "sequence" -> sequence = reader.getLong(1, Long.MAX_VALUE);
        case "clinicianId" -> clinicianId = Texts.checkIdentifier(reader.getString());
        case "sealed" -> sealed = decodeBase64(reader.getString());
        case "wasConflict" -> wasConflict = reader.getBoolean();
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
    reader.requireField(sequence != 0, "sequence");
    return new SealedAction(sequence, clinicianId, sealed, wasConflict);
  }

  private static byte[] decodeBase64(String text) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException _) {
      throw new InvalidValueException("must be base64");
    }
  }
}
