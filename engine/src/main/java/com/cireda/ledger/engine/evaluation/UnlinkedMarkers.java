package com.cireda.ledger.engine.evaluation;

import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.freshness.SourceKinds;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.UnknownRecords;
import java.util.List;
import java.util.stream.Stream;

/**
 * Stands for the facts of a member's probable patients in an evaluation, as the marker of a
 * quarantine item does for its record.
 */
final class UnlinkedMarkers {
  /** No source can send a control character, so no item has this id. */
  private static final String QUARANTINE_ID = "\u0001unlinked";

  private UnlinkedMarkers() {}

  static List<Fact> addMarkers(List<Fact> facts, Member member, Environment environment) {
    if (member.getProbablePatientsCount() == 0) {
      return facts;
    }
    // The entry of a link precedes the matcher's update of the list.
    Stream<Fact> markers =
        member.getProbablePatientsList().stream()
            .filter(id -> !member.getIdentifiersList().contains(id))
            .map(id ->
                Fact.newBuilder()
                    .setSourceId(id.getSourceId())
                    .setPatientId(id.getPatientId())
                    .setRecordId(QUARANTINE_ID)
                    .setQuarantineId(QUARANTINE_ID)
                    .setRevision(1)
                    .addAllPossibleTypes(
                        SourceKinds.listUsualTypes(
                            environment
                                .sources()
                                .getOrDefault(id.getSourceId(), Source.getDefaultInstance())
                                .getKind()))
                    .build());
    return Stream.concat(facts.stream(), markers).toList();
  }

  /** A read lists the probable patients itself, as of its own system time. */
  static List<UnknownRecords.Item> removeMarkers(List<UnknownRecords.Item> records) {
    return records.isEmpty()
        ? records
        : records.stream()
            .filter(item -> !item.getFact().getQuarantineId().equals(QUARANTINE_ID))
            .toList();
  }
}
