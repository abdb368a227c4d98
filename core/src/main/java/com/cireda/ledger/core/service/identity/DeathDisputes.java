package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.model.SourceProgress;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.storage.Keys;
import com.google.common.collect.ListMultimap;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The quarantine items that put a recorded death in doubt, and flag nothing else. The ledger opens
 * one for a statement in that statement's entry. Its sender may then quarantine the record with the
 * outcome's cause, which names the item; the record's item takes its place.
 */
public final class DeathDisputes {
  private static final Pattern REFERENCE = Pattern.compile("\\(see item (death-[\\w-]+)\\)");

  private DeathDisputes() {}

  /** Items with the same {@code subject} have the same id, so a repeat reopens none. */
  static QuarantineItem createItem(Identifier patient, String subject, String cause) {
    return QuarantineItem.newBuilder()
        .setQuarantineId("death-" + Keys.computeDigest(patient.getPatientId() + '\0' + subject))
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

  static String appendReference(String cause, QuarantineItem item) {
    return cause + " (see item " + item.getQuarantineId() + ")";
  }

  public static boolean isDeathDispute(QuarantineItem item) {
    return item.getDisputesDeath() || REFERENCE.matcher(item.getCause()).find();
  }

  /** Resolves the ledger's items that the items which {@code progress} opens refer to. */
  public static void resolveReplacedItems(Snapshot snapshot, SourceProgress.Builder progress) {
    Function<String, Optional<QuarantineItem>> findStored =
        id ->
            Optional.ofNullable(
                snapshot
                    .catalog()
                    .getQuarantine()
                    .get(progress.getSourceId(), id, snapshot.asOf()));
    for (QuarantineItem item : progress.getQuarantinedList()) {
      REFERENCE
          .matcher(item.getCause())
          .results()
          .map(reference -> reference.group(1))
          // An item that the snapshot lacks voids the entry, because its resolution claims it.
          .filter(id ->
              findStored.apply(id).stream()
                  .allMatch(replaced ->
                      replaced.getResolution().isEmpty()
                          && item.getPatientIdsList().containsAll(replaced.getPatientIdsList())))
          .filter(id ->
              findStored.apply(item.getQuarantineId()).isEmpty()
                  && !progress.getResolvedIdsList().contains(id))
          .forEach(progress::addResolvedIds);
    }
  }
}
