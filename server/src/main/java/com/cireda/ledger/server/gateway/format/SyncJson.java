package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.server.gateway.json.JsonReader;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.OutputBuffer;
import com.cireda.ledger.server.gateway.json.SurrogateEscapes;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.server.gateway.signing.SigningKey;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.view.HeldPackage;
import com.cireda.ledger.service.view.SyncReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongPredicate;

/** The request and reply of a sync. Unknown fields are ignored: a newer tablet may send more. */
public final class SyncJson {
  public static final int MAX_ACTION_COUNT = 1000;
  public static final int MAX_HELD_COUNT = 10_000;
  private static final int TYPICAL_PAYLOAD_BYTES = 16 * 1024;

  private SyncJson() {}

  public static SyncService.Request decodeRequest(byte[] body) {
    return JsonReader.decode(SurrogateEscapes.replaceInFieldNames(body), SyncJson::readRequest);
  }

  public static void writeReply(
      JsonWriter json, SyncReply reply, AdviceWriter advice, SigningKey key) throws IOException {
    json.putSystemTime("systemTime", reply.systemTime());
    json.putIfNotEmpty("clinicianId", reply.clinicianId());
    writeResults(json, reply);
    OutputBuffer payload = new OutputBuffer(TYPICAL_PAYLOAD_BYTES);
    json.putObjects(
        "packages",
        reply.packages(),
        (_, view) -> {
          json.put("protected", key.getProtectedHeader());
          json.putDocumentText("payload", payload, inner -> advice.writePayload(inner, view));
          json.put("signature", key.sign(payload.getArray(), payload.size()));
        });
    json.putObjects(
        "recalls",
        reply.recalls(),
        (_, recall) -> {
          json.put("memberId", recall.held().memberId());
          json.put("packageId", recall.held().packageId());
          json.put("reason", recall.reason());
        });
    if (reply.visitsOmittedFrom().isPresent()) {
      json.putTime("visitsOmittedFrom", reply.visitsOmittedFrom().getAsLong());
    }
    if (reply.unavailableCount().isPresent()) {
      json.put("unavailableCount", reply.unavailableCount().getAsInt());
    }
    writeExpiry(json, reply.tokenExpiresAt());
    if (reply.isUploadOnly()) {
      json.put("tokenReplaced", true);
    }
    json.putObjects("notices", reply.notices(), ExplanationJson::writeNotice);
  }

  /** Writes nothing if {@code tokenExpiresAt} is zero. */
  public static void writeExpiry(JsonWriter json, long tokenExpiresAt) throws IOException {
    if (tokenExpiresAt != 0) {
      json.putTime("tokenExpiresAt", tokenExpiresAt);
    }
  }

  public static void writeResults(JsonWriter json, SyncReply reply) throws IOException {
    writeResults(json, reply, _ -> true);
  }

  /** Writes the {@code detail} only of the sequences that pass {@code showsDetail}. */
  public static void writeResults(JsonWriter json, SyncReply reply, LongPredicate showsDetail)
      throws IOException {
    json.put("acknowledgedThrough", reply.acknowledgedThrough());
    json.putObjects(
        "results",
        reply.results(),
        (_, result) ->
            VerdictJson.writeResult(
                json,
                showsDetail.test(result.action().getSequence()) ? result : result.withoutDetail(),
                reply));
  }

  private static SyncService.Request readRequest(JsonReader reader) throws IOException {
    List<Action> actions = new ArrayList<>();
    List<HeldPackage> held = new ArrayList<>();
    List<HeldPackage> cited = new ArrayList<>();
    boolean followsClinician = false;
    boolean includesPackages = true;
    boolean includesCharts = false;
    long lastVerdictTime = 0;
    String authorId = "";
    OptionalLong noticesAfter = OptionalLong.empty();
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "actions" ->
            reader.readArray(MAX_ACTION_COUNT, () -> actions.add(ActionJson.readAction(reader)));
        case "held" -> reader.readArray(MAX_HELD_COUNT, () -> held.add(readHeld(reader)));
        case "cited" -> reader.readArray(MAX_HELD_COUNT, () -> cited.add(readHeld(reader)));
        case "clinicianNotices" -> followsClinician = reader.getBoolean();
        case "authorId" -> authorId = reader.getString();
        case "chart" -> includesCharts = reader.getBoolean();
        case "noticesAfter" -> noticesAfter = OptionalLong.of(Times.parseTime(reader.getString()));
        case "lastVerdictTime" -> lastVerdictTime = Times.parseTime(reader.getString());
        case "packages" ->
            includesPackages = Texts.checkChoice(reader.getString(), "all", "none").equals("all");
        default -> reader.skipValue();
      }
    }
    SyncService.Request request =
        noticesAfter.isPresent()
            ? new SyncService.Request(actions, held, includesPackages, noticesAfter.getAsLong())
            : new SyncService.Request(actions, held, includesPackages);
    return request
        .withLastVerdictTime(lastVerdictTime)
        .withAuthor(authorId)
        .withCharts(includesCharts)
        .withInbox(new SyncService.Inbox(followsClinician, cited));
  }

  private static HeldPackage readHeld(JsonReader reader) throws IOException {
    String memberId = "";
    String packageId = "";
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "memberId" -> memberId = Texts.checkIdentifier(reader.getString());
        case "packageId" -> packageId = ActionJson.checkReference(reader.getString());
        default -> reader.skipValue();
      }
    }
    reader.requireField(!memberId.isEmpty(), "memberId");
    reader.requireField(!packageId.isEmpty(), "packageId");
    return new HeldPackage(memberId, packageId);
  }
}
