package com.cireda.ledger.service.records;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Derivation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.records.Derivations;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.WithdrawalPolicy;
import com.cireda.ledger.records.WithdrawalPolicy.Content;
import com.cireda.ledger.records.WithdrawalPolicy.Decision;
import com.cireda.ledger.records.WithdrawalPolicy.Evidence;
import com.cireda.ledger.records.WithdrawalPolicy.Mark;
import com.cireda.ledger.records.WithdrawalPolicy.Order;
import com.cireda.ledger.records.WithdrawalPolicy.Patient;
import com.cireda.ledger.service.identity.MergedIds;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies the {@link WithdrawalPolicy} to the patients that one record's revisions name. */
public final class PatientConflicts {
  private final Snapshot snapshot;
  private final Proposal proposal;

  public PatientConflicts(Snapshot snapshot, Proposal proposal) {
    this.snapshot = snapshot;
    this.proposal = proposal;
  }

  /**
   * Returns {@code known} with the patient of {@code fact}, and adds what follows to {@code
   * withdrawals}.
   */
  public RecordHolders trackPatient(RecordHolders known, Fact fact, List<Fact> withdrawals) {
    boolean isWrongPatient = fact.getStatus() == Fact.Status.REASSIGNED;
    RecordHolders updated = isWrongPatient ? addWrongPatient(known, fact) : addHolder(known, fact);
    boolean isNew = !updated.equals(known);
    for (RecordHolders.Holder other : known.getHoldersList()) {
      if (!isWrongPatient
          && !other.getPatientId().equals(fact.getPatientId())
          && (other.getHighestRevision() == fact.getRevision() ? isLatest(known, other) : isNew)) {
        comparePatients(known, fact, copyRow(fact, other), withdrawals);
      }
    }
    if (isNew) {
      updated
          .getWrongPatientsList()
          .forEach(wrong -> withdrawFromMember(updated, copyRow(fact, wrong), withdrawals));
    }
    return updated;
  }

  /**
   * As {@link #trackPatient}, for a record that is known to be one, whichever patients it names.
   */
  public static RecordHolders moveRecord(RecordHolders known, Fact fact, List<Fact> withdrawals) {
    RecordHolders updated = addHolder(known, fact);
    if (!updated.equals(known)) {
      known.getHoldersList().stream()
          .filter(other ->
              !other.getPatientId().equals(fact.getPatientId())
                  && other.getHighestRevision() != fact.getRevision())
          .forEach(other ->
              withdrawals.add(
                  withdrawEarlier(Derivation.Kind.PATIENT_CORRECTION, fact, copyRow(fact, other))));
    }
    return updated;
  }

  private static Fact withdrawEarlier(Derivation.Kind kind, Fact first, Fact second) {
    return first.getRevision() > second.getRevision()
        ? Derivations.createWithdrawal(kind, first, second.getPatientId())
        : Derivations.createWithdrawal(kind, second, first.getPatientId());
  }

  private static RecordHolders addHolder(RecordHolders known, Fact fact) {
    var updated = known.toBuilder().clearHolders();
    for (RecordHolders.Holder holder : known.getHoldersList()) {
      if (!holder.getPatientId().equals(fact.getPatientId())) {
        updated.addHolders(holder);
      } else if (holder.getHighestRevision() >= fact.getRevision()) {
        return known;
      }
    }
    return updated.addHolders(toHolder(fact)).build();
  }

  /** Records that a row has reached the loaded {@code recordId} under another id of its member. */
  public static void markJoined(String recordId, RecordEntries entries) {
    RecordHolders entry = entries.getEntry(recordId);
    if (!entry.getJoinedByMerge()) {
      entries.putEntry(recordId, entry.toBuilder().setJoinedByMerge(true).build());
    }
  }

  private static RecordHolders addWrongPatient(RecordHolders known, Fact fact) {
    return known.getWrongPatientsList().contains(toHolder(fact))
        ? known
        : known.toBuilder().addWrongPatients(toHolder(fact)).build();
  }

  /** A record id is unique within its source, unless only a merge made two patients share it. */
  private void comparePatients(RecordHolders entry, Fact row, Fact other, List<Fact> withdrawals) {
    boolean isJoined = entry.getJoinedByMerge();
    boolean isTied = row.getRevision() == other.getRevision();
    Decision decision =
        WithdrawalPolicy.decide(
            new Evidence(
                hasSameMember(row, other) ? Patient.MERGED_ID : Patient.OTHER_MEMBER,
                WithdrawalPolicy.Key.SAME,
                isJoined ? Mark.CHANGE : Mark.PATIENT_CORRECTION,
                FactContents.isActive(row) ? Content.MATCHING : Content.UNSTATED,
                isTied ? Order.UNKNOWN : Order.LATER));
    if (decision == Decision.WITHDRAW) {
      withdrawals.add(
          withdrawEarlier(
              isJoined ? Derivation.Kind.MERGE : Derivation.Kind.PATIENT_CORRECTION, row, other));
    } else if (decision == Decision.DISPUTE && !isTied) {
      RecordConflicts.disputeDuplicates(
          snapshot, "joined", row, other.getPatientId(), row.getRecordId(), proposal);
    } else if (decision == Decision.DISPUTE && FactContents.isActive(row)) {
      disputeSharedRevision(row, other);
    }
  }

