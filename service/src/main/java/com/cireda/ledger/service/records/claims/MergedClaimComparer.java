package com.cireda.ledger.service.records.claims;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Derivation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.records.Derivations;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.WithdrawalPolicy;
import com.cireda.ledger.records.WithdrawalPolicy.Content;
import com.cireda.ledger.records.WithdrawalPolicy.Decision;
import com.cireda.ledger.records.WithdrawalPolicy.Evidence;
import com.cireda.ledger.records.WithdrawalPolicy.Mark;
import com.cireda.ledger.records.WithdrawalPolicy.Order;
import com.cireda.ledger.records.WithdrawalPolicy.Patient;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.hash.HashCode;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Applies the {@link WithdrawalPolicy} to the claims that have one id under patient ids that their
 * source has merged. A claim's key includes the patient id, so a chart alone would keep them all.
 * Each decision follows from the two claims' whole histories, so a late row can undo a withdrawal.
 */
public final class MergedClaimComparer {
  /** No source can send a control character, so no record has such an id. */
  private static final String REVERSAL_KEY_PREFIX = "\u0012";

  /** {@code isPrefix} is true for a claim of several records. */
  private record ClaimId(String recordId, boolean isPrefix, Set<String> patientIds) {}

  private final Snapshot snapshot;
  private final String sourceId;
  private final RecordEntries entries;
  private final Proposal proposal;
  private final Map<String, Set<String>> mergedIdsByPatientId = new HashMap<>();
  private final Set<Fact> derived = new LinkedHashSet<>();

  public MergedClaimComparer(
      Snapshot snapshot, String sourceId, RecordEntries entries, Proposal proposal) {
    this.snapshot = snapshot;
    this.sourceId = sourceId;
    this.entries = entries;
    this.proposal = proposal;
  }

  /** Returns the withdrawals and restorations that the claims of {@code rows} need. */
  public List<Fact> compareRows(List<Fact> rows) {
    keepReversedCodes(rows);
    List<Fact> merged =
        rows.stream()
            .filter(row ->
                snapshot.catalog().getMergedIdFilter().mayContain(sourceId, row.getPatientId()))
            .filter(row -> listMergedIds(row.getPatientId()).size() > 1)
            .toList();
    return compareClaims(merged.stream().map(RecordKey::of).distinct().toList(), merged);
  }

  /** As {@link #compareRows}, for the claims of {@code records} once {@code batch} is stored. */
  List<Fact> compareClaims(List<RecordKey> records, List<Fact> batch) {
    entries.selectRecords(
        records.stream().flatMap(record -> record.listCoveringIds().stream()).toList(), List.of());
    ListMultimap<String, Fact> batchByPatientId = Multimaps.index(batch, Fact::getPatientId);
    List<ClaimId> claimIds =
        records.stream().map(record -> findClaimId(record, batchByPatientId)).distinct().toList();
    entries.selectRecords(
        List.of(), claimIds.stream().filter(ClaimId::isPrefix).map(ClaimId::recordId).toList());
    var historiesById = new LinkedHashMap<ClaimId, List<ClaimHistory>>();
    for (ClaimId id : claimIds) {
      historiesById.put(
          id,
          id.patientIds().stream()
              .map(patientId ->
                  ClaimHistory.read(
                      new RecordKey(sourceId, patientId, id.recordId()),
                      id.isPrefix(),
                      entries,
                      batchByPatientId))
              .filter(history -> !history.listSent().isEmpty())
              .toList());
    }
    historiesById.forEach((id, histories) -> {
      for (ClaimHistory later : histories) {
        for (ClaimHistory earlier : histories) {
          entries.countComparedRevisions(later.facts().size() + earlier.facts().size());
          if (later.listSent().getLast().getRevision() > earlier.listSent().getLast().getRevision()
              && !earlier.listCurrent().isEmpty()) {
            compareHistories(id, later, earlier);
          }
        }
      }
    });
    return List.copyOf(derived);
  }

  /** A version that replaces a claim of several records retracts their prefix. */
  private ClaimId findClaimId(RecordKey record, ListMultimap<String, Fact> batch) {
    Set<String> patientIds = listMergedIds(record.patientId());
    for (String id : record.listCoveringIds().reversed()) {
      for (String patientId : patientIds) {
        if (ClaimHistory.read(new RecordKey(sourceId, patientId, id), false, entries, batch)
            .facts()
            .stream()
            .anyMatch(Fact::getPrefix)) {
          return new ClaimId(id, true, patientIds);
        }
      }
    }
    return new ClaimId(record.recordId(), false, patientIds);
  }

