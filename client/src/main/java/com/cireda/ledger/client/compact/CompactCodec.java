package com.cireda.ledger.client.compact;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Encodes sync requests and parses replies. */
public final class CompactCodec {
  private static final Map<String, Wire.Action.Kind> KINDS =
      Map.of(
          "accept",
          Wire.Action.Kind.ACCEPT,
          "dismiss",
          Wire.Action.Kind.DISMISS,
          "defer",
          Wire.Action.Kind.DEFER,
          "observe",
          Wire.Action.Kind.OBSERVE,
          "retract",
          Wire.Action.Kind.RETRACT);

  private record Citation(
      String memberId, String packageId, String recommendationId, int version) {}

  private CompactCodec() {}

  /** Whether the sequences are consecutive and the kinds known. Only JSON can express others. */
  public static boolean canEncode(SyncRequest request) {
    List<Action> actions = request.actions();
    for (int index = 0; index < actions.size(); index++) {
      Action action = actions.get(index);
      if (action.sequence() != actions.getFirst().sequence() + index
          || !KINDS.containsKey(action.kind())) {
        return false;
      }
    }
    return true;
  }

  /** {@code heldDigests} comes from {@link HeldContent#computeDigests}, and may be empty. */
  public static byte[] encodeRequest(SyncRequest request, List<Long> heldDigests) {
    return createRequest(request, heldDigests).build().toByteArray();
  }

  /** Encodes an incremental request that offers the packages of {@code held} for renewal. */
  public static byte[] encodeRequest(
      SyncRequest request, HeldPackages held, Wire.Incremental incremental) {
    Wire.SyncRequest.Builder wire =
        createRequest(request, held.computeChartDigests()).setIncremental(incremental);
    wire.getHeldBuilderList()
        .forEach(item ->
            item.setContentTag(held.getContentTag(item.getMemberId(), item.getPackageId())));
    return wire.build().toByteArray();
  }

  /** Returns the message that {@link #encodeRequest(SyncRequest, List)} serializes. */
  public static Wire.SyncRequest.Builder createRequest(
      SyncRequest request, List<Long> heldDigests) {
    if (!canEncode(request)) {
      throw new IllegalArgumentException("actions must have consecutive sequences and known kinds");
    }
    Wire.SyncRequest.Builder wire =
        Wire.SyncRequest.newBuilder()
            .setFirstSequence(
                request.actions().isEmpty() ? 0 : request.actions().getFirst().sequence())
            .setOmitPackages("none".equals(request.packages()))
            .setClinicianNotices(request.clinicianNotices())
            .setChart(request.chart())
            .addAllHeldDigests(heldDigests);
    Map<Citation, Integer> citationIndexes = new HashMap<>();
    for (Action action : request.actions()) {
      var citation =
          new Citation(
              action.memberId(),
              action.packageId(),
              action.recommendationId(),
              action.recommendationVersion());
      int index = citationIndexes.computeIfAbsent(citation, _ -> wire.getCitationsCount());
      if (index == wire.getCitationsCount()) {
        wire.addCitations(
            Wire.Citation.newBuilder()
                .setMemberId(citation.memberId())
                .setPackageId(citation.packageId())
                .setRecommendationId(citation.recommendationId())
                .setRecommendationVersion(citation.version()));
      }
      wire.addActions(encodeAction(action).setCitationIndex(index));
    }
    request.held().forEach(held -> wire.addHeld(encodeHeld(held)));
    request.cited().forEach(cited -> wire.addCited(encodeHeld(cited)));
    if (request.noticesAfter() != null) {
      wire.setNoticesAfter(toMicros(request.noticesAfter()));
    }
    if (request.authorId() != null) {
      wire.setAuthorId(request.authorId());
    }
    if (request.lastVerdictTime() != null) {
      wire.setLastVerdictTime(toMicros(request.lastVerdictTime()));
    }
    return wire;
  }

  /** Throws {@link UncheckedIOException} if {@code body} is malformed. */
  public static Wire.SyncReply parseReply(byte[] body) {
    return parseMessage(Wire.SyncReply.parser(), UnsafeByteOperations.unsafeWrap(body));
  }

  public static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Wire.HeldPackage.Builder encodeHeld(SyncRequest.Held held) {
    return Wire.HeldPackage.newBuilder()
        .setMemberId(held.memberId())
        .setPackageId(held.packageId());
  }

  private static Wire.Action.Builder encodeAction(Action action) {
    Wire.Action.Builder wire =
        Wire.Action.newBuilder()
            .setKind(KINDS.getOrDefault(action.kind(), Wire.Action.Kind.KIND_UNSPECIFIED))
            .setOccurredAt(toMicros(action.occurredAt()))
            .setWasConflict(Boolean.TRUE.equals(action.wasConflict()));
    if (action.overrideReason() != null) {
      wire.setOverrideReason(action.overrideReason());
    }
    if (action.observation() != null) {
      wire.setObservationBytes(ByteString.copyFrom(Json.encode(action.observation())));
    }
    if (action.note() != null) {
      wire.setNote(action.note());
    }
    if (action.deferUntil() != null) {
      wire.setDeferUntil(toMicros(action.deferUntil()));
    }
    return wire;
  }

  public static long toMicros(Instant time) {
    return TimeUnit.SECONDS.toMicros(time.getEpochSecond())
        + TimeUnit.NANOSECONDS.toMicros(time.getNano());
  }
}
