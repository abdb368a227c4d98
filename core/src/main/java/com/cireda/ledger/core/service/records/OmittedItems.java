package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.RecordHolders;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.storage.Keys;
import java.util.List;

/**
 * Disputes the items that the latest list of their group omits. A list does not say whether it is a
 * snapshot, which deletes them, or an addition, which keeps them.
 */
final class OmittedItems {
  private OmittedItems() {}

  /** The entries must already include {@code rows}. */
  static void checkLists(
      Snapshot snapshot, List<Fact> rows, RecordEntries entries, Proposal proposal) {
    entries.forEachChange((recordId, entry) -> {
      RecordHolders stored = entries.getStoredEntry(recordId);
      Fact statement = stored.getRestatement();
      if (isListed(stored)
          && (!isListed(entry) || entry.getRestatement().getRevision() != statement.getRevision())
          && hasItem(snapshot, statement)) {
        RecordConflicts.proposeResolution(formatItemId(statement), statement, proposal);
      }
    });
    List<List<String>> groups =
        rows.stream()
            .filter(row ->
                row.getFiling().getRestatementRevision() != 0 && !row.getGroupPrefix().isEmpty())
            .map(Fact::getGroupPrefix)
            .distinct()
            .<List<String>>map(prefix -> entries.getEntry(prefix).getGroupedRecordIdsList())
            .toList();
    entries.loadEntries(groups.stream().flatMap(List::stream).toList());
    groups.forEach(
        ids -> checkGroup(snapshot, ids.stream().map(entries::getEntry).toList(), proposal));
  }

  private static void checkGroup(Snapshot snapshot, List<RecordHolders> group, Proposal proposal) {
    long listRevision =
        group.stream().mapToLong(entry -> entry.getRestatement().getRevision()).max().orElse(0);
    for (RecordHolders entry : group) {
      Fact statement = entry.getRestatement();
      if (isListed(entry)
          && statement.getRevision() < listRevision
          && snapshot.getEnvironment().rules().isRelevant(statement)
          && !hasItem(snapshot, statement)) {
        RecordConflicts.proposeItem(
            RecordConflicts.createItem(
                    formatItemId(statement),
                    statement,
                    List.of(),
                    "record '"
                        + statement.getRecordId()
                        + "' is missing from a later list, and stays effective. Send its deletion, or a list that has it; if the list was partial, resolve this item")
                .toBuilder()
                .addDisputedRecordIds(statement.getRecordId())
                .build(),
            statement,
            proposal);
      }
    }
  }

  /** Whether no change or retraction has followed the record's latest list. */
  private static boolean isListed(RecordHolders entry) {
    long revision = entry.getRestatement().getRevision();
    return revision > entry.getReissues().getRetractionRevision()
        && revision >= RecordEntries.findHighestRevision(entry).orElse(0);
  }

  private static boolean hasItem(Snapshot snapshot, Fact statement) {
    return snapshot
            .catalog()
            .getQuarantine()
            .get(statement.getSourceId(), formatItemId(statement), snapshot.asOf())
        != null;
  }

  private static String formatItemId(Fact statement) {
    return "omitted-"
        + Keys.computeDigest(statement.getRecordId() + '\0' + statement.getRevision());
  }
}
