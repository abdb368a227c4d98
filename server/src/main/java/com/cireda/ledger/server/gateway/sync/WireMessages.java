package com.cireda.ledger.server.gateway.sync;

import com.cireda.ledger.engine.evaluation.NamedEvidence;
import com.cireda.ledger.engine.event.FlatDecision;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.Coding;
import com.cireda.ledger.model.Decision;
import com.cireda.ledger.model.Fact;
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
import java.util.function.Consumer;
import java.util.function.IntConsumer;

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

  static Wire.Fact.Builder encodeFact(Fact fact) {
    Wire.Fact.Builder wire =
        Wire.Fact.newBuilder()
            .setSourceId(fact.getSourceId())
            .setPatientId(fact.getPatientId())
            .setRecordId(fact.getRecordId())
            .setRevision(fact.getRevision())
            .setStatusValue(fact.getStatusValue())
            .setSystemTime(fact.getSystemTime());
    setIfPositive(fact.getTypeValue(), wire::setTypeValue);
    setIfNotEmpty(fact.getSystem(), wire::setSystem);
    setIfNotEmpty(fact.getCode(), wire::setCode);
    setIfNotEmpty(fact.getDisplay(), wire::setDisplay);
    setIfNotEmpty(fact.getCodeName(), wire::setCodeName);
    setIfNotEmpty(fact.getComparator(), wire::setComparator);
    setIfNotEmpty(fact.getValueText(), wire::setValueText);
    setIfNotEmpty(fact.getUnit(), wire::setUnit);
    setIfNotEmpty(fact.getDirections(), wire::setDirections);
    setIfNotEmpty(fact.getPrescriber(), wire::setPrescriber);
    setIfNotEmpty(fact.getDetails(), wire::setDetails);
    setIfNotEmpty(fact.getAuthor(), wire::setAuthor);
    fact.getQualifiersList().forEach(wire::addQualifiers);
    fact.getSecurityLabelsList().forEach(wire::addSecurityLabels);
    for (Coding coding : fact.getOtherCodingsList()) {
      Wire.Coding.Builder other =
          wire.addOtherCodingsBuilder().setSystem(coding.getSystem()).setCode(coding.getCode());
      setIfNotEmpty(coding.getDisplay(), other::setDisplay);
    }
    if (fact.hasValue()) {
      wire.setValueNumber(fact.getValue());
    }
    if (fact.hasDaysSupply()) {
      wire.setDaysSupply(fact.getDaysSupply());
    }
    if (fact.getReissueRevision() != 0) {
      wire.setReissueRevision(fact.getReissueRevision());
    }
    if (fact.getPrefix()) {
      wire.setPrefix(true);
    }
    if (fact.getNegated()) {
      wire.setNegated(true);
    }
    setValidPeriod(wire, fact);
    return wire;
  }

  private static void setValidPeriod(Wire.Fact.Builder wire, Fact fact) {
    if (fact.getStatus() == Fact.Status.ACTIVE || fact.getValidFrom() != 0) {
      wire.setValidFromTime(Times.clampTime(fact.getValidFrom()));
    }
    if (fact.hasValidTo()) {
      wire.setValidToTime(Times.clampTime(fact.getValidTo()));
    }
    // A date replaces the time in its oneof.
    setIfNotEmpty(fact.getValidFromDate(), wire::setValidFromDate);
    setIfNotEmpty(fact.getValidToDate(), wire::setValidToDate);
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

  static void setIfNotEmpty(String value, Consumer<String> setter) {
    if (!value.isEmpty()) {
      setter.accept(value);
    }
  }

  static void setIfPositive(int value, IntConsumer setter) {
    if (value > 0) {
      setter.accept(value);
    }
  }
}
