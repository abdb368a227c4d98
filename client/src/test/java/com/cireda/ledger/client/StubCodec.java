package com.cireda.ledger.client;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.compact.CompactJson;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The server's side of both representations, for {@link StubLedger}. */
final class StubCodec {
  private StubCodec() {}

  static SyncRequest decodeRequest(HttpServerRequest request, byte[] body) {
    if (!CompactFormat.MEDIA_TYPE.equals(request.getHeader("Content-Type"))) {
      return Json.decode(body, SyncRequest.class);
    }
    Wire.SyncRequest wire;
    try {
      wire = Wire.SyncRequest.parseFrom(body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<Action> actions = new ArrayList<>();
    for (Wire.Action action : wire.getActionsList()) {
      Wire.Citation cited = wire.getCitations(action.getCitationIndex());
      actions.add(
          new Action(
              wire.getFirstSequence() + actions.size(),
              cited.getMemberId(),
              cited.getPackageId(),
              cited.getRecommendationId(),
              cited.getRecommendationVersion(),
              action.getKind().name().toLowerCase(Locale.ROOT),
              Instant.EPOCH.plus(action.getOccurredAt(), ChronoUnit.MICROS),
              null,
              action.getNote().isEmpty() ? null : action.getNote(),
              null));
    }
    return new SyncRequest(
        actions,
        wire.getHeldList().stream()
            .map(held -> new SyncRequest.Held(held.getMemberId(), held.getPackageId()))
            .toList(),
        wire.getOmitPackages() ? "none" : null,
        null,
        wire.hasLastVerdictTime()
            ? Instant.EPOCH.plus(wire.getLastVerdictTime(), ChronoUnit.MICROS)
            : null);
  }

  static void sendReply(HttpServerRequest request, int status, Wire.SyncReply reply) {
    sendReply(request, status, reply, List.of());
  }

  /** The bundle of {@code reply} has at most one entry. */
  static void sendReply(
      HttpServerRequest request,
      int status,
      Wire.SyncReply reply,
      List<Wire.IncrementalReply.Key> keys) {
    if (CompactFormat.MEDIA_TYPE.equals(request.getHeader("Accept"))) {
      var incremental = Wire.IncrementalReply.newBuilder();
      incremental.getHeadBuilder().setReply(reply.toBuilder().clearBundle()).addAllKeys(keys);
      if (reply.hasBundle()) {
        incremental.addPackages(reply.getBundle()).getHeadBuilder().setPackageCount(1);
      }
      request
          .response()
          .setStatusCode(status)
          .end(Buffer.buffer(incremental.build().toByteArray()));
    } else {
      StubGateways.sendJson(request, status, CompactJson.convertReply(reply));
    }
  }

  static long toMicros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }
}
