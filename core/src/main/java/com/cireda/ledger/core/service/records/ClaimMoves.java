package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.RecordHolders;
import com.cireda.ledger.core.model.RecordInstance;
import com.cireda.ledger.core.model.RecordInstance.Role;
import java.util.ArrayList;
import java.util.List;

/**
 * Withdraws a claim from its patient when a higher revision names another. The record ids of a
 * claims source need only be unique within a patient, so two rows are one claim only if they have
 * the same group prefix, or the same code, time and value, and no patient has used the id for
 * another claim.
 */
final class ClaimMoves {
  /** No source can send a control character, so no record has such an id. */
  private static final String KEY_PREFIX = "\u0003";

  private ClaimMoves() {}

  /** Returns the withdrawals that follow from {@code rows}. */
  static List<Fact> listWithdrawals(List<Fact> rows, RecordEntries entries) {
    List<Fact> tracked =
        rows.stream()
            .filter(row -> RecordContents.isActive(row) || !row.getGroupPrefix().isEmpty())
            .toList();
    List<String> keys = tracked.stream().map(ClaimMoves::formatKey).toList();
    entries.loadEntries(keys);
    var withdrawals = new ArrayList<Fact>();
    for (int index = 0; index < keys.size(); index++) {
      Fact row = tracked.get(index);
      RecordHolders known = entries.getEntry(keys.get(index));
      RecordHolders updated = trackRow(known, row, withdrawals);
      if (!updated.equals(known)) {
        entries.putEntry(keys.get(index), updated);
      }
    }
    return withdrawals;
  }

  /** An entry with holders but no instances is that of an id which several claims have. */
  private static RecordHolders trackRow(RecordHolders known, Fact row, List<Fact> withdrawals) {
    if (known.getHoldersCount() > 0 && known.getInstancesCount() == 0) {
      return known;
    }
    boolean isGroup = !row.getGroupPrefix().isEmpty();
    // A source with ties marks its corrections.
    boolean mayMove =
        isGroup
            || row.getFiling().getTieTo() == 0
            || row.getFiling().getInstance().getRole() == Role.CORRECTION;
    RecordInstance instance =
        RecordInstance.newBuilder()
            .setRole(mayMove ? Role.CORRECTION : Role.ORIGINAL)
            .setContentDigest(isGroup ? 0 : RecordContents.hashEssentials(row).asInt())
            .build();
    List<RecordHolders.Holder> holders = known.getHoldersList();
    if (!holders.isEmpty()
        && holders.stream().noneMatch(holder -> holder.getPatientId().equals(row.getPatientId()))) {
      boolean isMove =
          holders.size() < RecordLimits.MAX_PATIENT_COUNT
              && (isGroup
                  || holders.stream()
                      .noneMatch(holder -> holder.getHighestRevision() == row.getRevision()))
              && known.getInstancesList().stream()
                  .anyMatch(other ->
                      other.getContentDigest() == instance.getContentDigest()
                          && (mayMove || other.getRole() == Role.CORRECTION));
      if (!isMove) {
        return known.toBuilder().clearInstances().build();
      }
    }
    RecordHolders updated =
        RecordDirectory.addHolder(
            known,
            isGroup
                ? row.toBuilder().setRecordId(row.getGroupPrefix()).setPrefix(true).build()
                : row,
            withdrawals);
    return known.getInstancesList().contains(instance)
            || known.getInstancesCount() >= RecordLimits.MAX_REPORT_COUNT
        ? updated
        : updated.toBuilder().addInstances(instance).build();
  }

  private static String formatKey(Fact row) {
    return KEY_PREFIX
        + row.getFiling().getNamespace()
        + '\0'
        + (row.getGroupPrefix().isEmpty() ? row.getRecordId() : row.getGroupPrefix());
  }
}
