package com.cireda.ledger.server.gateway.sync;

import static com.cireda.ledger.engine.summary.WireFacts.encodeFact;
import static com.cireda.ledger.engine.summary.WireFacts.setIfNotEmpty;
import static com.cireda.ledger.engine.summary.WireFacts.setIfPositive;

import com.cireda.ledger.engine.evaluation.NamedEvidence;
import com.cireda.ledger.engine.event.FlatDecision;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.Decision;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.UnknownRecords;
import com.cireda.ledger.model.Watermark;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.server.gateway.format.RecommendationJson;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.service.view.Advice;
import com.cireda.ledger.service.view.Staleness;
import java.util.List;

/** Converts the parts of a package, with the content and omissions of their JSON. */
final class WireMessages {
  private WireMessages() {}

  static Wire.Version encodeVersion(RecommendationVersion version) {
    int maxCount = RecommendationJson.MAX_SHOWN_EVIDENCE_COUNT;
    Wire.Version.Builder wire =
        Wire.Version.newBuilder()
            .setRuleVersion(version.getRuleVersion())
            .setSeverityValue(version.getSeverityValue())
            .setSummary(version.getSummary())
            .setWatermarks(encodeWatermarks(version.getWatermarksList()));
    NamedEvidence.listSupporting(version).stream()
        .limit(maxCount)
        .forEach(fact -> wire.addSupporting(encodeFact(fact)));
    NamedEvidence.listContradicting(version).stream()
        .limit(maxCount)
        .forEach(fact -> wire.addContradicting(encodeFact(fact)));
    setIfPositive(
        version.getSupportingCount()
            - wire.getSupportingCount()
            + version.getSupportingOmittedCount(),
        wire::setSupportingOmitted);
    setIfPositive(
        version.getContradictingCount()
            - wire.getContradictingCount()
            + version.getContradictingOmittedCount(),
        wire::setContradictingOmitted);
    return wire.build();
  }

  private static Wire.PinnedWatermarks.Builder encodeWatermarks(List<Watermark> watermarks) {
    int unitMicros = 1_000_000;
    for (Watermark watermark : watermarks) {
      while (watermark.getTime() % unitMicros != 0) {
        unitMicros /= 1000;
      }
    }
    Wire.PinnedWatermarks.Builder wire =
        Wire.PinnedWatermarks.newBuilder().setUnitMicros(unitMicros);
    long previousTime = 0;
    for (Watermark watermark : watermarks) {
      if (watermark.hasTime()) {
        wire.addSourceIds(watermark.getSourceId())
            .addTimeDeltas((watermark.getTime() - previousTime) / unitMicros);
        previousTime = watermark.getTime();
      } else {
        wire.addSilentSourceIds(watermark.getSourceId());
      }
    }
    return wire;
  }

  static Wire.Decision encodeDecision(Decision decision) {
    var output = new WireWriter(64);
    writeDecision(FlatDecision.of(decision), output);
    return output.toSpan().parseMessage(Wire.Decision.parser());
  }

  static void writeDecision(FlatDecision decision, WireWriter output) {
    output.putVarint(Wire.Decision.KIND_FIELD_NUMBER, decision.kind());
    output.putBytes(Wire.Decision.DEVICE_ID_FIELD_NUMBER, decision.deviceId());
    output.putVarint(Wire.Decision.SYSTEM_TIME_FIELD_NUMBER, decision.systemTime());
    output.putVarint(Wire.Decision.VERSION_FIELD_NUMBER, decision.version());
    if (decision.deferUntil() != FlatDecision.NO_TIME) {
      output.putSignedVarint(Wire.Decision.DEFER_UNTIL_FIELD_NUMBER, decision.deferUntil());
    }
    if (decision.occurredAt() != FlatDecision.NO_TIME) {
      output.putSignedVarint(Wire.Decision.OCCURRED_AT_FIELD_NUMBER, decision.occurredAt());
    }
  }

  static Wire.Staleness.Builder encodeStaleness(Staleness staleness) {
    Wire.Staleness.Builder wire =
        Wire.Staleness.newBuilder()
            .setStale(staleness.isStale())
            .setStaleAt(Times.clampTime(staleness.staleAt()));
    for (Source source : staleness.behindSources()) {
      wire.addStaleReasons(
          Wire.StaleReason.newBuilder()
              .setSourceId(source.getSourceId())
              .setKindValue(source.getKindValue()));
    }
    for (Source.Kind kind : staleness.missingKinds()) {
      wire.addStaleReasons(Wire.StaleReason.newBuilder().setKindValue(kind.getNumber()));
    }
    if (staleness.pendingRecompute()) {
      wire.addStaleReasons(
          Wire.StaleReason.newBuilder().setReason(Wire.StaleReason.Reason.PENDING_RECOMPUTE));
    }
    return wire;
  }

  static Wire.CannotAssess.Builder encodeCannotAssess(Advice.CannotAssess item) {
    Wire.CannotAssess.Builder wire =
        Wire.CannotAssess.newBuilder()
            .setRuleId(item.ruleId())
            .setTitle(item.title())
            .setIndeterminate(item.indeterminate());
    item.staleness().behindSources().forEach(source -> wire.addSources(source.getSourceId()));
    item.staleness().missingKinds().forEach(kind -> wire.addMissingKindsValue(kind.getNumber()));
    setIfPositive(item.records().recordCount(), wire::setRecordCount);
    for (UnknownRecords.Item record : item.records().items()) {
      Wire.Fact.Builder fact = encodeFact(record.getFact()).setReasonValue(record.getReasonValue());
      setIfNotEmpty(record.getFact().getQuarantineId(), fact::setQuarantineId);
      wire.addRecords(fact);
    }
    return wire;
  }
}
