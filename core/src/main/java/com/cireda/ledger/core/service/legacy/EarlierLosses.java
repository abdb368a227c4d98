package com.cireda.ledger.core.service.legacy;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.model.Source;
import com.cireda.ledger.core.service.Cluster;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.Transactions;
import com.cireda.ledger.core.service.ingestion.IngestionService;
import com.cireda.ledger.core.service.records.RecordConflicts;
import com.cireda.ledger.core.service.records.claims.MergedClaims;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * Reads, once per cluster, the chart of each member that a release before 0.4.0 enrolled, and flags
 * the losses that it shows. Each step is idempotent, so any node may start again. Not thread-safe.
 */
public final class EarlierLosses {
  /** Its applied request marks the end of the work. */
  private static final String REQUEST_ID = "earlier-losses";

  private static final int MEMBERS_PER_STEP = 200;
  private static final int LOSSES_PER_ENTRY = 1000;

  private final Cluster cluster;
  private final Transactions transactions;
  private final IngestionService ingestion;
  private String lastMemberId = "";
  private boolean isComplete;

  public EarlierLosses(Cluster cluster) {
    this.cluster = cluster;
    transactions = new Transactions(cluster, null);
    ingestion = new IngestionService(cluster, transactions);
  }

  /** Does nothing before the upgrade's first entry, and after the last member. */
  public void flagNextMembers() {
    Snapshot snapshot = transactions.getLocalSnapshot();
    if (isComplete || snapshot.getEnvironment().engineVersion() < 4) {
      return;
    }
    isComplete =
        snapshot
                .catalog()
                .getAppliedRequests()
                .findSystemTime(REQUEST_ID, snapshot.asOf())
                .isPresent()
            || flagPage(snapshot);
  }

  /**
   * Whether {@code stored} is an open item of a release before 0.3.0 that lacks a patient or type
   * of {@code repeated}, which then needs an item of its own to flag them.
   */
  public static boolean lacksAttribution(
      Snapshot snapshot, QuarantineItem stored, QuarantineItem repeated) {
    return stored.getResolution().isEmpty()
        && stored.getSystemTime() < snapshot.catalog().getEnvironments().findEngineStartTime(3)
        && !(Set.copyOf(stored.getPatientIdsList()).containsAll(repeated.getPatientIdsList())
            && (stored.getTypesCount() == 0
                || stored.getTypesList().containsAll(repeated.getTypesList())));
  }

  /** Returns whether no member remains. */
  private boolean flagPage(Snapshot snapshot) {
    long upgradeTime = snapshot.catalog().getEnvironments().findEngineStartTime(4);
    List<Member> members =
        snapshot
            .catalog()
            .getDirectory()
            .listMembers("", lastMemberId, upgradeTime - 1, MEMBERS_PER_STEP);
    for (Member member : members) {
      flagMember(snapshot, member);
      lastMemberId = member.getMemberId();
    }
    if (members.isEmpty() && !lastMemberId.isEmpty()) {
      var _ = new Transactions(cluster, REQUEST_ID).commitPlan(Principal.ROOT, _ -> new Proposal());
    }
    return members.isEmpty();
  }

  private void flagMember(Snapshot snapshot, Member member) {
    for (Identifier identifier : member.getIdentifiersList()) {
      Source source = snapshot.getEnvironment().sources().get(identifier.getSourceId());
      if (source != null
          && source.getKind() == Source.Kind.CLAIMS
          && MergedClaims.listMergedIds(
                      snapshot, identifier.getSourceId(), identifier.getPatientId())
                  .size()
              > 1) {
        ingestion.withdrawMergedClaims(
            Principal.ROOT, identifier.getSourceId(), identifier.getPatientId());
      }
    }
    for (Collection<SuspectedLoss> losses :
        Multimaps.index(
                new LossDetector(snapshot).listLosses(member.getMemberId()),
                loss -> loss.fact().getSourceId())
            .asMap()
            .values()) {
      for (List<SuspectedLoss> part : Iterables.partition(losses, LOSSES_PER_ENTRY)) {
        ingestion.commitDerivedFacts(
            Principal.ROOT,
            part.getFirst().fact().getSourceId(),
            (_, proposal) -> proposeItems(part, proposal));
      }
    }
  }

  /** Returns the restorations. A loss that a later revision has decided opens no item. */
  private static List<Fact> proposeItems(List<SuspectedLoss> losses, Proposal proposal) {
    losses.forEach(loss -> RecordConflicts.proposeItem(loss.createItem(), loss.fact(), proposal));
    return losses.stream().flatMap(loss -> loss.createRestoration().stream()).toList();
  }
}
