package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.patient.DeathReports;
import com.cireda.ledger.engine.patient.LifeDates;
import com.cireda.ledger.engine.patient.PlainNames;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.identity.Separations.Placement;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * A validated merge or split: both members as they will be.
 *
 * @param change with the identifiers that move
 * @param placements of the merged members that a split concerns
 * @param patients those that a split moves or changes
 * @param otherMembers the merged members that change
 * @param stewardItems by source id, what the change leaves to a steward, other than records
 */
public record IdentityPlan(
    Snapshot snapshot,
    IdentityChange change,
    Member from,
    Member into,
    List<Placement> placements,
    List<SourcePatient> patients,
    List<Member> otherMembers,
    ListMultimap<String, QuarantineItem> stewardItems) {
  private static final int MAX_LINK_COUNT = 5000;

  public static IdentityPlan of(Snapshot snapshot, IdentityChange requested) {
    if (requested.getFromMemberId().equals(requested.getIntoMemberId())) {
      throw new LedgerException(Code.INVALID_REQUEST, "intoMemberId must name another member");
    }
    Member from = snapshot.getMember(requested.getFromMemberId());
    requireNotMerged(from);
    return requested.getKind() == IdentityChange.Kind.MERGE
        ? planMerge(snapshot, requested, from)
        : planSplit(snapshot, requested, from);
  }

  public static void requireNotMerged(Member member) {
    if (!member.getMergedInto().isEmpty()) {
      throw new LedgerException(
          Code.MEMBER_MERGED,
          "member '" + member.getMemberId() + "' is merged into '" + member.getMergedInto() + "'");
    }
  }

  public static String describeIdentifier(Identifier identifier) {
    return "patientId '"
        + identifier.getPatientId()
        + "' of source '"
        + identifier.getSourceId()
        + "'";
  }

  /** Returns the identifier under which a quarantine item can flag {@code member}. */
  static Optional<Identifier> findRegisteredIdentifier(Snapshot snapshot, Member member) {
    return member.getIdentifiersList().stream()
        .filter(id -> snapshot.getEnvironment().sources().containsKey(id.getSourceId()))
        .findFirst();
  }

  /** Sends {@code planned} to its partition, and its member and {@code linked} to the catalog. */
  static void addUpdate(
      Snapshot snapshot, MemberUpdate planned, List<Identifier> linked, Proposal proposal) {
    Member named =
        !snapshot.getEnvironment().isEnabled(EngineFeature.PLAIN_NAMES)
            ? planned.getMember()
            : PlainNames.updateMember(planned.getMember());
    MemberUpdate update = planned.toBuilder().setMember(named).build();
    String memberId = update.getMember().getMemberId();
    if (!linked.isEmpty() || update.getImportsCount() > 0) {
      checkLinkCount(snapshot, update.getMember());
    }
    for (MemberUpdate.Import source : update.getImportsList()) {
      int partition = snapshot.catalog().getPartition(source.getHolder());
      // The member's partition would wait for the import, and so halt too.
      if (snapshot.cluster().isHalted(partition)) {
        throw new LedgerException(
            Code.UNAVAILABLE, "no replica of partition " + partition + " is serving");
      }
    }
    proposal.editSlice(snapshot.catalog().getPartition(memberId)).addMemberUpdates(update);
    CatalogChange.Builder catalog = proposal.editCatalog().addMembers(update.getMember());
    for (Identifier identifier : linked) {
      catalog.addLinks(Link.newBuilder().setIdentifier(identifier).setMemberId(memberId));
    }
  }

  private static void checkLinkCount(Snapshot snapshot, Member member) {
    int linkCount =
        member.getIdentifiersCount()
            + Iterables.size(
                snapshot.catalog().getDirectory().iterateMergeTree(member, snapshot.asOf()))
            - 1;
    if (linkCount > MAX_LINK_COUNT) {
      throw new LedgerException(
          Code.REQUEST_TOO_LARGE,
          "member '"
              + member.getMemberId()
              + "' would have "
              + linkCount
              + " identifiers and merged members, and the limit is "
              + MAX_LINK_COUNT);
    }
  }

  /** {@code splitEffects} adds what a split means for records. */
  Proposal createProposal(BiConsumer<IdentityPlan, Proposal> splitEffects) {
    var proposal = new Proposal();
    proposal.claimExclusive(ClaimKeys.hashChange(change.getChangeId()));
    proposal.claimExclusive(ClaimKeys.hashMember(from.getMemberId()));
    proposal.claimExclusive(ClaimKeys.hashMember(into.getMemberId()));

    List<Identifier> moved = change.getIdentifiersList();
    boolean split = change.getKind() == IdentityChange.Kind.SPLIT;
    List<Identifier> withFindings = FindingOwners.listMoved(snapshot, change, placements);
    var sourceUpdate =
        MemberUpdate.newBuilder().setMember(from).addAllUnlinked(withFindings).setSplit(split);
    var source =
        MemberUpdate.Import.newBuilder()
            .setHolder(from.getMemberId())
            .addAllIdentifiers(withFindings)
            .setMerge(!split);
    var targetUpdate = MemberUpdate.newBuilder().setMember(into);
    if (split && snapshot.getEnvironment().isEnabled(EngineFeature.SPLIT_RESTORATION)) {
      source.addAllFindingOwners(FindingOwners.listAll(snapshot, change));
      targetUpdate.setSplitSides(
          sourceUpdate
              .getSplitSidesBuilder()
              .setFromMemberId(from.getMemberId())
              .setIntoMemberId(into.getMemberId()));
    }
    addUpdate(snapshot, sourceUpdate.build(), List.of(), proposal);
    addUpdate(snapshot, targetUpdate.addImports(source).build(), moved, proposal);
    if (snapshot.getEnvironment().isEnabled(EngineFeature.SPLIT_RESTORATION)) {
      proposal
          .editSlice(snapshot.catalog().getPartition(from.getMemberId()))
          .setChangeId(change.getChangeId());
    }
    proposal.editCatalog().setIdentityChange(change).addAllSourcePatients(patients);
    patients.forEach(
        patient -> proposal.claimExclusive(ClaimKeys.hashIdentifier(patient.getIdentifier())));
    for (Placement placement : placements) {
      String memberId = placement.member().getMemberId();
      proposal
          .editSlice(snapshot.catalog().getPartition(memberId))
          .addSeparations(placement.toSeparation());
      if (!memberId.equals(into.getMemberId())) {
        // A concurrent split may restore it.
        proposal.claimShared(ClaimKeys.hashMember(memberId));
      }
    }
    var registers = new TreeSet<String>();
    moved.forEach(identifier -> registers.add(Registers.formatLinks(identifier.getSourceId())));
    if (split) {
      VisitLimit.checkSplit(snapshot, from, into);
    } else {
      VisitLimit.checkMerge(snapshot, from, into);
    }
    // Visits follow a merge, and the merged members that a split moves.
    for (Member member :
        split
            ? listRelocated(placements).stream().map(Placement::member).toList()
            : List.of(from)) {
      for (Visit visit :
          snapshot.catalog().getSchedule().listMemberVisits(member, snapshot.asOf())) {
        registers.add(Registers.formatSchedule(visit.getClinicianId()));
      }
    }
    registers.forEach(proposal::markChanged);
    for (Member member : otherMembers) {
      proposal.claimExclusive(ClaimKeys.hashMember(member.getMemberId()));
      proposal.editCatalog().addMembers(member);
    }
    if (split || !stewardItems.isEmpty()) {
      splitEffects.accept(this, proposal);
    }
    return proposal;
  }

  private static IdentityPlan planMerge(
      Snapshot snapshot, IdentityChange requested, Member stored) {
    String fromId = requested.getFromMemberId();
    String intoId = requested.getIntoMemberId();
    requireNotMerged(snapshot.getMember(intoId));
    var planned = new PlannedIdentities(snapshot);
    List.of(fromId, intoId).forEach(id -> FamilyDeaths.of(snapshot, planned, id));
    planned.putMember(
        raiseVersion(
            planned.getMember(fromId).toBuilder().clearIdentifiers().setMergedInto(intoId)));
    planned.putMember(
        raiseVersion(
            planned.getMember(intoId).toBuilder()
                .addAllIdentifiers(stored.getIdentifiersList())
                .addMergedFrom(fromId)));
    new FamilyDeaths(
            planned, intoId, planned.getMember(intoId).getIdentifiersList(), snapshot.asOf())
        .updateMember();
    ListMultimap<String, QuarantineItem> items = ArrayListMultimap.create();
    DeathDisputes.placeItems(snapshot, planned, intoId, items);
    Demographics survivor = planned.getMember(intoId).getDemographics();
    if (stored.getDemographics().hasDeceasedAt()
        && !LifeDates.isPossibleDeath(
            survivor.getBirthDate(), stored.getDemographics().getDeceasedAt())) {
      findRegisteredIdentifier(snapshot, planned.getMember(intoId))
          .ifPresent(id ->
              items.put(
                  id.getSourceId(),
                  DoubtedLinks.createItem(
                          id,
                          "member '%s' died before its survivor '%s' was born; split them if they are two people, and then resolve this item"
                              .formatted(fromId, intoId))
                      .setQuarantineId("merge-" + Keys.computeDigest(requested.getChangeId()))
                      .build()));
    }
    if (!snapshot.getEnvironment().isEnabled(EngineFeature.DEATH_STATEMENTS)) {
      planned.putMember(
          planned.getMember(intoId).toBuilder()
              .setDemographics(EarlierSplitDeaths.mergeDeath(snapshot, requested))
              .build());
    }
    return of(
        snapshot,
        requested.toBuilder()
            .clearIdentifiers()
            .addAllIdentifiers(stored.getIdentifiersList())
            .build(),
        planned,
        List.of(),
        items);
  }

  private static IdentityPlan of(
      Snapshot snapshot,
      IdentityChange change,
      PlannedIdentities planned,
      List<Placement> placements,
      ListMultimap<String, QuarantineItem> stewardItems) {
    List<String> sideIds = List.of(change.getFromMemberId(), change.getIntoMemberId());
    return new IdentityPlan(
        snapshot,
        change,
        planned.getMember(sideIds.getFirst()),
        planned.getMember(sideIds.getLast()),
        placements,
        planned.listPatients(),
        planned.listMembers().stream()
            .filter(member -> !sideIds.contains(member.getMemberId()))
            .toList(),
        stewardItems);
  }

  private static IdentityPlan planSplit(Snapshot snapshot, IdentityChange requested, Member from) {
    var kept = new ArrayList<>(from.getIdentifiersList());
    if (requested.getIdentifiersCount() == 0
        && !isMergedWithoutIdentifiers(snapshot, requested, from)) {
      throw new LedgerException(
          Code.INVALID_REQUEST,
          "identifiers must not be empty, unless intoMemberId was merged into this member without any");
    }
    for (Identifier identifier : requested.getIdentifiersList()) {
      if (!kept.remove(identifier)) {
        throw new LedgerException(
            Code.IDENTIFIER_NOT_LINKED,
            describeIdentifier(identifier)
                + " is repeated or not linked to '"
                + from.getMemberId()
                + "'");
      }
    }
    Member existing = snapshot.findMember(requested.getIntoMemberId());
    int engineVersion = snapshot.getEnvironment().engineVersion();
    if (EngineFeature.SPLIT_RESTORATION.isEnabledIn(engineVersion)) {
      requireRestorableTarget(snapshot, requested);
    }
    if (existing != null && requested.hasDemographics()) {
      requireSamePerson(existing, requested.getDemographics());
    }
    Optional<String> dateError = LifeDates.findError(requested.getDemographics(), snapshot.asOf());
    if (existing == null && dateError.isPresent()) {
      throw new LedgerException(Code.INVALID_REQUEST, "member." + dateError.get());
    }
    List<Placement> placements =
        Separations.listAll(
            snapshot,
            requested,
            Math.max(EngineFeature.SPLIT_DEMOGRAPHICS.getVersion(), engineVersion));
    var demographics = new SplitDemographics(snapshot, requested, kept, placements);
    var planned = new PlannedIdentities(snapshot);
    demographics.listPatients().forEach(planned::putPatient);
    var deaths = new SplitDeaths(snapshot, requested, planned);
    if (existing == null) {
      planned.putMember(
          Member.newBuilder()
              .setMemberId(requested.getIntoMemberId())
              .setOriginMemberId(demographics.getOriginId())
              .build());
    }
    var movedIds = new TreeSet<String>();
    for (Placement placement : listRelocated(placements)) {
      Member member = placement.member();
      Collections.addAll(
          movedIds, member.getMemberId(), member.getMergedInto(), placement.parentId());
    }
    movedIds.remove("");
    movedIds.forEach(
        id -> planned.putMember(applyPlacements(planned.getMember(id), placements).build()));
    planned.putMember(
        raiseVersion(
            planned.getMember(from.getMemberId()).toBuilder()
                .setDemographics(demographics.getKept())
                .clearIdentifiers()
                .addAllIdentifiers(kept)));
    planned.putMember(
        raiseVersion(
            planned.getMember(requested.getIntoMemberId()).toBuilder()
                .setDemographics(demographics.getTarget())
                .addAllIdentifiers(requested.getIdentifiersList())));
    var items = new StewardItems(snapshot, requested);
    deaths.divideDeaths(demographics.getOrigin(), items.getItems());
    Member target = planned.getMember(requested.getIntoMemberId());
    // A preview as of an earlier engine version keeps its answer.
    if (!EngineFeature.DEATH_STATEMENTS.isEnabledIn(engineVersion)) {
      target =
          target.toBuilder()
              .setDemographics(
                  new EarlierSplitDeaths(snapshot, requested, placements, demographics.getOrigin())
                      .addDeath(target.getDemographics()))
              .build();
      planned.putMember(target);
    }
    if (existing != null && EngineFeature.SPLIT_DEMOGRAPHICS.isEnabledIn(engineVersion)) {
      requireSameDeath(existing, target.getDemographics(), requested.getDemographics());
    }
    Member remaining = planned.getMember(from.getMemberId());
    items.checkVisits(placements, target);
    items.checkNamedMembers(planned, placements);
    items.checkDemographics(
        remaining, demographics.listKeptAlternatives(remaining.getDemographics()));
    items.checkDemographics(target, demographics.listTargetAlternatives(target.getDemographics()));
    return of(snapshot, requested, planned, placements, items.getItems());
  }

  private static boolean isMergedWithoutIdentifiers(
      Snapshot snapshot, IdentityChange split, Member from) {
    String targetId = split.getIntoMemberId();
    return snapshot.findMember(targetId) != null
        && snapshot
            .catalog()
            .getDirectory()
            .resolveMerges(targetId, snapshot.asOf())
            .equals(from.getMemberId())
        && Collections.disjoint(
            new MemberHistory(snapshot, targetId).listBroughtIdentifiers(),
            from.getIdentifiersList());
  }

  /**
   * Restoring a member that is merged into a third one would hide the moved facts from that one.
   */
  private static void requireRestorableTarget(Snapshot snapshot, IdentityChange split) {
    String targetId = split.getIntoMemberId();
    String survivorId = snapshot.catalog().getDirectory().resolveMerges(targetId, snapshot.asOf());
    if (!survivorId.equals(targetId) && !survivorId.equals(split.getFromMemberId())) {
      throw new LedgerException(
          Code.MEMBER_MERGED,
          "intoMemberId '%1$s' is merged into '%2$s'; split into '%2$s', or first split '%1$s' from it"
              .formatted(targetId, survivorId));
    }
  }

  /** A mistyped target id must not move the facts to a stranger. */
  private static void requireSamePerson(Member target, Demographics stated) {
    Demographics stored = target.getDemographics();
    if (!stored.toBuilder()
        .clearDeceasedAt()
        .build()
        .equals(stated.toBuilder().clearDeceasedAt().build())) {
      throw new LedgerException(
          Code.MEMBER_EXISTS,
          "intoMemberId '"
              + target.getMemberId()
              + "' already belongs to "
              + stored.getName()
              + " ("
              + stored.getSex()
              + ", born "
              + stored.getBirthDate()
              + "), which differs from the stated demographics");
    }
  }

  /** A split does not edit an existing target, so it would drop any other {@code stated} death. */
  private static void requireSameDeath(Member target, Demographics planned, Demographics stated) {
    if (stated.hasDeceasedAt()
        && !DeathReports.hasEqualDeaths(stated, planned)
        && !DeathReports.hasEqualDeaths(stated, target.getDemographics())) {
      throw new LedgerException(
          Code.MEMBER_EXISTS,
          "intoMemberId '"
              + target.getMemberId()
              + "' exists without the stated deceasedAt; omit it, and record the death with POST /v1/members after the split");
    }
  }

  private static List<Placement> listRelocated(List<Placement> placements) {
    return placements.stream()
        .filter(placement -> !placement.parentId().equals(placement.member().getMergedInto()))
        .toList();
  }

  private static Member.Builder applyPlacements(Member member, List<Placement> placements) {
    Member.Builder updated = member.toBuilder();
    var mergedIds = new LinkedHashSet<>(member.getMergedFromList());
    for (Placement placement : listRelocated(placements)) {
      String placedId = placement.member().getMemberId();
      mergedIds.remove(placedId);
      if (placedId.equals(member.getMemberId())) {
        updated.setMergedInto(placement.parentId());
      } else if (placement.parentId().equals(member.getMemberId())) {
        mergedIds.add(placedId);
      }
    }
    return updated.clearMergedFrom().addAllMergedFrom(mergedIds);
  }

  private static Member raiseVersion(Member.Builder member) {
    return member.setIdentityVersion(member.getIdentityVersion() + 1).build();
  }
}
