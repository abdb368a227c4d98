package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.patient.DeathReports;
import com.cireda.ledger.engine.patient.DemographicMatch;
import com.cireda.ledger.engine.patient.PlainNames;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Plans the items for the deaths, links and merges that a release before 0.5.0 stored, and that
 * this one would have refused or flagged. A repeat opens no further item.
 */
public final class EarlierIdentities {

  private final Snapshot snapshot;
  private final Snapshot beforeUpgrade;
  private final Map<String, Member> changedMembers = new LinkedHashMap<>();
  private final ListMultimap<String, QuarantineItem> itemsBySource = ArrayListMultimap.create();

  public EarlierIdentities(Snapshot snapshot, Snapshot beforeUpgrade) {
    this.snapshot = snapshot;
    this.beforeUpgrade = beforeUpgrade;
  }

  /** Adds what the checks have found to an entry. */
  public void addChanges(DoubtedLinks.ItemEffects itemEffects, Proposal proposal) {
    for (Member member : changedMembers.values()) {
      proposal.claimExclusive(ClaimKeys.hashMember(member.getMemberId()));
      IdentityPlan.addUpdate(
          snapshot, MemberUpdate.newBuilder().setMember(member).build(), List.of(), proposal);
    }
    itemEffects.addItems(snapshot, itemsBySource, proposal);
  }

  /** {@code earlier} is a member of {@code beforeUpgrade}. */
  public void checkMember(Member earlier) {
    if (PlainNames.findPlainName(earlier.getDemographics().getName()).isPresent()) {
      // Its update adds the plain name.
      changedMembers.putIfAbsent(earlier.getMemberId(), snapshot.getMember(earlier.getMemberId()));
    }
    if (!earlier.getMergedInto().isEmpty()) {
      return;
    }
    List<SourcePatient> patients =
        getDirectory()
            .getSourcePatients()
            .listStored(earlier.getIdentifiersList(), beforeUpgrade.asOf());
    patients.forEach(patient -> checkLink(patient, earlier));
    if (Iterables.any(
            getDirectory().iterateMergeTree(earlier, beforeUpgrade.asOf()),
            merged -> merged.getDemographics().hasDeceasedAt())
        || patients.stream().anyMatch(DeathReports::hasDeathStatement)) {
      Member member =
          snapshot.getMember(getDirectory().resolveMerges(earlier.getMemberId(), snapshot.asOf()));
      var planned = new PlannedIdentities(snapshot);
      if (member.equals(earlier)
          && patients.stream().anyMatch(patient -> !patient.getMatchedMemberId().isEmpty())) {
        storeReporters(member, planned);
      }
      checkDeath(earlier, planned);
    }
  }

  /** Also adds the members of {@code planned} to the changes. */
  private void checkDeath(Member earlier, PlannedIdentities planned) {
    new EarlierDeathCheck(beforeUpgrade, earlier)
        .findDoubt()
        .ifPresent(doubt -> {
          for (String memberId : listSuccessorIds(earlier)) {
            DeathDisputes.addDispute(
                snapshot,
                planned,
                memberId,
                "upgrade",
                "an earlier release stored member '%s' as %s, but %s. Correct it with POST /v1/members if needed; then resolve this item"
                    .formatted(
                        memberId,
                        earlier.getDemographics().hasDeceasedAt() ? "deceased" : "living",
                        doubt),
                itemsBySource);
          }
        });
    planned.listMembers().forEach(changed -> changedMembers.put(changed.getMemberId(), changed));
  }

  /**
   * Lists the members that still have the death of {@code earlier}, after later merges and splits.
   */
  private List<String> listSuccessorIds(Member earlier) {
    return Stream.concat(
            Stream.of(getDirectory().resolveMerges(earlier.getMemberId(), snapshot.asOf())),
            earlier.getIdentifiersList().stream()
                .map(id -> snapshot.getHolder(id.getSourceId(), id.getPatientId())))
        .distinct()
        .filter(id ->
            DeathReports.hasEqualDeaths(
                earlier.getDemographics(), snapshot.getMember(id).getDemographics()))
        .toList();
  }

  /** Without them, a doubt about any automatic link of the member would dispute its death. */
  private void storeReporters(Member member, PlannedIdentities planned) {
    var derived = new PlannedIdentities(snapshot);
    FamilyDeaths.of(snapshot, derived, member.getMemberId()).updateMember();
    if (derived.listPatients().isEmpty()
        && derived
            .getMember(member.getMemberId())
            .getDemographics()
            .equals(member.getDemographics())) {
      derived.listMembers().forEach(planned::putMember);
    }
  }

