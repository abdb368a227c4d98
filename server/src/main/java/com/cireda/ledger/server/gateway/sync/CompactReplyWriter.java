package com.cireda.ledger.server.gateway.sync;

import static com.cireda.ledger.engine.summary.WireFacts.setIfNotEmpty;
import static com.cireda.ledger.engine.summary.WireFacts.setIfPositive;

import com.cireda.ledger.engine.summary.WireFacts;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Verdict;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.server.gateway.json.OutputBuffer;
import com.cireda.ledger.server.gateway.signing.SigningKey;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.ExplainedReview;
import com.cireda.ledger.service.view.Explanation;
import com.cireda.ledger.service.view.FactChange;
import com.cireda.ledger.service.view.Recall;
import com.cireda.ledger.service.view.SyncReply;
import java.util.List;

/** Renders a {@link Wire.SyncReply}. Its enums have the numbers of the core's. */
final class CompactReplyWriter {
  private CompactReplyWriter() {}

  static void writeReply(
      SyncReply reply, BundleWriter bundleWriter, SigningKey key, OutputBuffer output) {
    output.writeBytes(encodeWithoutBundle(reply).toByteArray());
    if (!reply.packages().isEmpty()) {
      bundleWriter.writeBundle(reply.packages(), key, output);
    }
  }

  static Wire.SyncReply encodeWithoutBundle(SyncReply reply) {
    Wire.SyncReply.Builder wire =
        Wire.SyncReply.newBuilder()
            .setSystemTime(reply.systemTime())
            .setAcknowledgedThrough(reply.acknowledgedThrough())
            .setDecidedCount(reply.results().size());
    setIfNotEmpty(reply.clinicianId(), wire::setClinicianId);
    reply.visitsOmittedFrom().ifPresent(wire::setVisitsOmittedFrom);
    reply.unavailableCount().ifPresent(wire::setUnavailableCount);
    if (reply.tokenExpiresAt() != 0) {
      wire.setTokenExpiresAt(reply.tokenExpiresAt());
    }
    if (reply.isUploadOnly()) {
      wire.setTokenReplaced(true);
    }
    if (!reply.results().isEmpty()) {
      wire.setFirstSequence(reply.results().getFirst().action().getSequence());
    }
    for (ActionView result : reply.notableResults()) {
      if (result.verdict().getReason() != Verdict.Reason.APPLIED
          || result.systemTime() != reply.systemTime()
          || !result.getDetail().isEmpty()) {
        wire.addResults(encodeResult(result, reply));
      }
    }
    for (Recall recall : reply.recalls()) {
      wire.addRecalls(
          Wire.Recall.newBuilder()
              .setMemberId(recall.held().memberId())
              .setPackageId(recall.held().packageId())
              .setReason(Wire.Recall.Reason.valueOf(recall.reason().name())));
    }
    reply.notices().forEach(notice -> wire.addNotices(encodeNotice(notice)));
    return wire.build();
  }

  private static Wire.Result.Builder encodeResult(ActionView result, SyncReply reply) {
    Verdict verdict = result.verdict();
    Wire.Result.Builder wire =
        Wire.Result.newBuilder()
            .setSequence(result.action().getSequence())
            .setSystemTime(result.systemTime());
    switch (verdict.getReason()) {
      case APPLIED -> wire.setOutcome(Wire.Result.Outcome.APPLIED);
      case IDENTITY_CHANGED,
          WITHDRAWN,
          SUPERSEDED,
          ALREADY_DECIDED,
          CONFLICT_BEFORE_RESTORE,
          MEMBER_SUSPENDED,
          OBSERVATION_IN_DOUBT ->
          wire.setOutcome(Wire.Result.Outcome.CONFLICT)
              .setReasonValue(verdict.getReasonValue())
              .setReplacement(encodeReplacement(result, reply));
      case UNKNOWN_PACKAGE, UNKNOWN_RECOMMENDATION, UNKNOWN_OBSERVATION, INVALID, UNRECOGNIZED ->
          wire.setOutcome(Wire.Result.Outcome.REJECTED).setReasonValue(verdict.getReasonValue());
    }
    setIfNotEmpty(result.getDetail(), wire::setDetail);
    Explanation explanation = reply.explanations().get(result.action().getSequence());
    if (explanation != null) {
      wire.addAllChanges(encodeChanges(explanation));
      setIfPositive(explanation.omittedCount(), wire::setChangesOmitted);
      if (explanation.areChangesUnknown()) {
        wire.setChangesUnknown(true);
      }
    }
    return wire;
  }

  private static Wire.Replacement.Builder encodeReplacement(ActionView result, SyncReply reply) {
    Verdict verdict = result.verdict();
    Wire.Replacement.Builder wire = Wire.Replacement.newBuilder();
    setIfPositive(verdict.getIdentityVersion(), wire::setIdentityVersion);
    setIfPositive(verdict.getVersion(), wire::setVersion);
    if (verdict.hasWithdrawal()) {
      wire.setWithdrawnAt(verdict.getWithdrawal().getSystemTime())
          .addAllWithdrawalCausesValue(verdict.getWithdrawal().getCausesValueList());
    }
    RecommendationVersion successor =
        verdict.getReason() == Verdict.Reason.SUPERSEDED
            ? reply.replacements().get(SyncReply.getReplacementId(result))
            : null;
    if (successor != null) {
      wire.setSeverityValue(successor.getSeverityValue())
          .setSummary(successor.getSummary())
          .addAllCausesValue(successor.getCausesValueList());
    }
    if (verdict.hasDecision()) {
      wire.setDecision(WireMessages.encodeDecision(verdict.getDecision()));
    }
    return wire;
  }

  private static Wire.Notice.Builder encodeNotice(ExplainedReview notice) {
    ActionView undermined = notice.review().action();
    Explanation explanation = notice.explanation();
    Wire.Notice.Builder wire =
        Wire.Notice.newBuilder()
            .setDeviceId(undermined.deviceId())
            .setSequence(undermined.action().getSequence())
            .setPackageId(undermined.action().getPackageId())
            .setMemberId(undermined.getMemberId())
            .setMemberName(explanation.member().getName())
            .setRecommendationId(undermined.action().getRecommendationId())
            .setRecommendationVersion(undermined.action().getRecommendationVersion())
            .setKindValue(undermined.action().getKindValue())
            .setCauseValue(notice.review().cause().getNumber())
            .setSystemTime(notice.review().systemTime())
            .setSeverityValue(explanation.cited().getSeverityValue())
            .setSummary(explanation.cited().getSummary())
            .addAllChanges(encodeChanges(explanation));
    if (!notice.review().isUndermined()) {
      wire.setReasonValue(undermined.verdict().getReasonValue());
    }
    setIfPositive(explanation.omittedCount(), wire::setChangesOmitted);
    if (explanation.areChangesUnknown()) {
      wire.setChangesUnknown(true);
    }
    return wire;
  }

  private static List<Wire.FactChange> encodeChanges(Explanation explanation) {
    return explanation.changes().stream().map(CompactReplyWriter::encodeChange).toList();
  }

  private static Wire.FactChange encodeChange(FactChange change) {
    Wire.FactChange.Builder wire =
        Wire.FactChange.newBuilder().setChange(Wire.FactChange.Kind.valueOf(change.kind().name()));
    if (change.before() != null) {
      wire.setBefore(WireFacts.encodeFact(change.before()));
    }
    if (change.after() != null) {
      wire.setAfter(WireFacts.encodeFact(change.after()));
    }
    return wire.build();
  }
}
