package com.cireda.ledger.service.view;

import com.cireda.ledger.engine.patient.matching.Comparison;
import com.cireda.ledger.engine.patient.matching.MatchPolicy;
import com.cireda.ledger.model.MatchGrade;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;

/** Two records that may be one person's. */
public sealed interface MatchCandidate {
  Member member();

  Comparison comparison();

  int policyVersion();

  default MatchGrade getGrade() {
    return MatchPolicy.gradeComparison(comparison(), policyVersion());
  }

  /** Returns the serialized size of the members that it shows. */
  default long countBytes() {
    return member().getSerializedSize()
        + (this instanceof Duplicate duplicate ? duplicate.otherMember().getSerializedSize() : 0L);
  }

  default int getScore() {
    return MatchPolicy.computeScore(comparison());
  }

  /** Only a patient who has had a fact flags the member. */
  record Patient(
      Member member,
      SourcePatient patient,
      boolean hasFacts,
      Comparison comparison,
      int policyVersion)
      implements MatchCandidate {}

  /** Two members with the same strong identifier. */
  record Duplicate(Member member, Member otherMember, Comparison comparison, int policyVersion)
      implements MatchCandidate {}
}
