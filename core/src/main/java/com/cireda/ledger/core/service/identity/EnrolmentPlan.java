package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.MemberUpdate;
import com.cireda.ledger.core.model.SourcePatient;
import com.cireda.ledger.core.patient.DeathReports;
import com.cireda.ledger.core.patient.DemographicMatch;
import com.cireda.ledger.core.patient.PatientStatement;
import com.cireda.ledger.core.service.ClaimKeys;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.service.LedgerException.Code;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Registers;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.timeline.ChartRead;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Plans one request's enrolments, again after each void entry. */
final class EnrolmentPlan {
  /** After this many attempts, the partitions look for earlier facts instead of the gateway. */
  private static final int MAX_CHART_READ_ATTEMPTS = 2;

  private static final int MAX_IDENTIFIER_COUNT = 250_000;
  private static final int MAX_UNREGISTERED_SOURCE_COUNT = 64;

  /** About 40 MB of stored facts. */
  private static final long MAX_IMPORTED_HEAP_BYTES = 256 << 20;

  /** A member as it will be, and the identifiers that it gains. */
  private record Enrolment(Member member, List<Identifier> added, boolean confirmed) {}

  private final boolean isStewardEdit;
  private int attemptCount;

  EnrolmentPlan(boolean isStewardEdit) {
    this.isStewardEdit = isStewardEdit;
  }

  Proposal createProposal(Snapshot snapshot, List<MemberPatch> members) {
    var proposal = new Proposal();
    List<Enrolment> enrolments = listEnrolments(snapshot, members, proposal);
    List<Identifier> added = new ArrayList<>();
    enrolments.forEach(enrolment -> added.addAll(enrolment.added()));
    List<String> sourceIds = added.stream().map(Identifier::getSourceId).distinct().toList();
    checkSources(snapshot, sourceIds);
    Predicate<String> mayHaveFacts;
    List<String> holders = added.stream().map(Keys::formatHolder).toList();
    Set<String> holdersWithFacts = findHoldersWithFacts(snapshot, holders);
    if (++attemptCount <= MAX_CHART_READ_ATTEMPTS) {
      mayHaveFacts = holdersWithFacts::contains;
      holders.forEach(holder -> proposal.claimExclusive(ClaimKeys.hashUnlinkedChart(holder)));
      sourceIds.forEach(
          id -> proposal.requireUnchanged(Registers.formatUnlinkedFacts(id), snapshot.index()));
    } else {
      // This entry depends on no chart, so a feed of unlinked facts cannot livelock enrolment.
      mayHaveFacts = _ -> true;
      sourceIds.forEach(id -> proposal.markChanged(Registers.formatLinks(id)));
    }
    for (Enrolment enrolment : enrolments) {
      var update = MemberUpdate.newBuilder().setMember(enrolment.member());
      for (Identifier identifier : enrolment.added()) {
        proposal.claimExclusive(ClaimKeys.hashIdentifier(identifier));
        String holder = Keys.formatHolder(identifier);
        if (!enrolment.confirmed()) {
          requireSamePerson(snapshot, identifier, enrolment.member());
        }
        if (mayHaveFacts.test(holder)) {
          update.addImportsBuilder().setHolder(holder).addIdentifiers(identifier);
        }
      }
      IdentityPlan.addUpdate(snapshot, update.build(), enrolment.added(), proposal);
    }
    return proposal;
  }

  /**
   * Facts that arrive before the link, or without demographics, are not compared with the member.
   */
  private static void requireSamePerson(Snapshot snapshot, Identifier identifier, Member member) {
    SourcePatient patient =
        snapshot
            .catalog()
            .getDirectory()
            .getSourcePatients()
            .get(identifier.getSourceId(), identifier.getPatientId());
    var match = DemographicMatch.of(patient.getCurrent(), member.getDemographics());
    if (match.isContradiction()) {
      throw new LedgerException(
          Code.IDENTIFIER_TAKEN,
          "%s is a person whose demographics (%s) contradict those of member '%s'; if it is the same person, send the member with confirm: true"
              .formatted(
                  IdentityPlan.describeIdentifier(identifier),
                  match.describeDifferences(),
                  member.getMemberId()));
    }
  }

