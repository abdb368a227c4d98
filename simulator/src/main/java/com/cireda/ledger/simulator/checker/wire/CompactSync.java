package com.cireda.ledger.simulator.checker.wire;

import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Maps the compact representation to the checker's records. */
final class CompactSync {
  private CompactSync() {}

  static SyncRequest parseRequest(byte[] content) {
    Wire.SyncRequest request =
        CompactCodec.parseMessage(Wire.SyncRequest.parser(), ByteString.copyFrom(content));
    List<Action> actions = new ArrayList<>();
    for (Wire.Action action : request.getActionsList()) {
      Wire.Citation citation = request.getCitations(action.getCitationIndex());
      actions.add(
          new Action(
              request.getFirstSequence() + actions.size(),
              citation.getMemberId(),
              citation.getPackageId(),
              citation.getRecommendationId(),
              citation.getRecommendationVersion(),
              CompactViews.formatConstant(action.getKind()),
              action.hasOccurredAt() ? Micros.toInstant(action.getOccurredAt()).toString() : null,
              action.hasDeferUntil() ? Micros.toInstant(action.getDeferUntil()).toString() : null,
              action.getOverrideReason().isEmpty() ? null : action.getOverrideReason(),
              action.getNote().isEmpty() ? null : action.getNote(),
              action.hasObservation()
                  ? Json.parse(action.getObservationBytes().toByteArray(), StatedFinding.class)
                  : null));
    }
    return new SyncRequest(
        actions,
        convertPackages(request.getHeldList()),
        request.getOmitPackages() ? "none" : null,
        convertPackages(request.getCitedList()));
  }

  private static List<SyncRequest.HeldPackage> convertPackages(List<Wire.HeldPackage> packages) {
    return packages.stream()
        .map(held -> new SyncRequest.HeldPackage(held.getMemberId(), held.getPackageId()))
        .toList();
  }

  static SyncReply convertReply(
      Wire.IncrementalReply wire, Function<CompactPackage, ReceivedPackage> packageMapper) {
    return createReply(
        wire.getHead().getReply(),
        IncrementalReplies.listPackages(wire).stream().map(packageMapper).toList(),
        new SyncReply.Download(
            wire.getHead().getPackageCount(),
            wire.getHead().getPackageCount() - wire.getPackagesCount(),
            wire.getHead().hasAccess(),
            wire.getHead().getReply().getNoticesList().stream()
                .map(notice ->
                    new SyncRequest.HeldPackage(notice.getMemberId(), notice.getPackageId()))
                .toList()));
  }

  static SyncReply parseReply(
      byte[] content, Function<CompactPackage, ReceivedPackage> packageMapper) {
    if (IncrementalReplies.isIncremental(content)) {
      return convertReply(IncrementalReplies.parseMessage(content), packageMapper);
    }
    Wire.SyncReply reply = CompactCodec.parseReply(content);
    Wire.PackageBundle bundle = reply.getBundle();
    Wire.Manifest manifest =
        CompactCodec.parseMessage(Wire.Manifest.parser(), bundle.getManifest());
    return createReply(
        reply,
        bundle.getEntriesList().stream()
            .map(entry -> packageMapper.apply(new CompactPackage(bundle, manifest, entry)))
            .toList(),
        null);
  }

  private static SyncReply createReply(
      Wire.SyncReply reply, List<ReceivedPackage> packages, SyncReply.@Nullable Download download) {
    return new SyncReply(
        reply.getSystemTime(),
        reply.getAcknowledgedThrough(),
        null,
        listVerdicts(reply),
        packages,
        reply.getRecallsList().stream()
            .map(recall -> new SyncRequest.HeldPackage(recall.getMemberId(), recall.getPackageId()))
            .toList(),
        download,
        reply.hasUnavailableCount() ? reply.getUnavailableCount() : null);
  }

  private static List<Verdict> listVerdicts(Wire.SyncReply reply) {
    var verdicts = new Verdict[reply.getDecidedCount()];
    Arrays.setAll(
        verdicts,
        index ->
            new Verdict(reply.getFirstSequence() + index, "applied", null, reply.getSystemTime()));
    for (Wire.Result result : reply.getResultsList()) {
      verdicts[Math.toIntExact(result.getSequence() - reply.getFirstSequence())] =
          new Verdict(
              result.getSequence(),
              CompactViews.formatConstant(result.getOutcome()),
              result.hasReason() ? CompactViews.formatConstant(result.getReason()) : null,
              result.getSystemTime());
    }
    return Arrays.asList(verdicts);
  }
}