  /** Flags a link that needed no confirmation when it was made, but would now. */
  private void checkLink(SourcePatient patient, Member member) {
    Identifier id = patient.getIdentifier();
    if (!patient.getMatchedMemberId().isEmpty()
        || !member.getMemberId().equals(getDirectory().getLinkedMemberId(id, snapshot.asOf()))
        || new JoinCheck(beforeUpgrade).findObjection(id, patient.getCurrent(), member).isEmpty()) {
      return;
    }
    Snapshot linked = rewindToFirstLink(id);
    Member holder = linked.getMember(linked.getHolder(id.getSourceId(), id.getPatientId()));
    SourcePatient described = getDirectory().getSourcePatients().getVersion(id, linked.asOf() - 1);
    // An enrolment leaves the patient as it is, and one by the source uses the member's id.
    boolean isCrosswalk =
        !described.equals(getDirectory().getSourcePatients().getVersion(id, linked.asOf()))
            && !getDirectory()
                .resolveMerges(id.getPatientId(), linked.asOf())
                .equals(holder.getMemberId());
    if (described.getChangedAt() != 0
        && !DemographicMatch.of(described.getCurrent(), holder.getDemographics())
            .isContradiction()) {
      new JoinCheck(linked)
          .findObjection(id, described.getCurrent(), holder)
          .filter(objection -> !(isCrosswalk && objection.equals(JoinCheck.DISTINCT)))
          .ifPresent(objection ->
              addJoinItem(
                  id,
                  Keys.formatHolder(id),
                  "linked %s to member '%s', although %s"
                      .formatted(
                          IdentityPlan.describeIdentifier(id), holder.getMemberId(), objection),
                  /* disputesDeath= */ false));
    }
  }

  /** Returns the first snapshot in which {@code identifier} has a member. */
  private Snapshot rewindToFirstLink(Identifier identifier) {
    Snapshot linked = beforeUpgrade;
    for (Snapshot held = beforeUpgrade; ; held = snapshot.rewindTo(linked.asOf() - 1)) {
      String holder = getDirectory().getLinkedMemberId(identifier, held.asOf());
      if (holder == null) {
        return linked;
      }
      linked = snapshot.rewindTo(new MemberHistory(held, holder).findLinkTime(List.of(identifier)));
    }
  }

  public void checkChange(IdentityChange change) {
    if (change.getKind() == IdentityChange.Kind.MERGE
        && change.getChangeId().startsWith(PatientPairs.CHANGE_PREFIX)) {
      checkMerge(change);
    } else if (change.getKind() == IdentityChange.Kind.SPLIT) {
      checkSplit(change);
    }
  }

  private void checkSplit(IdentityChange change) {
    if (change.getSystemTime()
        < snapshot.catalog().getEnvironments().findStartTime(EngineFeature.SPLIT_DEMOGRAPHICS)) {
      var items = new StewardItems(snapshot, change);
      items.checkUndividedSplit();
      itemsBySource.putAll(items.getItems());
    }
  }

  /** Flags a source's merge that still stands, and that would now need a steward. */
  private void checkMerge(IdentityChange change) {
    if (snapshot.getMember(change.getFromMemberId()).getMergedInto().isEmpty()
        || new MemberHistory(snapshot, change.getFromMemberId()).findMergeTime()
            != change.getSystemTime()) {
      return;
    }
    Snapshot before = snapshot.rewindTo(change.getSystemTime() - 1);
    Member from = before.getMember(change.getFromMemberId());
    Member into = before.getMember(change.getIntoMemberId());
    Identifier fromId = IdentityPlan.findRegisteredIdentifier(snapshot, from).orElse(null);
    Identifier intoId = IdentityPlan.findRegisteredIdentifier(snapshot, into).orElse(null);
    if (fromId != null
        && intoId != null
        && Objects.equals(
            getDirectory().getLinkedMemberId(fromId, snapshot.asOf()),
            getDirectory().getLinkedMemberId(intoId, snapshot.asOf()))
        && !DemographicMatch.of(from.getDemographics(), into.getDemographics()).isContradiction()) {
      new JoinCheck(before)
          .findObjection(intoId, into.getDemographics(), fromId, from.getDemographics())
          .ifPresent(objection ->
              addJoinItem(
                  intoId,
                  change.getChangeId(),
                  "let a source merge member '%s' into '%s', although %s"
                      .formatted(from.getMemberId(), into.getMemberId(), objection),
                  /* disputesDeath= */ true));
    }
  }

  private void addJoinItem(
      Identifier patient, String subject, String description, boolean disputesDeath) {
    if (snapshot.getEnvironment().sources().containsKey(patient.getSourceId())) {
      itemsBySource.put(
          patient.getSourceId(),
          DoubtedLinks.createItem(
                  patient,
                  "an earlier release "
                      + description
                      + "; split them if they are two people, and then resolve this item")
              .setQuarantineId("upgrade-join-" + Keys.computeDigest(subject))
              .setDoubtsLink(true)
              .setDisputesDeath(disputesDeath)
              .build());
    }
  }

  private Directory getDirectory() {
    return snapshot.catalog().getDirectory();
  }
}
