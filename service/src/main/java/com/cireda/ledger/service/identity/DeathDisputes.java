package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.DeathDispute;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.Optional;

/** The quarantine items that put a recorded death in doubt, and flag nothing else. */
final class DeathDisputes {

  private DeathDisputes() {}

  /** Items with the same {@code subject} have the same id, so a repeat reopens none. */
  static QuarantineItem createItem(Identifier patient, String subject, String cause) {
    return QuarantineItem.newBuilder()
        .setQuarantineId(
            ItemReferences.DEATH_PREFIX
                + Keys.computeDigest(patient.getPatientId() + '\0' + subject))
        .setCause(cause)
        .addPatientIds(patient.getPatientId())
        // A dispute flags only the rules that read its record, and no record has this id.
        .addDisputedRecordIds("date of death")
        .setDisputesDeath(true)
        .build();
  }

  /**
   * Disputes the planned death of a member that is not merged away, or its absence. {@code items}
   * receives the items to open, by source id.
   */
  static void addDispute(
      Snapshot snapshot,
      FamilyDeaths.Store store,
      String memberId,
      String subject,
      String cause,
      ListMultimap<String, QuarantineItem> items) {
    Member member = store.getMember(memberId);
    if (!member.getDemographics().hasDeceasedAt()) {
      IdentityPlan.findRegisteredIdentifier(snapshot, member)
          .ifPresent(id -> items.put(id.getSourceId(), createItem(id, subject, cause)));
    } else if (member.getDeathDisputesList().stream()
        .noneMatch(dispute -> dispute.getSubject().equals(subject))) {
      var dispute =
          DeathDispute.newBuilder()
              .setDeceasedAt(member.getDemographics().getDeceasedAt())
              .setSubject(subject)
              .setCause(cause);
      store.putMember(member.toBuilder().addDeathDisputes(dispute).build());
      placeItems(snapshot, store, memberId, items);
    }
  }

  /**
   * Gives each open dispute of the member and its merged members an item under one of the member's
   * planned identifiers, and removes the disputes that have ended. Must follow each change of those
   * identifiers.
   */
  static void placeItems(
      Snapshot snapshot,
      FamilyDeaths.Store store,
      String memberId,
      ListMultimap<String, QuarantineItem> items) {
    Member survivor = store.getMember(memberId);
    for (Member member : FamilyDeaths.listMergeTree(store, memberId)) {
      if (member.getDeathDisputesCount() > 0) {
        List<DeathDispute> open =
            member.getDeathDisputesList().stream()
                .filter(dispute -> isOpen(snapshot, dispute, member))
                .map(dispute ->
                    hasDate(survivor, dispute)
                        ? placeItem(snapshot, dispute, survivor, items)
                        : dispute)
                .toList();
        store.putMember(member.toBuilder().clearDeathDisputes().addAllDeathDisputes(open).build());
      }
    }
  }

  /** Copies to a split's target the open disputes about a death that has left with it. */
  static void moveDisputes(
      Snapshot snapshot, FamilyDeaths.Store store, String keptId, String targetId) {
    Member kept = store.getMember(keptId);
    Member target = store.getMember(targetId);
    store.putMember(
        target.toBuilder()
            .addAllDeathDisputes(
                kept.getDeathDisputesList().stream()
                    .filter(dispute ->
                        !hasDate(kept, dispute)
                            && isOpen(snapshot, dispute, target)
                            && !target.getDeathDisputesList().contains(dispute))
                    .toList())
            .build());
  }

  private static boolean isOpen(Snapshot snapshot, DeathDispute dispute, Member member) {
    return hasDate(member, dispute)
        && (!dispute.hasPatient()
            || findStoredItem(snapshot, dispute)
                .map(item -> item.getResolution().isEmpty())
                .orElse(true));
  }

  private static boolean hasDate(Member member, DeathDispute dispute) {
    return member.getDemographics().hasDeceasedAt()
        && member.getDemographics().getDeceasedAt() == dispute.getDeceasedAt();
  }

  private static DeathDispute placeItem(
      Snapshot snapshot,
      DeathDispute dispute,
      Member survivor,
      ListMultimap<String, QuarantineItem> items) {
    if (survivor.getIdentifiersList().contains(dispute.getPatient())) {
      return dispute;
    }
    DeathDispute.Builder placed = dispute.toBuilder().clearPatient();
    IdentityPlan.findRegisteredIdentifier(snapshot, survivor)
        .ifPresent(id -> {
          if (findStoredItem(snapshot, placed.setPatient(id).build()).isEmpty()) {
            items.put(id.getSourceId(), createItem(id, dispute.getSubject(), dispute.getCause()));
          }
        });
    return placed.build();
  }

  private static Optional<QuarantineItem> findStoredItem(Snapshot snapshot, DeathDispute dispute) {
    Identifier patient = dispute.getPatient();
    return Optional.ofNullable(
        snapshot
            .catalog()
            .getQuarantine()
            .get(
                patient.getSourceId(),
                createItem(patient, dispute.getSubject(), "").getQuarantineId(),
                snapshot.asOf()));
  }
}
