package com.cireda.ledger.service.matching;

import com.cireda.ledger.model.MatchGrade;
import com.cireda.ledger.service.view.MatchCandidate;
import org.jspecify.annotations.Nullable;

/** An empty id or a null grade selects all. */
public record CandidateFilter(String sourceId, String memberId, @Nullable MatchGrade grade) {
  public static final CandidateFilter ALL = new CandidateFilter("", "", null);

  boolean acceptsCandidate(MatchCandidate candidate) {
    return (grade == null || candidate.getGrade() == grade)
        && (sourceId.isEmpty()
            || (candidate instanceof MatchCandidate.Patient unlinked
                && unlinked.patient().getIdentifier().getSourceId().equals(sourceId)));
  }
}
