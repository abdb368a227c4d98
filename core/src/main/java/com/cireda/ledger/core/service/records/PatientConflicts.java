package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.model.RecordHolders;
import com.cireda.ledger.core.service.ClaimKeys;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.identity.MergedIds;
import com.cireda.ledger.core.storage.Keys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Flags the patients of a record that a row may leave with, or take from, the wrong one. */
final class PatientConflicts {
  private final Snapshot snapshot;
  private final RecordEntries entries;
  private final RevisionFinder finder;
  private final Proposal proposal;

  /** The ids of the items for a shared revision that this batch opens. */
  private final Set<String> proposedIds = new HashSet<>();

  /** By record id, the revision below which this batch has closed those items. */
  private final Map<String, Long> decidedRevisions = new HashMap<>();

  PatientConflicts(
      Snapshot snapshot, RecordEntries entries, RevisionFinder finder, Proposal proposal) {
    this.snapshot = snapshot;
    this.entries = entries;
    this.finder = finder;
    this.proposal = proposal;
  }

  /** The record's entry must not include {@code row} yet. */
  void checkRow(Fact row) {
    RecordHolders entry = entries.getEntry(row.getRecordId());
    if (RecordContents.isActive(row) && entry.getWrongPatientsCount() > 0) {
      checkEarlierWithdrawals(row, entry);
    }
    if (entry.getHoldersList().stream()
        .allMatch(holder -> holder.getPatientId().equals(row.getPatientId()))) {
      return;
    }
    long highestRevision = RecordEntries.findHighestRevision(entry).orElseThrow();
    List<RecordHolders.Holder> latest =
        entry.getHoldersList().stream()
            .filter(holder -> holder.getHighestRevision() == highestRevision)
            .toList();
    if (row.getStatus() == Fact.Status.REASSIGNED) {
      proposeWithdrawal(
          row,
          entry.getHoldersList().stream().filter(other -> isDoubtfulWithdrawal(row, other, entry)));
      latest.stream()
          .filter(other -> other.getHighestRevision() < row.getRevision())
          .forEach(other -> resolveItem(formatItemId(row, row.getPatientId(), other), row));
    } else if (RecordContents.isActive(row)) {
      // A retraction also withdraws the record from the right patient, so it leaves the item open.
      resolveLowerRevisions(row, entry);
      if (row.getRevision() == highestRevision
          && !isWithdrawn(entry, row.getPatientId(), highestRevision)) {
        latest.stream()
            .filter(other -> !isWithdrawn(entry, other.getPatientId(), highestRevision))
            .forEach(other -> checkSharedRevision(row, other));
      }
    }
  }

  /** Closes the items that {@code derived}, a reissue or a restatement, decides. */
  void checkDerivedRow(Fact derived) {
    if (RecordContents.isActive(derived)) {
      RecordHolders entry = entries.getEntry(derived.getRecordId());
      if (entry.getHoldersCount() > 1) {
        resolveLowerRevisions(derived, entry);
      }
    }
  }

  private static boolean isWithdrawn(RecordHolders entry, String patientId, long revision) {
    return entry.getWrongPatientsList().stream()
        .anyMatch(wrong ->
            wrong.getPatientId().equals(patientId) && wrong.getHighestRevision() > revision);
  }

  private static boolean hasRevision(RecordHolders entry, String patientId, long minRevision) {
    return entry.getHoldersList().stream()
        .anyMatch(holder ->
            holder.getPatientId().equals(patientId) && holder.getHighestRevision() >= minRevision);
  }

  private void checkSharedRevision(Fact row, RecordHolders.Holder other) {
    if (other.getPatientId().equals(row.getPatientId())) {
      return;
    }
    if (hasSameMember(row, other)
        && (!isMerged(row)
            || MergedIds.listIds(snapshot, row, Long.MAX_VALUE).contains(other.getPatientId()))) {
      // The two are one person until a split, which must see this row to dispute it.
      proposal.claimShared(
          ClaimKeys.hashMember(snapshot.getHolder(row.getSourceId(), row.getPatientId())));
      return;
    }
    List<Fact> affected = listVariants(row, other);
    if (!affected.isEmpty()) {
      QuarantineItem item = createSharedItem(row, affected);
      proposedIds.add(item.getQuarantineId());
      RecordConflicts.proposeItem(item, row, proposal);
    }
  }

  /** {@code variants} are one other patient's facts with the revision of {@code row}. */
  static QuarantineItem createSharedItem(Fact row, List<Fact> variants) {
    var other =
        RecordHolders.Holder.newBuilder()
            .setPatientId(variants.getFirst().getPatientId())
            .setHighestRevision(row.getRevision());
    return RecordConflicts.createItem(
            formatItemId(row, row.getPatientId(), other.build()),
            row,
            variants,
            "record '"
                + row.getRecordId()
                + "' has one revision for two patients, and is effective for both. Send a higher revision for the right patient")
        .toBuilder()
        .addDisputedRecordIds(row.getRecordId())
        .build();
  }