  /** A source may be registered after its members, but so many unknown ones are a mistake. */
  private static void checkSources(Snapshot snapshot, List<String> sourceIds) {
    Set<String> registeredIds = snapshot.getEnvironment().sources().keySet();
    List<String> unknownIds = sourceIds.stream().filter(id -> !registeredIds.contains(id)).toList();
    if (unknownIds.size() > MAX_UNREGISTERED_SOURCE_COUNT) {
      throw new LedgerException(
          Code.INVALID_REQUEST,
          "identifiers name "
              + unknownIds.size()
              + " unregistered sources, such as '"
              + unknownIds.getFirst()
              + "', and the limit is "
              + MAX_UNREGISTERED_SOURCE_COUNT
              + "; check whether sourceId and patientId are swapped");
    }
  }

  /** Omits the members that the request leaves as they are. */
  private List<Enrolment> listEnrolments(
      Snapshot snapshot, List<MemberPatch> members, Proposal proposal) {
    var enrolments = new ArrayList<Enrolment>(members.size());
    Map<Identifier, String> owners = HashMap.newHashMap(2 * members.size());
    int identifierCount = 0;
    for (MemberPatch patch : members) {
      Member requested = patch.member();
      proposal.claimExclusive(ClaimKeys.hashMember(requested.getMemberId()));
      List<Identifier> added = listNewIdentifiers(snapshot, requested, owners);
      Member existing = snapshot.findMember(requested.getMemberId());
      if (existing != null && !added.isEmpty()) {
        IdentityPlan.requireNotMerged(existing);
      }
      Demographics demographics = planDemographics(snapshot, patch, existing, added, proposal);
      if (isStewardEdit && requested.getDemographics().hasDeceasedAt()) {
        recordStewardDeath(snapshot, existing, added, demographics, proposal);
      }
      Member member =
          (existing == null ? Member.newBuilder().setIdentityVersion(1) : existing.toBuilder())
              .setMemberId(requested.getMemberId())
              .setDemographics(demographics)
              .addAllIdentifiers(added)
              .clearStrongIds()
              .addAllStrongIds(planStrongIds(patch, existing, proposal))
              .build();
      if (!member.equals(existing)) {
        enrolments.add(new Enrolment(member, added, patch.confirmed()));
        identifierCount += member.getIdentifiersCount();
      }
      if (identifierCount > MAX_IDENTIFIER_COUNT) {
        throw new LedgerException(
            Code.REQUEST_TOO_LARGE,
            "the changed members have more than "
                + MAX_IDENTIFIER_COUNT
                + " identifiers in all; send fewer in one request");
      }
    }
    return enrolments;
  }

  private static List<String> planStrongIds(
      MemberPatch patch, @Nullable Member existing, Proposal proposal) {
    List<String> stored = existing == null ? List.of() : existing.getStrongIdsList();
    List<String> kept =
        stored.stream()
            .filter(id -> !patch.removedIdTypes().contains(PatientStatement.getStrongIdType(id)))
            .toList();
    List<String> next = PatientStatement.mergeStrongIds(patch.member().getStrongIdsList(), kept);
    claimChangedIds(stored, next, proposal);
    return next;
  }

  static void claimChangedIds(List<String> storedIds, List<String> nextIds, Proposal proposal) {
    if (!storedIds.equals(nextIds)) {
      Sets.symmetricDifference(Set.copyOf(storedIds), Set.copyOf(nextIds)).stream()
          .sorted()
          .forEach(id -> proposal.claimShared(ClaimKeys.hashStrongId(id)));
    }
  }

