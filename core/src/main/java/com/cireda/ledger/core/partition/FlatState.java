package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.Evaluation;
import com.cireda.ledger.core.model.MemberState;
import com.cireda.ledger.core.model.RecommendationState;
import com.cireda.ledger.core.storage.ByteSpan;
import com.cireda.ledger.core.storage.WireReader;
import com.cireda.ledger.core.storage.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A serialized {@link MemberState} whose decisions can be replaced without parsing the rest. */
final class FlatState {
  private final ByteSpan bytes;
  private final List<Recommendation> recommendations = new ArrayList<>();
  private int identityVersion;
  private ByteSpan evaluation = ByteSpan.EMPTY;

  FlatState(ByteSpan bytes) {
    this.bytes = bytes;
    for (var fields = new WireReader(bytes); fields.nextField(); ) {
      switch (fields.getFieldNumber()) {
        case MemberState.IDENTITY_VERSION_FIELD_NUMBER ->
            identityVersion = (int) fields.getVarint();
        case MemberState.EVALUATION_FIELD_NUMBER -> evaluation = fields.getBytes();
        case MemberState.RECOMMENDATIONS_FIELD_NUMBER ->
            recommendations.add(new Recommendation(fields.getFieldStart(), fields.getBytes()));
        default -> {}
      }
    }
  }

  int getIdentityVersion() {
    return identityVersion;
  }

  Evaluation parseEvaluation() {
    return evaluation.parseMessage(Evaluation.parser());
  }

  @Nullable Recommendation findRecommendation(ByteSpan ruleId) {
    for (Recommendation recommendation : recommendations) {
      if (recommendation.ruleId.contentEquals(ruleId)) {
        return recommendation;
      }
    }
    return null;
  }

  /** Writes the bytes that the generated serializer would write for this state. */
  void writeFields(WireWriter output) {
    int copiedEnd = bytes.start();
    for (Recommendation recommendation : recommendations) {
      if (recommendation.isChanged) {
        output.appendBytes(new ByteSpan(bytes.data(), copiedEnd, recommendation.fieldStart));
        recommendation.writeField(output);
        copiedEnd = recommendation.bytes.end();
      }
    }
    output.appendBytes(new ByteSpan(bytes.data(), copiedEnd, bytes.end()));
  }

  /** A serialized {@link RecommendationState}. An absent decision is empty. */
  static final class Recommendation {
    private final int fieldStart;
    private final ByteSpan bytes;
    private ByteSpan ruleId = ByteSpan.EMPTY;
    private int decisionsStart;
    private int decisionsEnd;
    private boolean isChanged;
    int version;
    @Nullable ByteSpan withdrawal;
    ByteSpan decision = ByteSpan.EMPTY;
    ByteSpan otherDecision = ByteSpan.EMPTY;

    private Recommendation(int fieldStart, ByteSpan bytes) {
      this.fieldStart = fieldStart;
      this.bytes = bytes;
      decisionsStart = bytes.end();
      decisionsEnd = bytes.end();
      for (var fields = new WireReader(bytes);
          decisionsEnd == bytes.end() && fields.nextField(); ) {
        switch (fields.getFieldNumber()) {
          case RecommendationState.RULE_ID_FIELD_NUMBER -> ruleId = fields.getBytes();
          case RecommendationState.VERSION_FIELD_NUMBER -> version = (int) fields.getVarint();
          case RecommendationState.WITHDRAWAL_FIELD_NUMBER -> withdrawal = fields.getBytes();
          case RecommendationState.DECISION_FIELD_NUMBER -> decision = fields.getBytes();
          case RecommendationState.OTHER_DECISION_FIELD_NUMBER -> otherDecision = fields.getBytes();
          default -> decisionsEnd = fields.getFieldStart();
        }
        if (fields.getFieldNumber() >= RecommendationState.DECISION_FIELD_NUMBER) {
          decisionsStart = Math.min(decisionsStart, fields.getFieldStart());
        }
      }
    }

    void replaceDecisions(ByteSpan latest, ByteSpan latestOfOtherDevice) {
      decision = latest;
      otherDecision = latestOfOtherDevice;
      isChanged = true;
    }

    private void writeField(WireWriter output) {
      int valueStart = output.beginField(MemberState.RECOMMENDATIONS_FIELD_NUMBER);
      output.appendBytes(new ByteSpan(bytes.data(), bytes.start(), decisionsStart));
      output.putBytes(RecommendationState.DECISION_FIELD_NUMBER, decision);
      if (otherDecision.getLength() > 0) {
        output.putBytes(RecommendationState.OTHER_DECISION_FIELD_NUMBER, otherDecision);
      }
      output.appendBytes(new ByteSpan(bytes.data(), decisionsEnd, bytes.end()));
      output.endField(valueStart);
    }
  }
}
