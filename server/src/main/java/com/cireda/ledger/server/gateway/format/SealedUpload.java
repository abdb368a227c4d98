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
 * @param uploadGrant empty for a request with a token
 * @param originDeviceId empty, like {@code relayGrant}, unless it is a relay
 * @param sealedPackages empty unless the tablet asks for recalls
 * @param reportsErasure whether the grant's device has erased its packages
 */
@SuppressWarnings("ArrayRecordComponent")
public record SealedUpload(
    String uploadGrant,
    String originDeviceId,
    byte[] relayGrant,
    List<SealedAction> actions,
    long lastVerdictTime,
    byte[] sealedPackages,
    boolean reportsErasure) {
  /** {@code sealed} is null for a placeholder, and {@code clinicianId} empty without an author. */
  @SuppressWarnings("ArrayRecordComponent")
  public record SealedAction(
      long sequence, String clinicianId, byte @Nullable [] sealed, boolean wasConflict) {}

  public static SealedUpload decodeBody(byte[] body, boolean hasToken) {
    return JsonReader.decode(body, reader -> readUpload(reader, hasToken));
  }

  private static SealedUpload readUpload(JsonReader reader, boolean hasToken) throws IOException {
    String uploadGrant = "";
    String originDeviceId = "";
    byte[] relayGrant = null;
    byte[] sealedPackages = {};
    boolean reportsErasure = false;
    var actions = new ArrayList<SealedAction>();
    boolean hasActions = false;
    long lastVerdictTime = 0;
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      if (!hasToken && field.equals("uploadGrant")) {
        uploadGrant = Texts.checkLabel(reader.getString());
      } else if (!hasToken && field.equals("sealedPackages")) {
        sealedPackages = decodeBase64(reader.getString());
      } else if (!hasToken && field.equals("packagesErased")) {
        reportsErasure = reader.getBoolean();
      } else if (field.equals("relayGrant")) {
        relayGrant = decodeBase64(Texts.checkLabel(reader.getString()));
      } else if (field.equals("originDeviceId")) {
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
    boolean isRelay = hasToken || !originDeviceId.isEmpty() || relayGrant != null;
    reader.requireField(!isRelay || !originDeviceId.isEmpty(), "originDeviceId");
    reader.requireField(!isRelay || relayGrant != null, "relayGrant");
    reader.requireField(hasToken || !uploadGrant.isEmpty(), "uploadGrant");
    reader.requireField(hasActions, "actions");
    return new SealedUpload(
        uploadGrant,
        originDeviceId,
        Objects.requireNonNullElse(relayGrant, new byte[0]),
        actions,
        lastVerdictTime,
        sealedPackages,
        reportsErasure);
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
