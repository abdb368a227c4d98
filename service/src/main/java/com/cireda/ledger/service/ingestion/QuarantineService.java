package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.identity.DeathResolution;
import com.cireda.ledger.service.records.events.RowLogs;
import com.cireda.ledger.service.records.splits.SeparatedRecords;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.AsOf;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;

/** A steward's reading and resolution of one quarantine item. */
public final class QuarantineService {
  private final Transactions transactions;

  public QuarantineService(Transactions transactions) {
    this.transactions = transactions;
  }

  /** Returns what the item {@code quarantineId} keeps effective; nothing unless it is a dispute. */
  public AsOf<List<DisputedReading>> listReadings(
      Principal principal, String sourceId, String quarantineId, OptionalLong asOf) {
    Snapshot snapshot =
        transactions.beginAuditedRead(principal, asOf, "listQuarantine", "", sourceId);
    QuarantineItem item = getItem(snapshot, sourceId, quarantineId);
    transactions.auditMembers(
        principal,
        "listQuarantine",
        item.getPatientIdsList().stream()
            .map(patientId -> snapshot.getHolder(sourceId, patientId)));
    return new AsOf<>(
        snapshot.asOf(),
        DisputedReading.readReadings(snapshot, sourceId, item).stream()
            .map(reading -> reading.withCodeNames(snapshot))
            .toList());
  }

  private static QuarantineItem getItem(Snapshot snapshot, String sourceId, String quarantineId) {
    QuarantineItem item =
        snapshot.catalog().getQuarantine().get(sourceId, quarantineId, snapshot.asOf());
    if (item == null) {
      throw new LedgerException(
          Code.NOT_FOUND,
          "source '" + sourceId + "' has no quarantine item '" + quarantineId + "'");
    }
    return item;
  }

  /** Closes a quarantine item without replaying it. The readings of a dispute stay effective. */
  public long resolveQuarantined(
      Principal principal, String sourceId, String quarantineId, String reason) {
    return resolveQuarantined(
        principal, sourceId, quarantineId, new Resolution(reason, null, List.of()));
  }

  public long resolveQuarantined(
      Principal principal, String sourceId, String quarantineId, Resolution request) {
    Function<Snapshot, Proposal> planner =
        snapshot -> {
          QuarantineItem item = getItem(snapshot, sourceId, quarantineId);
          String reason = request.formatText();
          String resolution = principal.formatActor() + ": " + reason;
          if (!item.getResolution().isEmpty() && !item.getResolution().equals(resolution)) {
            throw new LedgerException(
                Code.ALREADY_RESOLVED, "the item was already resolved: " + item.getResolution());
          }
          if (!item.getResolution().isEmpty()) {
            return new Proposal();
          }
          Proposal proposal =
              DeathResolution.createProposal(snapshot, sourceId, item, request.vitalStatus());
          proposal.claimExclusive(ClaimKeys.hashResolution(sourceId + '/' + quarantineId));
          proposal
              .editCatalog()
              .getProgressBuilder()
              .setSourceId(sourceId)
              .addResolvedIds(quarantineId)
              .setResolution(resolution);
          List<Fact> retractions =
              request.listRetractions(snapshot, sourceId, item, principal.formatActor());
          RowLogs.rejectReadings(snapshot, sourceId, retractions, proposal);
          SeparatedRecords.claimMembers(snapshot, retractions, proposal);
          List<Fact> facts = QuarantineMarkers.addMarkers(snapshot, retractions, proposal);
          if (!facts.isEmpty()) {
            FactRouting.addRoutedFacts(
                snapshot, sourceId, FactRouting.routeFacts(snapshot, facts), proposal);
          }
          String detail = sourceId + '/' + quarantineId + ": " + reason;
          return Transactions.addAudit(
              proposal, snapshot, principal, "resolveQuarantine", "", detail);
        };
    return transactions.commitPlan(principal, planner).systemTime();
  }
}
