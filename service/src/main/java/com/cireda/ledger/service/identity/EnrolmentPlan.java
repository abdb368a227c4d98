package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.catalog.MemberIdentity;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.timeline.ChartRead;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  private final ListMultimap<String, QuarantineItem> deathDisputes = ArrayListMultimap.create();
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
    Optional<String> objection =
        new JoinCheck(snapshot).findObjection(identifier, patient.getCurrent(), member);
    if (objection.isPresent()) {
      throw new LedgerException(
          Code.IDENTIFIER_TAKEN,
          "%s may not be member '%s': %s; if it is the same person, send the member with confirm: true"
              .formatted(
                  IdentityPlan.describeIdentifier(identifier),
                  member.getMemberId(),
                  objection.get()));
    }
  }

  /** A source may be registered after its members, but so many unknown ones are a mistake. */
  private static void checkSources(Snapshot snapshot, List<String> sourceIds) {
    if (sourceIds.contains(Findings.SOURCE_ID)) {
      throw new LedgerException(
          Code.INVALID_REQUEST,
          "sourceId '" + Findings.SOURCE_ID + "' is reserved for clinicians' findings");
    }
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
    var planned = new PlannedIdentities(snapshot);
    var addedByMemberId = new HashMap<String, List<Identifier>>();
    var confirmedIds = new HashSet<String>();
    Map<Identifier, String> owners = HashMap.newHashMap(2 * members.size());
    deathDisputes.clear();
    for (MemberPatch patch : members) {
      Member requested = patch.member();
      proposal.claimExclusive(ClaimKeys.hashMember(requested.getMemberId()));
      List<Identifier> added = listNewIdentifiers(snapshot, requested, owners);
      Member existing = planned.findMember(requested.getMemberId());
      if (existing != null && !added.isEmpty()) {
        IdentityPlan.requireNotMerged(existing);
      }
      addedByMemberId.put(requested.getMemberId(), added);
      if (patch.confirmed()) {
        confirmedIds.add(requested.getMemberId());
      }
      Member.Builder member =
          (existing == null ? Member.newBuilder().setIdentityVersion(1) : existing.toBuilder())
              .setMemberId(requested.getMemberId())
              .setDemographics(patch.mergeDemographics(existing, snapshot.asOf()))
              .addAllIdentifiers(added)
              .clearStrongIds()
              .addAllStrongIds(planStrongIds(patch, existing, proposal));
      if (isStewardEdit && existing != null) {
        member
            .clearRemovedStrongIds()
            .addAllRemovedStrongIds(planRemovedIds(snapshot, patch, existing));
      }
      if (!isStewardEdit && requested.hasDeathStatements()) {
        // The caller has derived the death, from patients that it changes itself.
        planned.putMember(member.setDeathStatements(requested.getDeathStatements()).build());
      } else {
        planned.putMember(member.build());
        new DeathEdit(snapshot, planned, isStewardEdit, deathDisputes)
            .applyPatch(patch, existing, added, proposal);
      }
      if (existing != null
          && existing.getMergedInto().isEmpty()
          && FamilyDeaths.hasDeathHistory(existing)) {
        DeathDisputes.placeItems(snapshot, planned, existing.getMemberId(), deathDisputes);
      }
    }
    planned.addPatients(proposal);
    List<Member> changed = planned.listMembers();
    if (changed.stream().mapToInt(Member::getIdentifiersCount).sum() > MAX_IDENTIFIER_COUNT) {
      throw new LedgerException(
          Code.REQUEST_TOO_LARGE,
          "the changed members have more than "
              + MAX_IDENTIFIER_COUNT
              + " identifiers in all; send fewer in one request");
    }
    changed.stream()
        .map(Member::getMemberId)
        .filter(id -> !addedByMemberId.containsKey(id))
        .forEach(id -> proposal.claimExclusive(ClaimKeys.hashMember(id)));
    return changed.stream()
        .map(member ->
            new Enrolment(
                member,
                addedByMemberId.getOrDefault(member.getMemberId(), List.of()),
                confirmedIds.contains(member.getMemberId())))
        .toList();
  }

  /** Returns the items that the last proposal must open, by source id. */
  ListMultimap<String, QuarantineItem> getDeathDisputes() {
    return deathDisputes;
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

  /**
   * A removal takes the member's own number of a type, or without one, those of its patients and
   * merged members.
   */
  private static List<String> planRemovedIds(
      Snapshot snapshot, MemberPatch patch, Member existing) {
    var removed = new LinkedHashSet<>(existing.getRemovedStrongIdsList());
    for (String type : patch.removedIdTypes()) {
      Predicate<String> hasType = id -> PatientStatement.getStrongIdType(id).equals(type);
      List<String> strongIds =
          existing.getStrongIdsList().stream().anyMatch(hasType)
              ? existing.getStrongIdsList()
              : MemberIdentity.of(snapshot.catalog().getDirectory(), existing, snapshot.asOf())
                  .getStrongIds();
      strongIds.stream().filter(hasType).forEach(removed::add);
    }
    patch.member().getStrongIdsList().forEach(removed::remove);
    return List.copyOf(removed);
  }

  static void claimChangedIds(List<String> storedIds, List<String> nextIds, Proposal proposal) {
    if (!storedIds.equals(nextIds)) {
      Sets.symmetricDifference(Set.copyOf(storedIds), Set.copyOf(nextIds)).stream()
          .sorted()
          .forEach(id -> proposal.claimShared(ClaimKeys.hashStrongId(id)));
    }
  }

  private static List<Identifier> listNewIdentifiers(
      Snapshot snapshot, Member requested, Map<Identifier, String> owners) {
    var added = new ArrayList<Identifier>();
    List<Identifier> brought =
        new MemberHistory(snapshot, requested.getMemberId()).listBroughtIdentifiers();
    // A roster may repeat the identifiers that a member had when it was merged.
    for (Identifier identifier :
        Iterables.filter(requested.getIdentifiersList(), id -> !brought.contains(id))) {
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
