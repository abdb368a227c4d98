package com.cireda.ledger.engine.event;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.ActionBatch;
import com.cireda.ledger.model.Cause;
import com.cireda.ledger.model.Decision;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.PackageRecord;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.model.Verdict;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.model.Withdrawal;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class FlatEventTest {
  private static final long NOW = 1_800_000_000_000_000L;
  private static final Decision DECISION =
      Decision.newBuilder()
          .setKind(Action.Kind.DEFER)
          .setDeviceId("é")
          .setSystemTime(NOW - 5)
          .setVersion(3)
          .setDeferUntil(0)
          .setOccurredAt(-7)
          .build();
  private static final RecommendationState RECOMMENDATION =
      RecommendationState.newBuilder()
          .setRuleId("custom-rule")
          .setVersion(300)
          .setSeverity(Severity.CRITICAL)
          .setWithdrawal(Withdrawal.newBuilder().setSystemTime(9).addCauses(Cause.TIME))
          .setDecision(
              Decision.newBuilder().setKind(Action.Kind.ACCEPT).setDeviceId("d").setSystemTime(NOW))
          .setOtherDecision(DECISION)
          .setPreviousDecision(DECISION.toBuilder().clearOccurredAt())
          .build();
  private static final MemberEvent EVENT =
      MemberEvent.newBuilder()
          .setSystemTime(NOW)
          .setDeviceId("d")
          .setState(
              MemberState.newBuilder()
                  .setIdentityVersion(2)
                  .setUnderminedAt(4)
                  .setEvaluation(Evaluation.newBuilder().setDueAt(0))
                  .addRecommendations(RECOMMENDATION)
                  .addRecommendations(RecommendationState.newBuilder().setRuleId("drug-allergy")))
          .setIssuedPackage(
              PackageRecord.newBuilder()
                  .setPackageId(PackageIds.format(NOW, 0))
                  .addVisits(Visit.newBuilder().setVisitId("v")))
          .setActions(ActionBatch.newBuilder().setPacked(ByteString.copyFromUtf8("actions")))
          .addVerdicts(Verdict.getDefaultInstance())
          .addVerdicts(
              Verdict.newBuilder().setReason(Verdict.Reason.ALREADY_DECIDED).setDecision(DECISION))
          .build();

  @Test
  void keepsEveryField() {
    for (Message message : List.of(DECISION, RECOMMENDATION, EVENT)) {
      assertThat(message.getAllFields().keySet())
          .containsAll(message.getDescriptorForType().getFields());
    }
    FlatEvent flat = FlatEvent.of(EVENT.toByteArray());
    var output = new WireWriter(0);
    flat.writeHead(output);
    FlatEvent.writeTail(flat.listVerdicts(), ByteSpan.ofText("actions"), output);

    assertThat(FlatEvent.parseMessage(output.toByteArray())).isEqualTo(EVENT);
  }

  @Test
  void keepsCitedIdsAsTheyWereSent() {
    String canonical = PackageIds.format(NOW, 7);
    for (String packageId :
        List.of(
            canonical,
            canonical.toUpperCase(Locale.ROOT),
            canonical.replace("-", "-0"),
            canonical.replace("-", "--"),
            canonical.replace('-', '_'),
            canonical + "0".repeat(10),
            "")) {
      for (String recommendationId :
          List.of("m:drug-allergy", "m:custom", "m:", "m", "n:drug-allergy")) {
        Action action =
            Action.newBuilder()
                .setSequence(1)
                .setPackageId(packageId)
                .setRecommendationId(recommendationId)
                .build();
        var output = new WireWriter(0);
        ActionBatches.packActions("m", FlatAction.listOf(List.of(action)), output);
        var event =
            MemberEvent.newBuilder()
                .setActions(ActionBatch.newBuilder().setPacked(output.toSpan().toByteString()))
                .addVerdicts(Verdict.getDefaultInstance());

        assertThat(ActionBatches.unpackActions("m", event).getFirst().getAction())
            .isEqualTo(action);
        assertThat(ActionBatches.unpackCitations(output.toSpan()).getFirst().packageNumber())
            .isEqualTo(packageId.equals(canonical) ? 7 : -1);
      }
    }
  }
}
