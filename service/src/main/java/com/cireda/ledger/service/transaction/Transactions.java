package com.cireda.ledger.service.transaction;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.catalog.AppliedRequests;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.PatientReply;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Optimistic transactions: plan an entry from a local snapshot, and plan again if the log voids it
 * because what was read has changed.
 */
public final class Transactions {
  private static final int MAX_ATTEMPTS = 32;
  private static final long MAX_FUTURE_WAIT_MICROS = TimeUnit.SECONDS.toMicros(1);

  private static final long MAX_SPLIT_WAIT_MICROS = TimeUnit.SECONDS.toMicros(2);

  private sealed interface Plan {
    /** With a {@code refusal}, the proposal only records it. */
    record Pending(Proposal proposal, @Nullable LedgerException refusal) implements Plan {}

    record Applied(Position position) implements Plan {}
  }

  private final Cluster cluster;

  private final @Nullable String requestId;
  private final boolean isRepeatable;
  private final Principal delegator;
  private final @Nullable ChartRepair repair;

  /** With a {@code requestId}, the first attempt that is applied or refused decides all others. */
  public Transactions(Cluster cluster, @Nullable String requestId) {
    this(cluster, requestId, false, Principal.ROOT, null);
  }

  private Transactions(
      Cluster cluster,
      @Nullable String requestId,
      boolean isRepeatable,
      Principal delegator,
      @Nullable ChartRepair repair) {
    this.cluster = cluster;
    this.requestId = requestId;
    this.isRepeatable = isRepeatable;
    this.delegator = delegator;
    this.repair = repair;
  }

  /** For a write that is idempotent by its content, so that only its refusal is recorded. */
  public static Transactions ofRepeatable(Cluster cluster, @Nullable String requestId) {
    return new Transactions(cluster, requestId, true, Principal.ROOT, null);
  }

  /** Returns transactions whose entries also need the token of {@code source} to be valid. */
  public Transactions withDelegator(Principal source) {
    return new Transactions(cluster, requestId, isRepeatable, source, repair);
  }

  /** Returns transactions that run {@code chartRepair} before an entry that gives advice. */
  public Transactions withRepair(ChartRepair chartRepair) {
    return new Transactions(cluster, requestId, isRepeatable, delegator, chartRepair);
  }

  /** Returns this node's latest snapshot, which may lack acknowledged writes. */
  public Snapshot getLocalSnapshot() {
    Catalog catalog = cluster.getCatalog();
    Position position = catalog.getPosition();
    return new Snapshot(cluster, catalog, position.index(), position.systemTime());
  }

  public Snapshot awaitSnapshot(Position position) {
    cluster.awaitCatalog(position.index());
    return new Snapshot(cluster, cluster.getCatalog(), position.index(), position.systemTime());
  }

  /** Runs {@code check} locally; a refusal counts only once the catalog has caught up. */
  public <T> T runConfirmedCheck(Function<Snapshot, T> check) {
    return runConfirmedCheck(check, check);
  }

  private <T> T runConfirmedCheck(Function<Snapshot, T> check, Function<Snapshot, T> confirmation) {
    try {
      return check.apply(getLocalSnapshot());
    } catch (LedgerException e) {
      if (e.getCode() == Code.UNAVAILABLE) {
        throw e;
      }
      cluster.awaitCatalog(cluster.commitBarrier().index());
      return confirmation.apply(getLocalSnapshot());
    }
  }

