package com.cireda.ledger.engine.event;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.Withdrawal;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RecommendationState}, written as its rule, version, flags and the parts that are
 * present.
 *
 * @param withdrawal a serialized {@link Withdrawal}
 */
public record FlatRecommendation(
    String ruleId,
    int version,
    int severity,
    @Nullable ByteSpan withdrawal,
    @Nullable FlatDecision decision,
    @Nullable FlatDecision otherDecision,
    @Nullable FlatDecision previousDecision) {
  private static final int HAS_WITHDRAWAL = 1;
  private static final int HAS_DECISION = 2;
  private static final int HAS_OTHER_DECISION = 4;
  private static final int HAS_PREVIOUS_DECISION = 8;
  private static final int SEVERITY_SHIFT = 4;

  public static FlatRecommendation of(RecommendationState state) {
    return new FlatRecommendation(
        state.getRuleId(),
        state.getVersion(),
        state.getSeverityValue(),
        state.hasWithdrawal() ? ByteSpan.of(state.getWithdrawal().toByteArray()) : null,
        state.hasDecision() ? FlatDecision.of(state.getDecision()) : null,
        state.hasOtherDecision() ? FlatDecision.of(state.getOtherDecision()) : null,
        state.hasPreviousDecision() ? FlatDecision.of(state.getPreviousDecision()) : null);
  }

  static FlatRecommendation readFrom(WireReader input, ByteSpan deviceId, long eventTime) {
    String ruleId = RuleIds.readId(input);
    int version = (int) input.readVarint();
    int flags = (int) input.readVarint();
    return new FlatRecommendation(
        ruleId,
        version,
        flags >>> SEVERITY_SHIFT,
        (flags & HAS_WITHDRAWAL) == 0 ? null : input.readBytes(),
        (flags & HAS_DECISION) == 0 ? null : FlatDecision.readFrom(input, deviceId, eventTime),
        (flags & HAS_OTHER_DECISION) == 0
            ? null
            : FlatDecision.readFrom(input, deviceId, eventTime),
        (flags & HAS_PREVIOUS_DECISION) == 0
            ? null
            : FlatDecision.readFrom(input, deviceId, eventTime));
  }

  void writeTo(WireWriter output, ByteSpan deviceId, long eventTime) {
    RuleIds.writeId(ruleId, output);
    output.appendVarint(version);
    output.appendVarint(
        (severity << SEVERITY_SHIFT)
            | (withdrawal == null ? 0 : HAS_WITHDRAWAL)
            | (decision == null ? 0 : HAS_DECISION)
            | (otherDecision == null ? 0 : HAS_OTHER_DECISION)
            | (previousDecision == null ? 0 : HAS_PREVIOUS_DECISION));
    if (withdrawal != null) {
      output.appendDelimited(withdrawal);
    }
    if (decision != null) {
      decision.writeTo(output, deviceId, eventTime);
    }
    if (otherDecision != null) {
      otherDecision.writeTo(output, deviceId, eventTime);
    }
    if (previousDecision != null) {
      previousDecision.writeTo(output, deviceId, eventTime);
    }
  }

  public FlatRecommendation withDecisions(FlatDecision latest, @Nullable FlatDecision other) {
    return new FlatRecommendation(
        ruleId, version, severity, withdrawal, latest, other, previousDecision);
  }

  public RecommendationState toMessage() {
    var state =
        RecommendationState.newBuilder()
            .setRuleId(ruleId)
            .setVersion(version)
            .setSeverityValue(severity);
    if (withdrawal != null) {
      state.setWithdrawal(withdrawal.parseMessage(Withdrawal.parser()));
    }
    if (decision != null) {
      state.setDecision(decision.toMessage());
    }
    if (otherDecision != null) {
      state.setOtherDecision(otherDecision.toMessage());
    }
    if (previousDecision != null) {
      state.setPreviousDecision(previousDecision.toMessage());
    }
    return state.build();
  }
}
