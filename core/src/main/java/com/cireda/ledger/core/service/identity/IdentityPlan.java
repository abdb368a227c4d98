package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.IdentityChange;
import com.cireda.ledger.core.model.Link;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.MemberUpdate;
import com.cireda.ledger.core.model.Separation;
import com.cireda.ledger.core.model.Visit;
import com.cireda.ledger.core.service.ClaimKeys;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.service.LedgerException.Code;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Registers;
import com.cireda.ledger.core.service.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/**
 * A validated merge or split: both members as they will be.
 *
 * @param change with the identifiers that move
 */
public record IdentityPlan(Snapshot snapshot, IdentityChange change, Member from, Member into) {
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

  static void requireNotMerged(Member member) {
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

  /** Sends {@code update} to its partition, and its member and {@code linked} to the catalog. */
  static void addUpdate(
      Snapshot snapshot, MemberUpdate update, List<Identifier> linked, Proposal proposal) {
    String memberId = update.getMember().getMemberId();
    int linkCount =
        update.getMember().getIdentifiersCount() + update.getMember().getMergedFromCount();
    if (linkCount > MAX_LINK_COUNT && (!linked.isEmpty() || update.getImportsCount() > 0)) {
      throw new LedgerException(
          Code.REQUEST_TOO_LARGE,
          "member '"
              + memberId
              + "' would have "
              + linkCount
              + " identifiers and merged members, and the limit is "
              + MAX_LINK_COUNT);
    }
    proposal.editSlice(snapshot.catalog().getPartition(memberId)).addMemberUpdates(update);
    CatalogChange.Builder catalog = proposal.editCatalog().addMembers(update.getMember());
    for (Identifier identifier : linked) {
      catalog.addLinks(Link.newBuilder().setIdentifier(identifier).setMemberId(memberId));
    }
  }

  Proposal createProposal() {
    var proposal = new Proposal();
    proposal.claimExclusive(ClaimKeys.hashChange(change.getChangeId()));
    proposal.claimExclusive(ClaimKeys.hashMember(from.getMemberId()));
    proposal.claimExclusive(ClaimKeys.hashMember(into.getMemberId()));
    List<Identifier> moved = change.getIdentifiersList();
    boolean split = change.getKind() == IdentityChange.Kind.SPLIT;
    var sourceUpdate =
        MemberUpdate.newBuilder().setMember(from).addAllUnlinked(moved).setSplit(split);
    var source =
        MemberUpdate.Import.newBuilder()
            .setHolder(from.getMemberId())
            .addAllIdentifiers(moved)
            .setMerge(!split);
    addUpdate(snapshot, sourceUpdate.build(), List.of(), proposal);
    addUpdate(
        snapshot,
        MemberUpdate.newBuilder().setMember(into).addImports(source).build(),
        moved,
        proposal);
    proposal.editCatalog().setIdentityChange(change);
    for (Separation separation : Separations.listAll(snapshot, change)) {
      String memberId = separation.getMemberId();
      proposal.editSlice(snapshot.catalog().getPartition(memberId)).addSeparations(separation);
      if (!memberId.equals(into.getMemberId())) {
        // A concurrent split may restore it.
        proposal.claimShared(ClaimKeys.hashMember(memberId));
      }
    }
    var registers = new TreeSet<String>();
    moved.forEach(identifier -> registers.add(Registers.formatLinks(identifier.getSourceId())));
    if (!split) {
      VisitLimit.checkMerge(snapshot, from, into);
    }
    // Visits follow a merge, and return when a split restores the merged member.
    for (Visit visit :
        snapshot.catalog().getSchedule().listMemberVisits(split ? into : from, snapshot.asOf())) {
      registers.add(Registers.formatSchedule(visit.getClinicianId()));
    }
    registers.forEach(proposal::markChanged);
    Member revived = snapshot.findMember(into.getMemberId());
    if (revived != null
        && !revived.getMergedInto().isEmpty()
        && !revived.getMergedInto().equals(from.getMemberId())) {
      Member parent = snapshot.getMember(revived.getMergedInto());
      proposal.claimExclusive(ClaimKeys.hashMember(parent.getMemberId()));
      proposal.editCatalog().addMembers(removeMergedFrom(parent, into.getMemberId()));
    }
    return proposal;
  }

  private static IdentityPlan planMerge(Snapshot snapshot, IdentityChange requested, Member from) {
    Member into = snapshot.getMember(requested.getIntoMemberId());
    requireNotMerged(into);
    return new IdentityPlan(
        snapshot,
        requested.toBuilder()
            .clearIdentifiers()
            .addAllIdentifiers(from.getIdentifiersList())
            .build(),
        raiseVersion(from.toBuilder().clearIdentifiers().setMergedInto(into.getMemberId())),
        raiseVersion(
            into.toBuilder()
                .addAllIdentifiers(from.getIdentifiersList())
                .addMergedFrom(from.getMemberId())));
  }

  private static IdentityPlan planSplit(Snapshot snapshot, IdentityChange requested, Member from) {
    var kept = new ArrayList<>(from.getIdentifiersList());
    if (requested.getIdentifiersCount() == 0) {
      throw new LedgerException(Code.INVALID_REQUEST, "identifiers must not be empty");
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
    if (existing != null && requested.hasDemographics()) {
      requireSamePerson(existing, requested.getDemographics());
    }
    Member.Builder into =
        existing == null
            ? Member.newBuilder()
                .setMemberId(requested.getIntoMemberId())
                .setDemographics(
                    requested.hasDemographics()
                        ? requested.getDemographics()
                        // A death recorded on the merged chart may be the other person's.
                        : from.getDemographics().toBuilder().clearDeceasedAt().build())
            : existing.toBuilder().clearMergedInto();
    return new IdentityPlan(
        snapshot,
        requested,
        raiseVersion(
            removeMergedFrom(from, into.getMemberId()).clearIdentifiers().addAllIdentifiers(kept)),
        raiseVersion(into.addAllIdentifiers(requested.getIdentifiersList())));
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

  private static Member.Builder removeMergedFrom(Member member, String mergedId) {
    return member.toBuilder()
        .clearMergedFrom()
        .addAllMergedFrom(
            member.getMergedFromList().stream().filter(id -> !id.equals(mergedId)).toList());
  }

  private static Member raiseVersion(Member.Builder member) {
    return member.setIdentityVersion(member.getIdentityVersion() + 1).build();
  }
}
