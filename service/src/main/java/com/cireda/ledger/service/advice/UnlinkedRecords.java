package com.cireda.ledger.service.advice;

import com.cireda.ledger.engine.catalog.ProbableMatches;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.UnknownRecords;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.List;

/**
 * Presents a member's probable, unlinked patients as unknown records of every rule. They may be
 * other people, so a record shows none of their facts or demographics.
 */
public final class UnlinkedRecords {
  private UnlinkedRecords() {}

  public static List<UnknownRecords.Item> listRecords(Snapshot snapshot, Member member) {
    Demographics person = member.getDemographics();
    if (!snapshot
            .catalog()
            .getProbableMatches()
            .mayHaveMatches(member.getMemberId(), snapshot.asOf())
        || !member.getMergedInto().isEmpty()
        || (person.hasDeceasedAt() && person.getDeceasedAt() <= snapshot.asOf())) {
      return List.of();
    }
    List<ProbableMatches.Match> matches =
        snapshot
            .catalog()
            .getProbableMatches()
            .listMatches(snapshot.getMember(member.getMemberId()), snapshot.asOf());
    return matches.isEmpty() ? List.of() : matches.stream().map(UnlinkedRecords::toRecord).toList();
  }

  private static UnknownRecords.Item toRecord(ProbableMatches.Match match) {
    String evidence =
        match.comparison().sameIdTypes().isEmpty()
            ? "name and birth date"
            : "Medicare or Social Security number";
    return UnknownRecords.Item.newBuilder()
        .setReason(UnknownRecords.Item.Reason.UNLINKED_PATIENT)
        .setFact(
            Fact.newBuilder()
                .setSourceId(match.identifier().getSourceId())
                .setPatientId(match.identifier().getPatientId())
                .setRecordId(match.identifier().getPatientId())
                .setRevision(1)
                .setValidFrom(match.chartCreatedAt())
                .setSystemTime(match.chartCreatedAt())
                .setDisplay(
                    "Patient %s is probably this member, by %s, but their records are not in this chart. A steward must link or distinguish them"
                        .formatted(match.identifier().getPatientId(), evidence)))
        .build();
  }
}
