package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.patient.DeathReports;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;

/** Chooses among the dates of death that the {@code patients} of one side of a split report. */
record DeathHistory(Snapshot snapshot, Lineage lineage, List<SourcePatient> patients) {
  private static final int MAX_VERSION_COUNT = 32;

  /** The first report holds until its source changes it, as on a member who was never merged. */
  Demographics replayReports() {
    Demographics.Builder person = Demographics.newBuilder();
    var reports = new HashMap<Identifier, SourcePatient>();
    List<SourcePatient> versions =
        patients.stream()
            .flatMap(this::streamVersions)
            .sorted(
                Comparator.comparingLong((SourcePatient version) ->
                        Math.max(
                            version.getChangedAt(), lineage.findStartTime(version.getIdentifier())))
                    .thenComparingLong(SourcePatient::getChangedAt))
            .toList();
    for (SourcePatient version : versions) {
      SourcePatient previous = reports.put(version.getIdentifier(), version);
      if (previous != null
          && DeathReports.isStanding(previous)
          && DeathReports.hasEqualDeaths(previous.getCurrent(), person.build())) {
        person.clearDeceasedAt();
      }
      DeathReports.applyEarliest(person, Stream.of(version));
      DeathReports.applyEarliest(person, reports.values().stream());
    }
    return person.build();
  }

  private Stream<SourcePatient> streamVersions(SourcePatient patient) {
    return Stream.iterate(
            patient,
            SourcePatient::hasIdentifier,
            version ->
                version.getChangedAt() == 0
                    ? SourcePatient.getDefaultInstance()
                    : snapshot
                        .catalog()
                        .getDirectory()
                        .getSourcePatients()
                        .getVersion(patient.getIdentifier(), version.getChangedAt() - 1))
        .limit(MAX_VERSION_COUNT);
  }
}