  private void disputeSharedRevision(Fact row, Fact other) {
    if (hasSameMember(row, other)
        && (!isMerged(row)
            || MergedIds.listIds(snapshot, row, Long.MAX_VALUE).contains(other.getPatientId()))) {
      // The two are one person until a split, which must see this row to dispute it.
      proposal.claimShared(
          ClaimKeys.hashMember(snapshot.getHolder(row.getSourceId(), row.getPatientId())));
    } else {
      RecordConflicts.proposeItem(createSharedItem(row, List.of(other)), row, proposal);
    }
  }

  /** {@code variants} are one other patient's facts with the revision of {@code row}. */
  public static QuarantineItem createSharedItem(Fact row, List<Fact> variants) {
    // The id does not depend on which of the two patients arrived first.
    String itemId =
        "revision-"
            + Keys.computeDigest(
                String.join(
                    "\0",
                    row.getRecordId(),
                    Long.toString(row.getRevision()),
                    Stream.of(row.getPatientId(), variants.getFirst().getPatientId())
                        .sorted()
                        .collect(Collectors.joining("\0"))));
    return RecordConflicts.createDispute(
            itemId,
            row,
            variants,
            List.of(row.getRecordId()),
            "has one revision for two patients, and is effective for both. Send a higher revision for the right patient, or withdraw the wrong one's")
        .setDisputesDuplicates(true)
        .setDisputedRevision(row.getRevision())
        .build();
  }

  /** Returns the id of a dispute's open item, or else the id under which a split opens it. */
  public static String findUnresolvedId(Snapshot snapshot, String sourceId, String firstId) {
    return RecordConflicts.findItemId(
        snapshot, sourceId, firstId, resolution -> !resolution.isEmpty());
  }

  /**
   * The member of a {@code wrong} patient may hold the record under another id. If the wrong id has
   * a revision of its own, the withdrawal may be meant for that one alone.
   */
  private void withdrawFromMember(RecordHolders entry, Fact wrong, List<Fact> withdrawals) {
    boolean hasOwnRevision =
        entry.getHoldersList().stream()
            .anyMatch(holder -> holder.getPatientId().equals(wrong.getPatientId()));
    for (RecordHolders.Holder holder : entry.getHoldersList()) {
      Fact other = copyRow(wrong, holder);
      if (other.getPatientId().equals(wrong.getPatientId()) || !hasSameMember(wrong, other)) {
        continue;
      }
      Decision decision =
          WithdrawalPolicy.decide(
              new Evidence(
                  MergedIds.listIds(snapshot, wrong, Long.MAX_VALUE).contains(other.getPatientId())
                      ? Patient.MERGED_ID
                      : Patient.LINKED_ID,
                  hasOwnRevision && isLatest(entry, holder)
                      ? WithdrawalPolicy.Key.UNCERTAIN
                      : WithdrawalPolicy.Key.SAME,
                  isMerged(wrong) ? Mark.CHANGE : Mark.PATIENT_CORRECTION,
                  Content.UNSTATED,
                  wrong.getRevision() > other.getRevision() ? Order.LATER : Order.EARLIER));
      Fact withdrawal =
          Derivations.createWithdrawal(Derivation.Kind.MERGE, wrong, other.getPatientId());
      if (decision == Decision.WITHDRAW) {
        withdrawals.add(withdrawal);
      } else if (decision == Decision.DISPUTE) {
        RecordConflicts.proposeItem(
            RecordConflicts.createDispute(
                    RecordConflicts.formatItemId(withdrawal),
                    withdrawal,
                    List.of(other),
                    List.of(other.getRecordId()),
                    "was withdrawn under another id of this member, and stays effective under this one. Withdraw it if both ids are the wrong patient")
                .setDisputedRevision(wrong.getRevision() - 1)
                .build(),
            wrong,
            proposal);
      }
    }
  }

  private static boolean isLatest(RecordHolders entry, RecordHolders.Holder holder) {
    return holder.getHighestRevision() == RecordEntries.findHighestRevision(entry).orElseThrow();
  }

  public static RecordHolders.Holder toHolder(Fact fact) {
    return RecordHolders.Holder.newBuilder()
        .setPatientId(fact.getPatientId())
        .setHighestRevision(fact.getRevision())
        .build();
  }

  public static Fact copyRow(Fact row, RecordHolders.Holder holder) {
    return row.toBuilder()
        .setPatientId(holder.getPatientId())
        .setRevision(holder.getHighestRevision())
        .build();
  }

  private boolean hasSameMember(Fact row, Fact other) {
    return snapshot.hasSameHolder(row.getSourceId(), other.getPatientId(), row.getPatientId());
  }

  private boolean isMerged(Fact row) {
    Member member = snapshot.findMember(snapshot.getHolder(row.getSourceId(), row.getPatientId()));
    return member != null && member.getMergedFromCount() > 0;
  }
}
