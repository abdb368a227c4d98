package com.cireda.ledger.engine.event;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.ActionBatch;
import com.cireda.ledger.model.DecidedAction;
import com.cireda.ledger.model.ExtraField;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.Verdict;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ActionBatchesTest {
  @Test
  void keepsEveryFieldOfAnAction() {
    Action full =
        Action.newBuilder()
            .setSequence(7)
            .setMemberId("other")
            .setPackageId("p")
            .setRecommendationId("m:r")
            .setRecommendationVersion(-1)
            .setKind(Action.Kind.DEFER)
            .setOccurredAt(-5)
            .setOverrideReason("é")
            .setNote("n".repeat(20_000))
            .setDeferUntil(0)
            .setInvalidCause("cause")
            .setAuthor("nurse")
            .addExtraFields(ExtraField.newBuilder().setName("notes"))
            .build();
    Action finding =
        full.toBuilder().setSequence(11).setObservation(Fact.newBuilder().setCode("c")).build();
    List<Action> actions =
        List.of(
            full,
            Action.newBuilder().setSequence(9).build(),
            full.toBuilder().setSequence(10).build(),
            finding);
    var output = new WireWriter(0);

    int[] citationIndexes = ActionBatches.packActions("m", FlatAction.listOf(actions), output);

    var event =
        MemberEvent.newBuilder()
            .setActions(ActionBatch.newBuilder().setPacked(output.toSpan().toByteString()))
            .addAllVerdicts(Collections.nCopies(3, Verdict.getDefaultInstance()));
    // was_conflict only affects the verdict, and is not saved.
    assertThat(finding.toBuilder().setWasConflict(true).getAllFields().keySet())
        .containsAll(Action.getDescriptor().getFields());
    assertThat(citationIndexes).containsExactly(1, 2, 1, 0);
    assertThat(ActionBatches.unpackActions("m", event))
        .map(DecidedAction::getAction)
        .isEqualTo(actions);
  }
}
