package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.storage.Keys;
import com.google.common.collect.ListMultimap;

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

  /** Adds an item under the first registered source of {@code member}, by source id. */
  static void addItem(
      Snapshot snapshot,
      Member member,
      String subject,
      String cause,
      ListMultimap<String, QuarantineItem> items) {
    IdentityPlan.findRegisteredIdentifier(snapshot, member)
        .ifPresent(id -> items.put(id.getSourceId(), createItem(id, subject, cause)));
  }
}
