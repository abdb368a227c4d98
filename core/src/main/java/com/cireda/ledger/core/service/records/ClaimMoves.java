package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.RecordHolders;
import com.cireda.ledger.core.model.RecordInstance;
import com.cireda.ledger.core.model.RecordInstance.Role;
import com.cireda.ledger.core.service.Proposal;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Withdraws a claim from its patient when a higher revision names another. The record ids of a
 * claims source need only be unique within a patient, so two rows are one claim only if they have
 * the same content, and no patient has used the id for another claim.
 */
final class ClaimMoves {
  /** No source can send a control character, so no record has such an id. */
  private static final String KEY_PREFIX = "\u0003";

  private static final Pattern SERVICE_SYSTEM = Pattern.compile("(?i)cpt|hcpcs");

  private ClaimMoves() {}

  /** Returns the withdrawals that follow from {@code rows}. */
  static List<Fact> listWithdrawals(List<Fact> rows, RecordEntries entries, Proposal proposal) {
    List<Fact> tracked = rows.stream().filter(RecordContents::isActive).toList();
    List<String> keys = tracked.stream().map(ClaimMoves::formatKey).toList();
    entries.loadEntries(keys);
    var withdrawals = new ArrayList<Fact>();
    for (int index = 0; index < keys.size(); index++) {
      Fact row = tracked.get(index);
      RecordHolders known = entries.getEntry(keys.get(index));
      RecordHolders updated = trackRow(known, row, withdrawals, proposal);
      if (!updated.equals(known)) {
        entries.putEntry(keys.get(index), updated);
      }
    }
    return withdrawals;
  }

  /** An entry with holders but no instances is that of an id which several claims have. */
  private static RecordHolders trackRow(
      RecordHolders known, Fact row, List<Fact> withdrawals, Proposal proposal) {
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
            .setContentDigest(RecordContents.hashEssentials(row).asInt() ^ row.getDaysSupply())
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
      // Two patients can have equal claims, and withdrawing a fill or a diagnosis may hide an
      // alert.
      boolean isCertain =
          isGroup
              || row.getFiling().getTieTo() != 0
              || SERVICE_SYSTEM.matcher(row.getSystem()).find();
      if (isMove ? !isCertain : isGroup) {
        RecordConflicts.proposeQuarantine(
            row,
            holders.stream()
                .map(holder -> row.toBuilder().setPatientId(holder.getPatientId()).build())
                .toList(),
            RecordConflicts.TWO_PATIENTS_CAUSE,
            proposal);
      }
      if (!isMove || !isCertain) {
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
