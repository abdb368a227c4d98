package com.cireda.ledger.service.migration;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.patient.LifeDates;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.claims.MergedClaims;
import com.cireda.ledger.service.records.splits.RestoredRecord;
import com.cireda.ledger.service.records.versions.OverwrittenResults;
import com.cireda.ledger.service.transaction.ChartRepair;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Reads, once per cluster, the chart of each member that a release before 0.4.0 enrolled, and flags
 * the losses that it shows. Each step is idempotent, so any node may start again, and a gateway
 * checks a member itself before it gives advice during the scan. One thread scans; the other
 * methods are thread-safe.
 */
public final class EarlierLosses implements ChartRepair {
  /** Its applied request marks the end of the work. */
  private static final String REQUEST_ID = "earlier-losses";

  private static final int MEMBERS_PER_STEP = 200;
  private static final int LOSSES_PER_ENTRY = 1000;

  private static final int MAX_CHECKED_MEMBER_COUNT = 250_000;

  /** The identity version at which this gateway checked each member. */
  private final Map<String, Long> checkedVersions = new ConcurrentHashMap<>();

  private final Cluster cluster;
  private final Transactions transactions;
  private final IngestionService ingestion;
  private String lastMemberId = "";
  private volatile boolean isComplete;

  public EarlierLosses(Cluster cluster) {
    this.cluster = cluster;
    transactions = new Transactions(cluster, null);
    ingestion = new IngestionService(cluster, transactions);
  }

  /** Does nothing before the upgrade's first entry, and after the last member. */
  public void flagNextMembers() {
    Snapshot snapshot = transactions.getLocalSnapshot();
    if (isComplete || !snapshot.getEnvironment().isEnabled(EngineFeature.RELEASE_0_4_WRITES)) {
      return;
    }
    isComplete = !isScanPending(snapshot) || flagPage(snapshot);
  }

  @Override
  public boolean needsRepair(Iterable<String> memberIds) {
    return !isComplete && !listUnchecked(transactions.getLocalSnapshot(), memberIds).isEmpty();
  }

  @Override
  public void repairCharts(Iterable<String> memberIds) {
    if (!needsRepair(memberIds)) {
      return;
    }
    Snapshot snapshot = transactions.beginRead(Principal.ROOT, OptionalLong.empty());
    if (checkedVersions.size() > MAX_CHECKED_MEMBER_COUNT) {
      checkedVersions.clear();
    }
    for (Member member : listUnchecked(snapshot, memberIds)) {
      flagMember(snapshot, member);
      checkedVersions.put(member.getMemberId(), (long) member.getIdentityVersion());
    }
  }

  private List<Member> listUnchecked(Snapshot snapshot, Iterable<String> memberIds) {
    if (!snapshot.getEnvironment().isEnabled(EngineFeature.RELEASE_0_4_WRITES)) {
      return List.of();
    }
    if (!isScanPending(snapshot)) {
      isComplete = true;
      checkedVersions.clear();
      return List.of();
    }
    return Streams.stream(memberIds)
        .map(snapshot::findMember)
        .filter(Objects::nonNull)
        .filter(member ->
            checkedVersions.getOrDefault(member.getMemberId(), -1L) != member.getIdentityVersion())
        .toList();
  }

  /** Whether a member of an earlier release may have a loss that is not flagged yet. */
  public static boolean isScanPending(Snapshot snapshot) {
    return snapshot
            .catalog()
            .getAppliedRequests()
            .findSystemTime(REQUEST_ID, snapshot.asOf())
            .isEmpty()
        && hasEarlierSource(snapshot);
  }