  private void compareHistories(ClaimId id, ClaimHistory later, ClaimHistory earlier) {
    List<Fact> firstVersion = later.listFirstVersion();
    Fact target = earlier.listSent().getLast();
    Fact cause =
        firstVersion.getFirst().toBuilder()
            .setRecordId(id.recordId())
            .setPrefix(id.isPrefix())
            .build();
    // A change that has an original under its own patient id refers to that one.
    boolean lacksOriginal =
        cause.getRevision() > target.getRevision()
            && firstVersion.stream().anyMatch(this::isChange);
    boolean isChanged = lacksOriginal || later.listSent().size() > firstVersion.size();
    Content content =
        lacksOriginal
            ? compareValues(listCodes(firstVersion), listCodes(earlier.listCurrent()))
            : compareValues(listDigests(later.listSent()), listDigests(earlier.listCurrent()));
    Decision decision =
        WithdrawalPolicy.decide(
            new Evidence(
                Patient.MERGED_ID,
                lacksOriginal
                        && !ClaimMoves.hasPatientScopedId(firstVersion.getLast(), entries)
                        && !ClaimMoves.hasPatientScopedId(target, entries)
                    ? WithdrawalPolicy.Key.SAME
                    : WithdrawalPolicy.Key.UNCERTAIN,
                isChanged ? Mark.CHANGE : Mark.ORIGINAL,
                content,
                Order.LATER));
    Optional<Fact> withdrawal = earlier.findWithdrawal();
    if (decision == Decision.WITHDRAW && withdrawal.isEmpty()) {
      derived.add(
          Derivations.createWithdrawal(Derivation.Kind.MERGE, cause, target.getPatientId()));
    } else if (!lacksOriginal || content == Content.DIFFERENT) {
      withdrawal.ifPresent(stored -> restoreClaim(earlier, stored, later));
    }
    String itemId =
        RecordConflicts.findUndecidedId(
            snapshot,
            sourceId,
            "merged-"
                + Keys.computeDigest(
                    String.join(
                        "\0",
                        id.recordId(),
                        cause.getPatientId(),
                        target.getPatientId(),
                        Long.toString(target.getRevision()))));
    if (decision == Decision.DISPUTE
        && (lacksOriginal
            || withdrawal.isPresent()
            || later.hasNewRevision()
            || earlier.hasNewRevision())) {
      Fact claim = earlier.listCurrent().getFirst();
      RecordConflicts.proposeItem(
          RecordConflicts.createDispute(
                  itemId,
                  claim,
                  earlier.listCurrent(),
                  List.of(id.recordId()),
                  "was changed or reversed under the merged patient id '"
                      + cause.getPatientId()
                      + "', which may have a claim of its own with this id, and stays effective. If the two are one claim, retract or withdraw it")
              .setDisputedRevision(withdrawal.orElse(target).getRevision())
              .build(),
          claim,
          proposal);
    } else if (decision == Decision.KEEP
        && snapshot.catalog().getQuarantine().get(sourceId, itemId, snapshot.asOf()) != null) {
      RecordConflicts.proposeResolution(itemId, target, proposal);
    }
  }

  /**
   * Undoes {@code withdrawal} if {@code later} caused it. Earlier releases stored no derivation.
   */
  private void restoreClaim(ClaimHistory claim, Fact withdrawal, ClaimHistory later) {
    later.listSent().stream()
        .filter(fact -> fact.getRevision() == withdrawal.getRevision())
        .findFirst()
        .ifPresent(cause -> derived.addAll(claim.listRestorations(cause)));
  }

  private boolean isChange(Fact version) {
    if (!FactContents.isActive(version)) {
      return true;
    }
    return version.getSystemTime() == 0
        ? ClaimMoves.mayBeCorrection(version)
        : ClaimMoves.wasSentAsCorrection(version, entries);
  }

  private static <T> Content compareValues(List<T> later, List<T> earlier) {
    if (later.isEmpty()) {
      return Content.UNSTATED;
    }
    return Collections.disjoint(Set.copyOf(later), earlier) ? Content.DIFFERENT : Content.MATCHING;
  }

  private static List<HashCode> listDigests(List<Fact> facts) {
    return facts.stream().filter(FactContents::isActive).map(FactContents::hashEssentials).toList();
  }

  private List<String> listCodes(List<Fact> facts) {
    entries.loadEntries(
        facts.stream()
            .filter(fact -> !FactContents.isActive(fact))
            .map(MergedClaimComparer::formatReversalKey)
            .toList());
    return facts.stream()
        .flatMap(fact ->
            FactContents.isActive(fact)
                ? Stream.of(fact.getCode())
                : entries.getEntry(formatReversalKey(fact)).getInstancesList().stream()
                    .map(RecordInstance::getLabel))
        .toList();
  }

  /** A reversal's label is the code that it reverses, which a stored retraction does not have. */
  private void keepReversedCodes(List<Fact> rows) {
    List<Fact> reversals =
        rows.stream()
            .filter(row ->
                !FactContents.isActive(row) && !row.getFiling().getInstance().getLabel().isEmpty())
            .toList();
    entries.loadEntries(reversals.stream().map(MergedClaimComparer::formatReversalKey).toList());
    for (Fact row : reversals) {
      entries.putEntry(
          formatReversalKey(row),
          RecordHolders.newBuilder().addInstances(row.getFiling().getInstance()).build());
    }
  }

  private static String formatReversalKey(Fact row) {
    return REVERSAL_KEY_PREFIX + row.getPatientId() + '\0' + row.getRecordId();
  }

  /** The result includes {@code patientId}. */
  private Set<String> listMergedIds(String patientId) {
    return mergedIdsByPatientId.computeIfAbsent(
        patientId, _ -> MergedClaims.listMergedIds(snapshot, sourceId, patientId));
  }
}
