package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.patient.DemographicField;
import com.cireda.ledger.engine.patient.DemographicMatch;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;

/** Collects, by source id, the quarantine items for what a split cannot assign to one person. */
final class StewardItems {
  private final Snapshot snapshot;
  private final IdentityChange split;
  private final ListMultimap<String, QuarantineItem> items = LinkedListMultimap.create();

  StewardItems(Snapshot snapshot, IdentityChange split) {
    this.snapshot = snapshot;
    this.split = split;
  }

  ListMultimap<String, QuarantineItem> getItems() {
    return items;
  }

  /**
   * Either of its two merges may be the wrong one, if a merged member has only another's
   * identifiers.
   */
  void checkVisits(List<Separations.Placement> placements, Member target) {
    for (Separations.Placement placement : placements) {
      String memberId = placement.member().getMemberId();
      var history = new MemberHistory(snapshot, memberId);
      if (!memberId.equals(target.getMemberId())
          && snapshot.catalog().getSchedule().findOwnVisitStart(memberId, snapshot.asOf())
              != Long.MAX_VALUE
          && history.findOwnIdentifiers().isEmpty()
          && !Collections.disjoint(
              history.findLastUnmerged().member().getIdentifiersList(),
              split.getIdentifiersList())) {
        addItem(
            target,
            "visits of " + memberId,
            "the visits of member '%s', which has no identifiers of its own, are now those of '%s'. If they are the other person's, save them with that memberId"
                .formatted(memberId, placement.survivorId()),
            false);
      }
    }
  }

  /**
   * Flags both sides if the split separates a patient from the merged member that its link named.
   */
  void checkNamedMembers(PlannedIdentities planned, List<Separations.Placement> placements) {
    for (String sideId : List.of(split.getFromMemberId(), split.getIntoMemberId())) {
      for (Identifier identifier : planned.getMember(sideId).getIdentifiersList()) {
        SourcePatient patient = planned.getPatient(identifier);
        for (Separations.Placement placement : placements) {
          if (placement.member().getMemberId().equals(patient.getNamedMemberId())
              && !placement.survivorId().equals(sideId)) {
            planned.putPatient(patient.toBuilder().clearNamedMemberId().build());
            String cause =
                "%s is with member '%s', but its link named member '%s'. If it is that person's, split it"
                    .formatted(
                        IdentityPlan.describeIdentifier(identifier),
                        sideId,
                        patient.getNamedMemberId());
            List.of(sideId, placement.survivorId())
                .forEach(id ->
                    addItem(
                        planned.getMember(id),
                        Keys.formatHolder(identifier) + '\0' + id,
                        cause,
                        true));
          }
        }
      }
    }
  }

  /** Checks a split of a release before 0.3.0, which moved no demographics and no merged member. */
  void checkUndividedSplit() {
    Member kept = getSurvivor(split.getFromMemberId());
    Member target = getSurvivor(split.getIntoMemberId());
    if (kept.equals(target)) {
      return;
    }
    checkBirthDate(kept, target);
    checkBirthDate(target, kept);
    for (Separations.Placement placement :
        Separations.listAll(snapshot.rewindTo(split.getSystemTime() - 1), split, 4)) {
      String memberId = placement.member().getMemberId();
      if (placement.survivorId().equals(split.getIntoMemberId())
          && getSurvivor(memberId).equals(kept)
          && snapshot.catalog().getSchedule().findOwnVisitStart(memberId, snapshot.asOf())
              != Long.MAX_VALUE) {
        addItem(
            kept,
            "visits of " + memberId,
            "the visits of member '%s' stayed with '%s', but its identifiers went to '%s'. If they are that person's, save them with that memberId"
                .formatted(memberId, kept.getMemberId(), target.getMemberId()),
            false);
      }
    }
  }

  /** Opens an item if only the patients of {@code other} state the birth date of {@code member}. */
  private void checkBirthDate(Member member, Member other) {
    String birthDate = member.getDemographics().getBirthDate();
    List<Demographics> stated = listDescriptions(member);
    if (stated.stream()
            .allMatch(own ->
                DemographicMatch.compareDates(own.getBirthDate(), birthDate)
                    == DemographicMatch.Agreement.DIFFERENT)
        && listDescriptions(other).stream()
            .anyMatch(description -> description.getBirthDate().equals(birthDate))) {
      checkField(member, stated, "birth date", Demographics::getBirthDate, true);
    }
  }

  /** Lists those with a birth date. */
  private List<Demographics> listDescriptions(Member member) {
    return snapshot
        .catalog()
        .getDirectory()
        .getSourcePatients()
        .listStored(member.getIdentifiersList(), snapshot.asOf())
        .stream()
        .map(SourcePatient::getCurrent)
        .filter(description -> !description.getBirthDate().isEmpty())
        .toList();
  }

  private Member getSurvivor(String memberId) {
    return snapshot.getMember(
        snapshot.catalog().getDirectory().resolveMerges(memberId, snapshot.asOf()));
  }

  /**
   * Opens an item for each field of {@code member} that differs in one of the {@code alternatives}.
   */
  void checkDemographics(Member member, List<Demographics> alternatives) {
    for (DemographicField field : DemographicField.values()) {
      checkField(
          member,
          alternatives,
          field.name().toLowerCase(Locale.ROOT).replace('_', ' '),
          field::getValue,
          field != DemographicField.NAME);
    }
    checkField(
        member,
        alternatives,
        "date of death",
        person -> Transactions.formatTime(person.getDeceasedAt()),
        false);
  }

  private void checkField(
      Member member,
      List<Demographics> alternatives,
      String fieldName,
      Function<Demographics, String> getValue,
      boolean affectsRules) {
    String chosen = getValue.apply(member.getDemographics());
    List<String> others =
        alternatives.stream()
            .map(getValue)
            .filter(value -> !value.equals(chosen))
            .distinct()
            .toList();
    if (!others.isEmpty()) {
      addItem(
          member,
          fieldName + " of " + member.getMemberId(),
          "the %s of member '%s' is '%s', but may be '%s': an earlier release did not record whose it was. Correct it with POST /v1/members if needed"
              .formatted(fieldName, member.getMemberId(), chosen, String.join("' or '", others)),
          affectsRules);
    }
  }

  private void addItem(Member member, String subject, String cause, boolean affectsRules) {
    var item =
        QuarantineItem.newBuilder()
            .setQuarantineId("split-" + Keys.computeDigest(split.getChangeId() + '\0' + subject))
            .setCause(
                "after split '" + split.getChangeId() + "', " + cause + "; then resolve this item");
    if (!affectsRules) {
      // A dispute flags only the rules that read its record, and no record has this id.
      item.addDisputedRecordIds(subject);
    }
    IdentityPlan.findRegisteredIdentifier(snapshot, member)
        .ifPresent(id ->
            items.put(
                id.getSourceId(),
                item.addPatientIds(id.getPatientId())
                    .addAllTypes(
                        affectsRules ? EnumSet.range(Fact.Type.LAB, Fact.Type.CLAIM) : Set.of())
                    .build()));
  }
}