  /** Whether a release before 0.4.0 registered a source, without which it stored no fact. */
  static boolean hasEarlierSource(Snapshot snapshot) {
    long upgradeTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_4_WRITES);
    return !snapshot
        .catalog()
        .getEnvironments()
        .get(Math.min(upgradeTime - 1, snapshot.asOf()))
        .sources()
        .isEmpty();
  }

  /** Returns whether no member remains. */
  private boolean flagPage(Snapshot snapshot) {
    long upgradeTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_4_WRITES);
    List<Member> members =
        snapshot
            .catalog()
            .getDirectory()
            .listMembers("", lastMemberId, upgradeTime - 1, MEMBERS_PER_STEP);
    for (Member member : members) {
      // A merge or split since the upgrade may have moved its facts.
      Stream.concat(
              Stream.of(member.getMemberId()),
              member.getIdentifiersList().stream()
                  .map(id -> snapshot.getHolder(id.getSourceId(), id.getPatientId())))
          .distinct()
          .forEach(holder -> flagMember(snapshot, snapshot.getMember(holder)));
      lastMemberId = member.getMemberId();
    }
    if (members.isEmpty()) {
      var _ = new Transactions(cluster, REQUEST_ID).commitPlan(Principal.ROOT, _ -> new Proposal());
    }
    return members.isEmpty();
  }

  private void flagMember(Snapshot snapshot, Member member) {
    flagLifeDates(snapshot, snapshot.getMember(member.getMemberId()));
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
            (current, proposal) -> proposeItems(current, part, proposal));
      }
    }
  }

  /** The item belongs to the first registered source of {@code member}. */
  private void flagLifeDates(Snapshot snapshot, Member member) {
    Optional<String> error = LifeDates.findError(member.getDemographics(), snapshot.asOf());
    Optional<Identifier> identifier =
        member.getIdentifiersList().stream()
            .filter(id -> snapshot.getEnvironment().sources().containsKey(id.getSourceId()))
            .findFirst();
    if (error.isEmpty() || identifier.isEmpty()) {
      return;
    }
    flagPatients(
        ingestion,
        identifier.get().getSourceId(),
        QuarantineItem.newBuilder()
            .setQuarantineId("upgrade-dates-" + Keys.computeDigest(member.getMemberId()))
            .setCause(
                "an earlier release stored impossible dates for member '%s': %s. Correct them with POST /v1/members; then resolve this item"
                    .formatted(member.getMemberId(), error.get()))
            .setDisputesDeath(true)
            .addPatientIds(identifier.get().getPatientId()));
  }

  /** Opens {@code item} for every type of fact, unless {@code sourceId} has an item with its id. */
  static void flagPatients(
      IngestionService ingestion, String sourceId, QuarantineItem.Builder item) {
    item.addAllTypes(EnumSet.range(Fact.Type.LAB, Fact.Type.CLAIM));
    ingestion.commitDerivedFacts(
        Principal.ROOT,
        sourceId,
        (_, proposal) -> {
          proposal.editCatalog().getProgressBuilder().setSourceId(sourceId).addQuarantined(item);
          return List.of();
        });
  }

  /** Returns the restorations. A loss that a later revision has decided opens no item. */
  private static List<Fact> proposeItems(
      Snapshot snapshot, List<SuspectedLoss> suspected, Proposal proposal) {
    String sourceId = suspected.getFirst().fact().getSourceId();
    var entries = new RecordEntries(snapshot, sourceId, proposal);
    entries.loadEntries(suspected.stream().map(loss -> loss.fact().getRecordId()).toList());
    var overwritten = new OverwrittenResults(snapshot, sourceId, entries);
    var restorations = new ArrayList<Fact>();
    for (SuspectedLoss loss : suspected) {
      if (loss.isSeparateResult()) {
        overwritten
            .restoreResult(loss.fact(), loss.latest())
            .ifPresent(copy -> {
              restorations.add(copy);
              if (!loss.cause().isEmpty()) {
                RecordConflicts.proposeItem(
                    loss.createItem(copy.getRecordId(), copy.getRevision()), copy, proposal);
              }
            });
      } else {
        RecordConflicts.proposeItem(
            loss.createItem(loss.fact().getRecordId(), loss.latest().getRevision()),
            loss.fact(),
            proposal);
        loss.createRestoration().ifPresent(restorations::add);
        protectRestoration(loss, entries);
      }
    }
    entries.proposeChanges();
    return restorations;
  }

  /** Keeps the later versions of another patient's resource from withdrawing the record again. */
  private static void protectRestoration(SuspectedLoss loss, RecordEntries entries) {
    if (loss.latest().getStatus() != Fact.Status.REASSIGNED || !loss.isDispute()) {
      return;
    }
    Fact restored = loss.fact().toBuilder().setRevision(loss.latest().getRevision()).build();
    Multimaps.index(entries.readRevisions(List.of(restored.getRecordId())), Fact::getPatientId)
        .asMap()
        .forEach((patientId, revisions) -> {
          List<Fact> versions = revisions.stream().filter(FactContents::isActive).toList();
          if (!patientId.equals(restored.getPatientId()) && !versions.isEmpty()) {
            new RestoredRecord(List.of(), restored, patientId, versions, false)
                .addRestorations(entries);
          }
        });
  }
}
