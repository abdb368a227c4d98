package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.catalog.Directory;
import com.cireda.ledger.core.catalog.MemberIdentity;
import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.SourcePatient;
import com.cireda.ledger.core.patient.DemographicMatch;
import com.cireda.ledger.core.patient.DemographicMatch.Agreement;
import com.cireda.ledger.core.patient.PatientStatement;
import com.cireda.ledger.core.patient.matching.Comparison;
import com.cireda.ledger.core.patient.matching.MatchPolicy;
import com.cireda.ledger.core.patient.matching.NameAgreement;
import com.cireda.ledger.core.patient.matching.Person;
import com.cireda.ledger.core.service.Snapshot;

/** An automatic link holds only while the source's statements still support it. */
final class AutomaticLinkCheck {
  private AutomaticLinkCheck() {}

  /**
   * Returns whether no steward has confirmed the patient since its automatic link to the member.
   */
  static boolean isUnconfirmed(Snapshot snapshot, SourcePatient patient, Member member) {
    return !patient.getMatchedMemberId().isEmpty()
        && snapshot
            .catalog()
            .getDirectory()
            .resolveMerges(patient.getMatchedMemberId(), snapshot.asOf())
            .equals(member.getMemberId());
  }

  /** Returns whether the patient, as {@code statement} describes it, would not have been linked. */
  static boolean withdrawsEvidence(
      Snapshot snapshot, SourcePatient known, PatientStatement statement, Member member) {
    if (!isUnconfirmed(snapshot, known, member)) {
      return false;
    }
    Demographics.Builder merged =
        known.getCurrent().toBuilder().mergeFrom(statement.demographics());
    if (DemographicMatch.compareDates(merged.getBirthDate(), known.getCurrent().getBirthDate())
        == Agreement.PARTIAL) {
      merged.setBirthDate(known.getCurrent().getBirthDate());
    }
    Person before = Person.of(known);
    Person after =
        Person.of(
            known.toBuilder()
                .setCurrent(merged)
                .setMiddleName(statement.mergeMiddleName(known))
                .setMultipleBirth(known.getMultipleBirth() || statement.isMultipleBirth())
                .clearStrongIds()
                .addAllStrongIds(
                    PatientStatement.mergeStrongIds(
                        statement.strongIds(), known.getStrongIdsList()))
                .build());
    if (after.equals(before)) {
      return false;
    }
    Comparison withItself = Comparison.of(before, after);
    Directory directory = snapshot.catalog().getDirectory();
    // A steward may since have edited the member.
    boolean keepsEvidence =
        withItself.name() == NameAgreement.SAME
            && MatchPolicy.permitsLink(withItself)
            && after.isMultipleBirth() == before.isMultipleBirth()
            && after.strongIds().size() <= before.strongIds().size();
    return !keepsEvidence
        && !MatchPolicy.permitsLink(
            MemberIdentity.of(directory, member, snapshot.asOf()).compareWith(after));
  }
}
