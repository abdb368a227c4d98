package com.cireda.ledger.service.identity;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.SourceProgress;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.EnumSet;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The ledger opens the item for a statement that puts a death or a link in doubt, and names it in
 * the outcome's cause. The sender may then quarantine the record with that cause; the record's item
 * takes the place of the ledger's, so that a steward has one to decide.
 */
public final class ItemReferences {
  static final String DEATH_PREFIX = "death-";
  static final String LINK_PREFIX = "link-";
  private static final Pattern REFERENCE =
      Pattern.compile("\\(see item ((?:" + DEATH_PREFIX + "|" + LINK_PREFIX + ")\\w+)\\)");

  private ItemReferences() {}

  static String appendReference(String cause, String itemId) {
    return cause + " (see item " + itemId + ")";
  }

  /** Returns {@code item} with the effects of the items that it refers to. */
  public static QuarantineItem inheritEffects(QuarantineItem item) {
    QuarantineItem.Builder inheriting = item.toBuilder();
    REFERENCE
        .matcher(item.getCause())
        .results()
        .forEach(reference -> {
          if (reference.group(1).startsWith(LINK_PREFIX)) {
            inheriting
                .setDoubtsLink(true)
                .clearTypes()
                .addAllTypes(EnumSet.range(Fact.Type.LAB, Fact.Type.CLAIM));
          } else {
            inheriting.setDisputesDeath(true);
          }
        });
    return inheriting.build();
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
