package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.catalog.Credentials;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Function;

/** Enrolment, visits and the simulated clock. Each method returns its system time. */
public final class SetupService {
  private final Transactions transactions;
  private final DoubtedLinks.ItemEffects enrolmentEffects;

  /** {@code enrolmentEffects} adds what new links mean for records to their entry. */
  public SetupService(Transactions transactions, DoubtedLinks.ItemEffects enrolmentEffects) {
    this.enrolmentEffects = enrolmentEffects;
    this.transactions = transactions;
  }

  /** As {@link #applyEnrolments}, for members whose demographics are all stated. */
  public long enrollMembers(Principal admin, List<Member> members) {
    return applyEnrolments(admin, MemberPatch.ofMembers(members));
  }

  /** Creates or updates members. It adds identifiers and never removes one. */
  public long applyEnrolments(Principal admin, List<MemberPatch> patches) {
    requireDistinct("memberId", patches, patch -> patch.member().getMemberId());
    var plan = new EnrolmentPlan(/* isStewardEdit= */ true);
    return commitChange(
        admin,
        snapshot -> {
          Proposal proposal = plan.createProposal(snapshot, patches);
          enrolmentEffects.addItems(snapshot, plan.getDeathDisputes(), proposal);
          return proposal;
        });
  }

  public long putVisits(Principal admin, List<Visit> visits) {
    requireDistinct("visitId", visits, Visit::getVisitId);
    return commitChange(
        admin,
        snapshot -> {
          Proposal proposal = planVisits(snapshot, visits);
          VisitLimit.checkVisits(snapshot, visits, proposal);
          return proposal;
        });
  }

  /** Gives a device's clinician an audited visit that starts now, and so the member's package. */
  public long grantUnscheduledAccess(Principal device, String memberId, String reason) {
    var access = new UnscheduledAccess(device, memberId, reason);
    return commitChange(
        device,
        snapshot ->
            access.addRecords(
                snapshot, planVisits(snapshot, List.of(access.createVisit(snapshot)))));
  }

  /** Returns how many members without a visit the clinician may open in 24 hours. */
  public int getAccessLimit(Principal user, String clinicianId) {
    return UnscheduledAccess.getMaxCount(
        transactions
            .beginRead(user, OptionalLong.empty())
            .catalog()
            .getCredentials()
            .getRecentAccesses(clinicianId));
  }

  public long setAccessLimit(Principal admin, String clinicianId, int maxCount) {
    return commitChange(
        admin,
        snapshot -> {
          var proposal = new Proposal();
          proposal.claimExclusive(ClaimKeys.hashRecentAccesses(clinicianId));
          proposal
              .editCatalog()
              .setRecentAccesses(
                  snapshot.catalog().getCredentials().getRecentAccesses(clinicianId).toBuilder()
                      .setMaxCount(maxCount));
          return proposal;
        });
  }

  /** The caller checks that the cluster runs on a simulated clock. */
  public long advanceClock(Principal admin, long micros) {
    return commitChange(
        admin, _ -> new Proposal().advanceClock(micros).markChanged(Registers.EPOCH));
  }

  /**
   * Ends the lost interval that began at {@code backupTime}, unless it has ended. Only that entry
   * starts the {@code hold}, so that a node which starts late does not undo its confirmation.
   */
  public long recordRestore(long backupTime, Credential.Hold hold) {
    return transactions
        .commitExclusive(
            Principal.ROOT,
            Registers.formatCredential(Credential.Kind.RESTORE, ""),
            snapshot -> {
              var proposal = new Proposal();
              proposal.editCatalog().setRestoredBackupTime(backupTime);
              if (hold != Credential.Hold.NOT_HELD
                  && snapshot.catalog().getLostIntervals().listIntervals(snapshot.asOf()).stream()
                      .noneMatch(interval -> interval.backupTime() == backupTime)) {
                proposal
                    .markChanged(Registers.EPOCH)
                    .editCatalog()
                    .setCredential(Credentials.encodeHold(hold));
              }
              return proposal;
            })
        .systemTime();
  }

  private long commitChange(Principal principal, Function<Snapshot, Proposal> planner) {
    return transactions.commitPlan(principal, planner).systemTime();
  }

  private static Proposal planVisits(Snapshot snapshot, List<Visit> visits) {
    var proposal = new Proposal();
    var clinicianIds = new TreeSet<String>();
    for (Visit visit : visits) {
      proposal.claimExclusive(ClaimKeys.hashVisit(visit.getVisitId()));
      claimMergeChain(snapshot, visit.getMemberId(), proposal);
      Visit previous =
          snapshot.catalog().getSchedule().getVisit(visit.getVisitId(), snapshot.asOf());
      if (!visit.equals(previous)) {
        proposal.editCatalog().addVisits(visit);
        clinicianIds.add(visit.getClinicianId());
        if (previous != null) {
          clinicianIds.add(previous.getClinicianId());
        }
      }
    }
    clinicianIds.forEach(id -> proposal.markChanged(Registers.formatSchedule(id)));
    return proposal;
  }

  /** A merge or split of any of these members must see the visit, to mark its schedule. */
  private static void claimMergeChain(Snapshot snapshot, String memberId, Proposal proposal) {
    for (String id = memberId; !id.isEmpty(); id = snapshot.getMember(id).getMergedInto()) {
      proposal.claimShared(ClaimKeys.hashMember(id));
    }
  }

  private static <T> void requireDistinct(String field, List<T> items, Function<T, String> getId) {
    var ids = new HashSet<String>();
    for (T item : items) {
      if (!ids.add(getId.apply(item))) {
        throw new LedgerException(
            Code.INVALID_REQUEST,
            field + " '" + getId.apply(item) + "' occurs twice in the request");
      }
    }
  }
}
