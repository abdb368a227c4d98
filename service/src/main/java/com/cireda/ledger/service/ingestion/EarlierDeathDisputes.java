package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.SourcePatients;
import com.cireda.ledger.engine.patient.DeathReports;
import com.cireda.ledger.engine.patient.LifeDates;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * Marks, once per cluster, the open items of releases before 0.5.0 that put a death or a link in
 * doubt. Each step is idempotent.
 */
public final class EarlierDeathDisputes {
  /** Its applied request marks the end of the work. */
  private static final String REQUEST_ID = "earlier-death-disputes";

  private static final int ITEMS_PER_ENTRY = 1000;

  /** Those releases stored nothing else that tells such an item. */
  private static final Pattern CAUSE =
      Pattern.compile(
          "is stated to be alive|an earlier statement is dated in the future|an earlier statement may be the later one|stored impossible dates");

  private EarlierDeathDisputes() {}

  /** Does nothing before the upgrade's first entry. */
  public static void markItems(Cluster cluster) {
    var transactions = new Transactions(cluster, null);
    Snapshot snapshot = transactions.beginRead(Principal.ROOT, OptionalLong.empty());
    if (!snapshot.getEnvironment().isEnabled(EngineFeature.RELEASE_0_5_WRITES)) {
      return;
    }
    long upgradedAt =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_5_WRITES);
    Collection<Source> sources =
        snapshot.catalog().getEnvironments().get(upgradedAt - 1).sources().values();
    if (sources.isEmpty()
        || snapshot
            .catalog()
            .getAppliedRequests()
            .findSystemTime(REQUEST_ID, snapshot.asOf())
            .isPresent()) {
      return;
    }
    for (Source source : sources) {
      EarlierLinkItems.recordCauses(
          transactions, snapshot.rewindTo(upgradedAt - 1), source.getSourceId());
      for (String lastId = ""; ; ) {
        List<QuarantineItem> items =
            snapshot
                .catalog()
                .getQuarantine()
                .listOpen(source.getSourceId(), lastId, snapshot.asOf(), ITEMS_PER_ENTRY);
        if (items.isEmpty()) {
          break;
        }
        lastId = items.getLast().getQuarantineId();
        List<Fact> markers =
            items.stream()
                .filter(item -> item.getSystemTime() < upgradedAt)
                .flatMap(item -> markItem(snapshot, source.getSourceId(), item).stream())
                .flatMap(item ->
                    QuarantineMarkers.createMarkers(source, item, Fact.Status.ACTIVE).stream())
                .toList();
        if (!markers.isEmpty()) {
          // Each is a further variant of the item's marker, which its resolution retracts too.
          var _ =
              transactions.commitPlan(
                  Principal.ROOT,
                  current -> {
                    var proposal = new Proposal();
                    FactRouting.addRoutedFacts(
                        current,
                        source.getSourceId(),
                        FactRouting.routeFacts(current, markers),
                        proposal);
                    return proposal;
                  });
        }
      }
    }
    var _ = new Transactions(cluster, REQUEST_ID).commitPlan(Principal.ROOT, _ -> new Proposal());
  }

  private static Optional<QuarantineItem> markItem(
      Snapshot snapshot, String sourceId, QuarantineItem item) {
    if (item.getCause().contains("linked automatically")) {
      return item.getQuarantineId().startsWith("rival-")
          ? Optional.empty()
          : Optional.of(item.toBuilder().setDoubtsLink(true).build());
    }
    return CAUSE.matcher(item.getCause()).find() || mayBeRefusedReversal(snapshot, sourceId, item)
        ? Optional.of(item.toBuilder().setDisputesDeath(true).build())
        : Optional.empty();
  }

  /** Those releases refused a reversal if another patient had reported a death before the birth. */
  private static boolean mayBeRefusedReversal(
      Snapshot snapshot, String sourceId, QuarantineItem item) {
    if (item.getPatientIdsCount() != 1
        || !item.getCause().contains("deceasedAt precedes birthDate")) {
      return false;
    }
    Member member = snapshot.findMember(snapshot.getHolder(sourceId, item.getPatientIds(0)));
    SourcePatients patients = snapshot.catalog().getDirectory().getSourcePatients();
    return member != null
        && DeathReports.isStanding(patients.get(sourceId, item.getPatientIds(0)))
        && patients.listStored(member.getIdentifiersList(), snapshot.asOf()).stream()
            .filter(DeathReports::isStanding)
            .anyMatch(patient ->
                !LifeDates.isPossibleDeath(
                    member.getDemographics().getBirthDate(), patient.getCurrent().getDeceasedAt()));
  }
}