  /** Makes the death in {@code stated} one that no source's reversal removes. */
  private static void recordStewardDeath(
      Snapshot snapshot,
      @Nullable Member existing,
      List<Identifier> added,
      Demographics stated,
      Proposal proposal) {
    var restated = new ArrayList<>(added);
    if (existing != null && !DeathReports.hasEqualDeaths(existing.getDemographics(), stated)) {
      for (SourcePatient patient : listStored(snapshot, existing.getIdentifiersList())) {
        if (!existing.getDemographics().hasDeceasedAt()
            && DeathReports.isEffective(patient)
            && DeathReports.hasEqualDeaths(patient.getCurrent(), stated)) {
          // Release 0.2.0 did not carry this report over a merge, so the edit restates it.
          putPatient(DeathReports.confirmReport(patient, stated), proposal);
          continue;
        }
        SourcePatient.Builder superseded = patient.toBuilder();
        // The edit stays in a split, so a merged member needs its confirmation afterwards.
        if (existing.getMergedFromCount() == 0) {
          superseded.clearConfirmedDeceasedAt();
        }
        if (patient.getCurrent().hasDeceasedAt()) {
          superseded.setDeathStatus(SourcePatient.DeathStatus.REDUNDANT);
        }
        if (patient.getCurrent().hasDeceasedAt() || patient.hasConfirmedDeceasedAt()) {
          putPatient(superseded.build(), proposal);
        }
      }
    } else if (existing != null
        && !new MemberHistory(snapshot, existing.getMemberId())
            .hasStewardDeath(stated.getDeceasedAt())) {
      restated.addAll(existing.getIdentifiersList());
    }
    // The member's versions attribute such a death to its report, so the report keeps the mark.
    for (SourcePatient patient : listStored(snapshot, restated)) {
      SourcePatient confirmed = DeathReports.confirmReport(patient, stated);
      if (!confirmed.equals(patient)) {
        putPatient(confirmed, proposal);
      }
    }
  }

  private static List<SourcePatient> listStored(Snapshot snapshot, List<Identifier> identifiers) {
    return snapshot
        .catalog()
        .getDirectory()
        .getSourcePatients()
        .listStored(identifiers, snapshot.asOf());
  }

  private static void putPatient(SourcePatient patient, Proposal proposal) {
    proposal.claimExclusive(ClaimKeys.hashIdentifier(patient.getIdentifier()));
    proposal.editCatalog().addSourcePatients(patient);
  }

  /** A death that was reported before its identifier is {@code added} reaches the member. */
  private static Demographics planDemographics(
      Snapshot snapshot,
      MemberPatch patch,
      @Nullable Member existing,
      List<Identifier> added,
      Proposal proposal) {
    Demographics.Builder demographics =
        patch.mergeDemographics(existing, snapshot.asOf()).toBuilder();
    var identifiers = new ArrayList<>(added);
    if (patch.alive() && existing != null && existing.getDemographics().hasDeceasedAt()) {
      identifiers.addAll(existing.getIdentifiersList());
    }
    var reports = new ArrayList<SourcePatient>();
    for (SourcePatient patient : listStored(snapshot, identifiers)) {
      if (!patch.alive()) {
        reports.add(patient);
      } else if (!DeathReports.overruleReport(patient).equals(patient)) {
        putPatient(DeathReports.overruleReport(patient), proposal);
      }
    }
    DeathReports.applyEarliest(demographics, reports.stream());
    return demographics.build();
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

  /**
   * An import makes its partition wait for the giving one, which for a batch means all partitions
   * in lockstep. Most new identifiers have no facts yet, so one read here avoids that.
   */
  private static Set<String> findHoldersWithFacts(Snapshot snapshot, List<String> holders) {
    Iterator<List<Row>> answers =
        snapshot
            .readRows(holders.stream().map(holder -> snapshot.planChartRead(holder, 0)).toList())
            .iterator();
    var found = new HashSet<String>();
    long totalHeapBytes = 0;
    for (String holder : holders) {
      long heapBytes = ChartRead.getOmittedHeapBytes(answers.next());
      if (heapBytes > 0) {
        found.add(holder);
        totalHeapBytes += heapBytes;
      }
    }
    if (totalHeapBytes > MAX_IMPORTED_HEAP_BYTES && found.size() > 1) {
      throw new LedgerException(
          Code.REQUEST_TOO_LARGE,
          "the request links "
              + found.size()
              + " identifiers whose earlier facts total over 40 MB; link fewer in one request");
    }
    return found;
  }
}
