package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.MemberUpdate;
import com.cireda.ledger.core.model.Visit;
import com.cireda.ledger.core.service.LedgerException.Code;
import com.cireda.ledger.core.storage.Keys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;

/** Enrolment, visits and the simulated clock. Each method returns its system time. */
public final class SetupService {
  private final Transactions transactions;

  SetupService(Transactions transactions) {
    this.transactions = transactions;
  }

  /** Creates or updates members. It adds identifiers and never removes one. */
  public long enrollMembers(Principal admin, List<Member> members) {
    requireDistinct("memberId", members, Member::getMemberId);
    return commitChange(
        admin,
        snapshot -> {
          var proposal = new Proposal();
          var owners = new HashMap<Identifier, String>();
          var linkedSourceIds = new TreeSet<String>();
          for (Member requested : members) {
            List<Identifier> added = listNewIdentifiers(snapshot, requested, owners);
            added.forEach(identifier -> linkedSourceIds.add(identifier.getSourceId()));
            addEnrolment(snapshot, requested, added, proposal);
          }
          linkedSourceIds.forEach(id -> proposal.markChanged(Registers.formatLinks(id)));
          return proposal;
        });
  }

  public long putVisits(Principal admin, List<Visit> visits) {
    requireDistinct("visitId", visits, Visit::getVisitId);
    return commitChange(admin, snapshot -> planVisits(snapshot, visits));
  }

  /** Gives a device's clinician an audited visit that starts now, and so the member's package. */
  public long grantUnscheduledAccess(Principal device, String memberId, String reason) {
    return commitChange(
        device,
        snapshot -> {
          Visit visit =
              Visit.newBuilder()
                  .setVisitId("unscheduled:" + device.id() + ':' + memberId)
                  .setClinicianId(snapshot.authenticatePrincipal(device).getClinicianId())
                  .setMemberId(memberId)
                  .setStart(snapshot.asOf())
                  .build();
          Proposal proposal = planVisits(snapshot, List.of(visit));
          return Transactions.addAudit(
              proposal, snapshot, device, "unscheduledAccess", memberId, reason);
        });
  }

  /** The caller checks that the cluster runs on a simulated clock. */
  public long advanceClock(Principal admin, long micros) {
    return transactions
        .commitPlan(
            admin, snapshot -> new Proposal().advanceClock(micros).markChanged(Registers.EPOCH))
        .systemTime();
  }

  private long commitChange(Principal principal, Function<Snapshot, Proposal> planner) {
    return transactions.commitQueued(principal, Registers.DIRECTORY, planner).systemTime();
  }

  private static List<Identifier> listNewIdentifiers(
      Snapshot snapshot, Member requested, Map<Identifier, String> owners) {
    var added = new ArrayList<Identifier>();
    for (Identifier identifier : requested.getIdentifiersList()) {
      String owner = owners.putIfAbsent(identifier, requested.getMemberId());
      if (owner == null) {
        owner = snapshot.catalog().getDirectory().getLinkedMemberId(identifier, snapshot.asOf());
      }
      if (owner == null) {
        added.add(identifier);
      } else if (!owner.equals(requested.getMemberId())) {
        throw new LedgerException(
            Code.IDENTIFIER_TAKEN,
            IdentityPlan.describeIdentifier(identifier) + " belongs to member '" + owner + "'");
      }
    }
    return added;
  }

  private static void addEnrolment(
      Snapshot snapshot, Member requested, List<Identifier> added, Proposal proposal) {
    Member existing = snapshot.findMember(requested.getMemberId());
    if (existing != null && !added.isEmpty()) {
      IdentityPlan.requireNotMerged(existing);
    }
    Member member =
        (existing == null ? Member.newBuilder().setIdentityVersion(1) : existing.toBuilder())
            .setMemberId(requested.getMemberId())
            .setDemographics(requested.getDemographics())
            .addAllIdentifiers(added)
            .build();
    if (member.equals(existing)) {
      return;
    }
    var update = MemberUpdate.newBuilder().setMember(member);
    for (Identifier identifier : added) {
      update.addImports(
          MemberUpdate.Import.newBuilder()
              .setHolder(Keys.formatHolder(identifier))
              .addIdentifiers(identifier));
    }
    IdentityPlan.addUpdate(snapshot, update.build(), proposal);
  }

  private static Proposal planVisits(Snapshot snapshot, List<Visit> visits) {
    var proposal = new Proposal();
    var clinicianIds = new TreeSet<String>();
    for (Visit visit : visits) {
      snapshot.getMember(visit.getMemberId());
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
