package com.cireda.ledger.service.records.versions;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.LatestVersion;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.VersionOrder;
import com.cireda.ledger.service.records.RecordEntries;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;

/**
 * Orders the numbered versions of a group, such as a claim, whose revisions have different scales.
 * All rows of a version move together, because its prefix retraction withdraws every lower
 * revision.
 */
public final class GroupVersions {
  private GroupVersions() {}

  /**
   * Returns {@code rows} with their final revisions, without those that would undo a later version.
   */
  public static List<Fact> alignRevisions(List<Fact> rows, RecordEntries entries) {
    List<String> entryIds =
        rows.stream().filter(GroupVersions::isNumbered).map(GroupVersions::formatEntryId).toList();
    if (entryIds.isEmpty()) {
      return rows;
    }
    entries.loadEntries(entryIds);
    var result = new ArrayList<Fact>(rows.size());
    for (Fact row : rows) {
      if (isNumbered(row)) {
        addRow(row, entries, result);
      } else {
        result.add(row);
      }
    }
    return result;
  }

  /** In a group's entry, storedRevision is the highest, and applies to every row if renumbered. */
  private static void addRow(Fact row, RecordEntries entries, List<Fact> result) {
    RecordHolders entry = entries.getEntry(formatEntryId(row));
    LatestVersion latest = entry.getLatest();
    VersionOrder order = row.getFiling().getOrder();
    long distance = order.getCounter() - latest.getOrder().getCounter();
    boolean isCounted = entry.hasLatest() && !(order.getDated() && latest.getOrder().getDated());
    if (distance < 0) {
      if (!isCounted || row.getRevision() < latest.getSentRevision()) {
        result.add(row);
      }
      return;
    }
    boolean isRaised =
        row.getRevision() <= latest.getStoredRevision()
            && (distance == 0 ? latest.getRenumbered() : isCounted);
    long revision =
        isRaised
            ? LongMath.saturatedAdd(latest.getStoredRevision(), Long.signum(distance))
            : row.getRevision();
    result.add(row.toBuilder().setRevision(revision).build());
    if (distance > 0 || revision > latest.getStoredRevision()) {
      entries.putEntry(
          formatEntryId(row),
          RecordHolders.newBuilder()
              .setLatest(
                  LatestVersion.newBuilder()
                      .setStoredRevision(Math.max(revision, latest.getStoredRevision()))
                      .setSentRevision(row.getRevision())
                      .setOrder(order)
                      .setRenumbered(isRaised))
              .build());
    }
  }

  private static boolean isNumbered(Fact row) {
    return row.getFiling().getOrder().getCounter() != 0
        && (row.getPrefix() || !row.getGroupPrefix().isEmpty());
  }

  /** No source can send a control character, so no record has such an id. */
  private static String formatEntryId(Fact row) {
    return "\u0005"
        + row.getPatientId()
        + '\0'
        + (row.getPrefix() ? row.getRecordId() : row.getGroupPrefix());
  }
}
