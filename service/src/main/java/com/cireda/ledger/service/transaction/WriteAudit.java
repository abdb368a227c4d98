package com.cireda.ledger.service.transaction;

import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.Credential;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts the audit record of a request's write into the entry that applies it, so that neither exists
 * without the other. Every write of a user gets one, and those of a source that change a member.
 */
public final class WriteAudit {
  private static final ScopedValue<WriteAudit> CURRENT = ScopedValue.newInstance();

  private final Principal caller;
  private final AuditRecord template;
  private boolean hasPlannedEntry;
  private boolean isComplete;

  /** {@code target} has the ids that the request's path names. */
  public WriteAudit(Principal caller, String operation, String target) {
    this.caller = caller;
    template =
        AuditRecord.newBuilder()
            .setActor(caller.formatActor())
            .setOperation(operation)
            .setDetail(target)
            .build();
  }

  /** Runs {@code request} on this thread, and audits the entries that it plans for the caller. */
  public <T> T runRequest(Supplier<T> request) {
    return ScopedValue.where(CURRENT, this).call(request::get);
  }

  /** False after a request that acted only on its node. */
  public boolean hasPlannedEntry() {
    return hasPlannedEntry;
  }

  public AuditRecord getRecord() {
    return template;
  }

  /**
   * Commits {@code record} once, in an entry of its own. Its request has taken effect, so a later
   * revocation of its actor does not prevent that.
   */
  public static void commitRecord(Cluster cluster, AuditRecord record, String requestId) {
    var _ =
        new Transactions(cluster, requestId)
            .commitPlan(Principal.ROOT, snapshot -> putRecord(snapshot, new Proposal(), record));
  }

  /** Returns the current request's record, for an entry that {@link Transactions} does not plan. */
  public static @Nullable AuditRecord takeRecord() {
    if (!CURRENT.isBound()) {
      return null;
    }
    CURRENT.get().hasPlannedEntry = true;
    return CURRENT.get().template;
  }

  /** The entries that follow the request's own one are its consequences, and get no record. */
  static void markComplete(Principal principal) {
    findCurrent(principal)
        .ifPresent(audit -> {
          audit.hasPlannedEntry = true;
          audit.isComplete = true;
        });
  }

  /** Adds the record to {@code proposal}, or the members to a record that its planner added. */
  static void addRecord(Snapshot snapshot, Principal principal, Proposal proposal) {
    findCurrent(principal).ifPresent(audit -> audit.auditProposal(snapshot, proposal));
  }

  private static Optional<WriteAudit> findCurrent(Principal principal) {
    return CURRENT.isBound() && CURRENT.get().caller.equals(principal)
        ? Optional.of(CURRENT.get())
        : Optional.empty();
  }

  private void auditProposal(Snapshot snapshot, Proposal proposal) {
    hasPlannedEntry = true;
    if (isComplete || proposal.isEmpty()) {
      return;
    }
    if (!proposal.changesMembers()
        && (caller.kind() != Credential.Kind.USER || !proposal.completesRequest())) {
      return;
    }
    AuditRecord planned = proposal.removeAudit();
    putRecord(
        snapshot,
        proposal,
        new WriteSummary(snapshot, proposal)
            .completeRecord((planned == null ? template : planned).toBuilder(), planned == null));
  }

  private static Proposal putRecord(Snapshot snapshot, Proposal proposal, AuditRecord record) {
    proposal.editSlice(snapshot.catalog().getPartition(record.getMemberId())).setAudit(record);
    return proposal;
  }
}
