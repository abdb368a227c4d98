package com.cireda.ledger.engine.event;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.Continuation;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.MemberState;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link MemberState}, written as its number of recommendations, each of them, and its other
 * fields.
 *
 * @param recommendations modified by {@code Revalidation}
 * @param otherFields the serialized message without recommendations
 */
public record FlatState(List<FlatRecommendation> recommendations, ByteSpan otherFields) {
  public static FlatState of(MemberState state) {
    return new FlatState(
        new ArrayList<>(Lists.transform(state.getRecommendationsList(), FlatRecommendation::of)),
        ByteSpan.of(state.toBuilder().clearRecommendations().build().toByteArray()));
  }

  static FlatState readFrom(WireReader input, ByteSpan deviceId, long eventTime) {
    int count = (int) input.readVarint();
    var recommendations = new ArrayList<FlatRecommendation>(count);
    for (int index = 0; index < count; index++) {
      recommendations.add(FlatRecommendation.readFrom(input, deviceId, eventTime));
    }
    return new FlatState(recommendations, input.readBytes());
  }

  /** Returns the system time of the member's latest applied action, or zero. */
  public long findLastDecisionTime() {
    long lastTime = 0;
    for (FlatRecommendation item : recommendations) {
      if (item.decision() != null) {
        lastTime = Math.max(lastTime, item.decision().systemTime());
      }
      if (item.previousDecision() != null) {
        lastTime = Math.max(lastTime, item.previousDecision().systemTime());
      }
    }
    return lastTime;
  }

  void writeTo(WireWriter output, ByteSpan deviceId, long eventTime) {
    output.appendVarint(recommendations.size());
    for (FlatRecommendation recommendation : recommendations) {
      recommendation.writeTo(output, deviceId, eventTime);
    }
    output.appendDelimited(otherFields);
  }

  public int getIdentityVersion() {
    return (int) WireReader.findVarint(otherFields, MemberState.IDENTITY_VERSION_FIELD_NUMBER);
  }

  public long getUnderminedAt() {
    return WireReader.findVarint(otherFields, MemberState.UNDERMINED_AT_FIELD_NUMBER);
  }

  public Evaluation parseEvaluation() {
    return WireReader.findBytes(otherFields, MemberState.EVALUATION_FIELD_NUMBER)
        .parseMessage(Evaluation.parser());
  }

  public @Nullable Continuation findContinuation(FlatRecommendation standing) {
    return new WireReader(otherFields).seekField(MemberState.CONTINUATIONS_FIELD_NUMBER)
        ? Recommendations.findContinuation(
            otherFields.parseMessage(MemberState.parser()), standing.ruleId(), standing.version())
        : null;
  }

  /** Returns the index of the rule's recommendation, or -1. */
  public int findIndex(String ruleId) {
    int index = recommendations.size() - 1;
    while (index >= 0 && !recommendations.get(index).ruleId().equals(ruleId)) {
      index--;
    }
    return index;
  }

  public MemberState toMessage() {
    return otherFields.parseMessage(MemberState.parser()).toBuilder()
        .addAllRecommendations(Lists.transform(recommendations, FlatRecommendation::toMessage))
        .build();
  }
}