  private void resolveLowerRevisions(Fact row, RecordHolders entry) {
    long decidedRevision = decidedRevisions.getOrDefault(row.getRecordId(), Long.MIN_VALUE);
    if (row.getRevision() <= decidedRevision) {
      return;
    }
    decidedRevisions.put(row.getRecordId(), row.getRevision());
    List<Fact> revisions = finder.listActive(row.getRecordId());
    entries.countComparedRevisions(revisions.size());
    // The batch may name any number of other patients, whose rows have opened no item.
    Set<String> patientIds =
        entry.getHoldersList().stream()
            .map(RecordHolders.Holder::getPatientId)
            .collect(Collectors.toSet());
    revisions.stream()
        .filter(earlier ->
            earlier.getRevision() >= decidedRevision
                && earlier.getRevision() < row.getRevision()
                && patientIds.contains(earlier.getPatientId()))
        .map(earlier ->
            RecordHolders.Holder.newBuilder()
                .setPatientId(earlier.getPatientId())
                .setHighestRevision(earlier.getRevision())
                .build())
        .distinct()
        .collect(
            Collectors.groupingBy(
                RecordHolders.Holder::getHighestRevision, TreeMap::new, Collectors.toList()))
        .values()
        .forEach(holders -> resolveSharedRevision(row, holders));
  }

  private void resolveSharedRevision(Fact row, List<RecordHolders.Holder> holders) {
    for (int index = 1; index < holders.size(); index++) {
      for (RecordHolders.Holder other : holders.subList(0, index)) {
        resolveItem(formatItemId(row, holders.get(index).getPatientId(), other), row);
      }
    }
  }

  private void resolveItem(String firstId, Fact row) {
    String itemId = findUnresolvedId(snapshot, row.getSourceId(), firstId);
    if (isOpen(row.getSourceId(), itemId)) {
      RecordConflicts.proposeResolution(itemId, row, proposal);
    }
  }

  /** Returns the id of a dispute's open item, or else the id under which a split opens it. */
  static String findUnresolvedId(Snapshot snapshot, String sourceId, String firstId) {
    String itemId = firstId;
    for (int number = 2; ; number++) {
      QuarantineItem stored =
          snapshot.catalog().getQuarantine().get(sourceId, itemId, snapshot.asOf());
      if (stored == null || stored.getResolution().isEmpty()) {
        return itemId;
      }
      itemId = firstId + '-' + number;
    }
  }

  /** A batch that opens the item after the snapshot claims its record, which voids this one. */
  private boolean isOpen(String sourceId, String itemId) {
    QuarantineItem stored =
        snapshot.catalog().getQuarantine().get(sourceId, itemId, snapshot.asOf());
    return stored == null ? proposedIds.contains(itemId) : stored.getResolution().isEmpty();
  }

  /** Each new revision applies the earlier withdrawals to every id of their members again. */
  private void checkEarlierWithdrawals(Fact row, RecordHolders before) {
    if (hasRevision(before, row.getPatientId(), row.getRevision())) {
      return;
    }
    RecordHolders entry = RecordDirectory.addHolder(before, row, new ArrayList<>());
    List<Fact> withdrawals =
        entry.getWrongPatientsList().stream()
            .map(wrong ->
                RecordDirectory.createMarker(row, wrong.getPatientId(), wrong.getHighestRevision()))
            .toList();
    proposeWithdrawal(
        row,
        entry.getHoldersList().stream()
            .filter(other ->
                isLatest(entry, other)
                    && !isWithdrawn(entry, other.getPatientId(), other.getHighestRevision())
                    && withdrawals.stream()
                        .anyMatch(withdrawal -> isDoubtfulWithdrawal(withdrawal, other, entry))));
  }

  private static boolean isLatest(RecordHolders entry, RecordHolders.Holder holder) {
    return holder.getHighestRevision() == RecordEntries.findHighestRevision(entry).orElseThrow();
  }

  private boolean isDoubtfulWithdrawal(Fact row, RecordHolders.Holder other, RecordHolders entry) {
    return !other.getPatientId().equals(row.getPatientId())
        && other.getHighestRevision() < row.getRevision()
        && hasSameMember(row, other)
        && (isMerged(row) || (isLatest(entry, other) && hasRevision(entry, row.getPatientId(), 0)));
  }

  private void proposeWithdrawal(Fact row, Stream<RecordHolders.Holder> holders) {
    List<Fact> affected = holders.flatMap(other -> listVariants(row, other).stream()).toList();
    if (!affected.isEmpty()) {
      RecordConflicts.proposeQuarantine(
          row,
          affected,
          "was withdrawn under another id of a merged member. If the merge is wrong, send the record again with a higher revision; then resolve this item",
          proposal);
    }
  }

  /** The id does not depend on which of the two patients arrived first. */
  private static String formatItemId(Fact row, String patientId, RecordHolders.Holder other) {
    return "revision-"
        + Keys.computeDigest(
            String.join(
                "\0",
                row.getRecordId(),
                Long.toString(other.getHighestRevision()),
                Stream.of(patientId, other.getPatientId())
                    .sorted()
                    .collect(Collectors.joining("\0"))));
  }

  private List<Fact> listVariants(Fact row, RecordHolders.Holder holder) {
    return finder.listVariants(row.getRecordId(), holder.getHighestRevision()).stream()
        .filter(variant -> variant.getPatientId().equals(holder.getPatientId()))
        .toList();
  }

  private boolean hasSameMember(Fact row, RecordHolders.Holder other) {
    return snapshot.hasSameHolder(row.getSourceId(), other.getPatientId(), row.getPatientId());
  }

  private boolean isMerged(Fact row) {
    Member member = snapshot.findMember(snapshot.getHolder(row.getSourceId(), row.getPatientId()));
    return member != null && member.getMergedFromCount() > 0;
  }
}