  /**
   * Commits what {@code planner} proposes. It runs again after each void entry. If another attempt
   * of the request was applied, returns its system time with an index that has reached it.
   */
  public Position commitPlan(Principal principal, Function<Snapshot, Proposal> planner) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      long plannedAt = getLocalSnapshot().asOf();
      Plan plan =
          runConfirmedCheck(
              snapshot -> createPlan(snapshot, principal, planner),
              snapshot -> createFinalPlan(snapshot, principal, planner));
      if (plan instanceof Plan.Applied(Position position)) {
        WriteAudit.markComplete(principal);
        return position;
      }
      var pending = (Plan.Pending) plan;
      if (awaitSplits(pending.proposal())) {
        continue;
      }
      if (repair != null) {
        repair.repairCharts(pending.proposal().getAdvisedMemberIds());
      }
      Cluster.Commit commit = cluster.submitProposal(pending.proposal());
      if (commit.admitted()) {
        if (pending.refusal() != null) {
          throw pending.refusal();
        }
        if (pending.proposal().completesRequest()) {
          WriteAudit.markComplete(principal);
        }
        return commit.position();
      }
      cluster.awaitCatalog(commit.position().index());
      SplitGuard.acquireLease(
          cluster, pending.proposal(), commit.position().systemTime() - plannedAt);
    }
    throw new LedgerException(
        Code.UNAVAILABLE, "concurrent writes voided the request " + MAX_ATTEMPTS + " times");
  }

  /** Returns whether {@code proposal} had to wait for a split, which outdates it. */
  private boolean awaitSplits(Proposal proposal) {
    Snapshot first = getLocalSnapshot();
    Snapshot latest = first;
    while (latest.asOf() - first.asOf() < MAX_SPLIT_WAIT_MICROS
        && SplitGuard.isBlocked(latest, proposal)) {
      cluster.awaitCatalog(latest.index() + 1);
      latest = getLocalSnapshot();
    }
    return latest.index() > first.index();
  }

  /** Throws {@code refusal} as the request's outcome, unless another attempt was applied. */
  public void refuseRequest(Principal principal, LedgerException refusal) {
    var _ =
        commitPlan(
            principal,
            _ -> {
              throw refusal;
            });
  }

  public boolean hasRequestId() {
    return requestId != null;
  }

  /** Returns the reply of this request's applied attempt, if the local catalog has one. */
  public Optional<PatientReply> findPatientReply() {
    Snapshot snapshot = getLocalSnapshot();
    AppliedRequests requests = snapshot.catalog().getAppliedRequests();
    return Optional.ofNullable(requestId)
        .filter(id -> requests.findSystemTime(id, snapshot.asOf()).isPresent())
        .map(requests::getPatientReply);
  }

  /** Plans a request without an id from the local snapshot. A refusal is not final. */
  public Proposal planLocally(Principal principal, Function<Snapshot, Proposal> planner) {
    Proposal proposal =
        ((Plan.Pending) createPlan(getLocalSnapshot(), principal, planner)).proposal();
    if (repair != null && repair.needsRepair(proposal.getAdvisedMemberIds())) {
      throw new LedgerException(Code.UNAVAILABLE, "a chart repair needs a thread that may block");
    }
    return proposal;
  }

  /** A refusal is committed, or a delayed attempt could apply once its cause has gone. */
  private Plan createFinalPlan(
      Snapshot snapshot, Principal principal, Function<Snapshot, Proposal> planner) {
    try {
      return createPlan(snapshot, principal, planner);
    } catch (LedgerException e) {
      if (requestId == null || !Refusals.needsRecord(snapshot.catalog(), requestId, e)) {
        throw e;
      }
      var proposal = new Proposal().setReadIndex(snapshot.index());
      proposal.editCatalog().setRefusal(Refusals.encodeRefusal(requestId, e));
      proposal.claimExclusive(ClaimKeys.hashRequest(requestId));
      return new Plan.Pending(proposal, e);
    }
  }

  private Plan createPlan(
      Snapshot snapshot, Principal principal, Function<Snapshot, Proposal> planner) {
    snapshot.authenticatePrincipal(principal);
    snapshot.authenticatePrincipal(delegator);
    OptionalLong appliedAt =
        requestId == null
            ? OptionalLong.empty()
            : snapshot.catalog().getAppliedRequests().findSystemTime(requestId, snapshot.asOf());
    if (appliedAt.isPresent()) {
      return new Plan.Applied(new Position(snapshot.index(), appliedAt.getAsLong()));
    }
    Refusals.checkNotRefused(snapshot.catalog(), requestId);
    Proposal proposal = planner.apply(snapshot);
    proposal.requireBefore(
        Math.min(snapshot.getExpiryTime(principal), snapshot.getExpiryTime(delegator)));
    WriteAudit.addRecord(snapshot, principal, proposal);
    if (requestId != null && (isRepeatable || !proposal.completesRequest())) {
      proposal.claimShared(ClaimKeys.hashRequest(requestId));
    } else if (requestId != null) {
      proposal.editCatalog().setRequestId(requestId);
      proposal.claimExclusive(ClaimKeys.hashRequest(requestId));
    }
    return new Plan.Pending(
        proposal.setReadIndex(snapshot.index()).requireUnchanged(Registers.EPOCH, snapshot.index()),
        null);
  }

  /** Commits a read-modify-write of the state that {@code register} guards. */
  public Position commitExclusive(
      Principal principal, String register, Function<Snapshot, Proposal> planner) {
    return commitPlan(
        principal,
        snapshot ->
            planner
                .apply(snapshot)
                .requireUnchanged(register, snapshot.index())
                .markChanged(register));
  }

  /** Opens a read that sees every acknowledged write, or the state at {@code asOf}. */
  public Snapshot beginRead(Principal principal, OptionalLong asOf) {
    Snapshot latest = awaitSnapshot(cluster.commitBarrier());
    latest.authenticatePrincipal(principal);
    return moveTo(latest, asOf);
  }

  /** As {@link #beginRead}, for patient data: the audit record is the read's barrier. */
  public Snapshot beginAuditedRead(
      Principal principal, OptionalLong asOf, String operation, String memberId, String detail) {
    return moveTo(
        awaitSnapshot(
            commitAudit(
                principal,
                snapshot ->
                    addAudit(new Proposal(), snapshot, principal, operation, memberId, detail))),
        asOf);
  }

  /**
   * Adds a read to the trails of the members among {@code holders}, which only its answer names.
   */
  public void auditMembers(Principal principal, String operation, Stream<String> holders) {
    List<String> memberIds = selectMemberIds(holders);
    if (!memberIds.isEmpty()) {
      commitMembersAudit(principal, operation, memberIds, "");
    }
  }

  /**
   * As {@link #auditMembers}, for a read that has no other record. It is therefore recorded, with
   * {@code detail}, even if none of {@code holders} is a member.
   */
  public void auditHolders(
      Principal principal, String operation, Stream<String> holders, String detail) {
    List<String> memberIds = selectMemberIds(holders);
    commitMembersAudit(principal, operation, memberIds, memberIds.isEmpty() ? detail : "");
  }

  /** Opens a read of one source patient's data, which is audited whether or not they are linked. */
  public Snapshot beginPatientRead(
      Principal principal, String operation, String sourceId, String patientId) {
    Snapshot snapshot = beginRead(principal, OptionalLong.empty());
    snapshot.getSource(sourceId);
    auditHolders(
        principal,
        operation,
        Stream.of(snapshot.getHolder(sourceId, patientId)),
        "patientId '%s' of source '%s'".formatted(patientId, sourceId));
    return snapshot;
  }

  private static List<String> selectMemberIds(Stream<String> holders) {
    return holders.filter(id -> !id.isEmpty() && Keys.isMember(id)).distinct().toList();
  }

  private void commitMembersAudit(
      Principal principal, String operation, List<String> memberIds, String detail) {
    String onlyId = memberIds.size() == 1 ? memberIds.getFirst() : "";
    var _ =
        commitAudit(
            principal,
            snapshot -> {
              Proposal proposal =
                  addAudit(new Proposal(), snapshot, principal, operation, onlyId, detail);
              if (onlyId.isEmpty()) {
                proposal
                    .editSlice(snapshot.catalog().getPartition(""))
                    .getAuditBuilder()
                    .addAllMemberIds(memberIds);
              }
              return proposal;
            });
  }

  /**
   * Adds a read of a source's texts to the trails of their patients' members. A text without
   * patient ids adds it to those of all of the source's members.
   */
  public void auditTexts(
      Principal principal,
      String operation,
      Snapshot snapshot,
      String sourceId,
      List<? extends List<String>> patientIdsByText) {
    auditMembers(
        principal,
        operation,
        patientIdsByText.stream()
            .flatMap(List::stream)
            .distinct()
            .map(patientId -> snapshot.getHolder(sourceId, patientId)));
    if (patientIdsByText.stream().anyMatch(List::isEmpty)) {
      String detail = "text of source " + sourceId + " that names no patient";
      var _ =
          commitAudit(
              principal,
              latest -> {
                Proposal proposal =
                    addAudit(new Proposal(), latest, principal, operation, "", detail);
                proposal
                    .editSlice(latest.catalog().getPartition(""))
                    .getAuditBuilder()
                    .setUnattributedSourceId(sourceId);
                return proposal;
              });
    }
  }

  private Position commitAudit(Principal principal, Function<Snapshot, Proposal> planner) {
    try {
      return commitPlan(principal, planner.andThen(Proposal::markPreliminary));
    } catch (LedgerException e) {
      // A read applies nothing, whatever became of its audit record.
      throw e.getCode() == Code.OUTCOME_UNKNOWN
          ? new LedgerException(Code.UNAVAILABLE, "the read's audit record was not confirmed")
          : e;
    }
  }

  /** Opens an audited read of a member, which must be enrolled at {@code asOf}. */
  public Snapshot beginMemberRead(
      Principal principal, OptionalLong asOf, String operation, String memberId) {
    Snapshot snapshot = beginAuditedRead(principal, asOf, operation, memberId, "");
    snapshot.getMember(memberId);
    return snapshot;
  }

  public static Proposal addAudit(
      Proposal proposal,
      Snapshot snapshot,
      Principal principal,
      String operation,
      String memberId,
      String detail) {
    proposal
        .editSlice(snapshot.catalog().getPartition(memberId))
        .setAudit(
            AuditRecord.newBuilder()
                .setActor(principal.formatActor())
                .setOperation(operation)
                .setMemberId(memberId)
                .setDetail(detail));
    return proposal;
  }

  private Snapshot moveTo(Snapshot latest, OptionalLong requested) {
    long asOf = requested.orElse(latest.asOf());
    Snapshot snapshot = latest;
    while (snapshot.asOf() < asOf) {
      if (asOf - snapshot.asOf() > MAX_FUTURE_WAIT_MICROS) {
        throw new LedgerException(
            Code.FUTURE_SYSTEM_TIME,
            "asOf " + formatTime(asOf) + " is after the system time " + formatTime(latest.asOf()));
      }
      // Idle ticks advance the log, so waiting costs no write.
      cluster.awaitCatalog(snapshot.index() + 1);
      snapshot = getLocalSnapshot();
    }
    return rewindToRequested(snapshot, "asOf", asOf);
  }

  /** Refuses a time of which a restore lost the state, because its answer was once another. */
  public static Snapshot rewindToRequested(Snapshot snapshot, String parameter, long systemTime) {
    var lost = snapshot.catalog().getLostIntervals().findInterval(systemTime, snapshot.asOf());
    if (lost != null) {
      throw new LedgerException(
          Code.LOST_SYSTEM_TIME,
          "%s %s is between the backup of %s and its restore at %s; the writes of that interval are lost"
              .formatted(
                  parameter,
                  formatTime(systemTime),
                  formatTime(lost.backupTime()),
                  formatTime(lost.restoreTime())));
    }
    return snapshot.rewindTo(systemTime);
  }

  public static String formatTime(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
  }
}
