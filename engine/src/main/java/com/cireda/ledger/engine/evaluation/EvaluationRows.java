package com.cireda.ledger.engine.evaluation;

import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One member's versions and last evaluation. It includes those that an {@link
 * Evaluator#withListener evaluator} has written in the current entry, which the store does not
 * show.
 */
public final class EvaluationRows {
  private final MemberStore store;
  private final String memberId;
  private final Map<VersionId, RecommendationVersion> versions = new HashMap<>();
  private @Nullable Evaluation writtenEvaluation;

  public EvaluationRows(MemberStore store, String memberId) {
    this.store = store;
    this.memberId = memberId;
  }

  public RecommendationVersion readVersion(RecommendationState state) {
    return versions.computeIfAbsent(
        VersionId.of(memberId, state), _ -> store.getVersion(memberId, state));
  }

  /** Unlike the evaluation in a member's state, the result has each rule's dependencies. */
  public Evaluation readEvaluation() {
    return writtenEvaluation != null ? writtenEvaluation : store.readEvaluation(memberId);
  }

  void recordWrites(List<RecommendationVersion> written, Evaluation evaluation) {
    written.forEach(version -> versions.put(VersionId.of(version), version));
    writtenEvaluation = evaluation;
  }
}
