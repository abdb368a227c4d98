package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Filing;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.identity.MergedIds;
import com.cireda.ledger.core.timeline.RecordKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lets a row reach the record that is stored under a patient id that its source has merged with the
 * row's.
 */
final class MergedPatients {
  private final Snapshot snapshot;
  private final RecordEntries entries;
  private final Map<String, List<String>> otherIdsByPatientId = new HashMap<>();

  MergedPatients(Snapshot snapshot, RecordEntries entries) {
    this.snapshot = snapshot;
    this.entries = entries;
  }

  /**
   * Withdraws each claim that has a later version under a merged id. A claim's key includes the
   * patient id, so the chart alone would keep both.
   */
  List<Fact> listClaimWithdrawals(List<Fact> rows) {
    List<Fact> shared = rows.stream().filter(row -> !listOtherIds(row).isEmpty()).toList();
    entries.selectRecords(
        shared.stream().flatMap(row -> Stream.of(row.getRecordId(), row.getGroupPrefix())).toList(),
        shared.stream()
            .map(row -> row.getPrefix() ? row.getRecordId() : row.getGroupPrefix())
            .filter(prefix -> !prefix.isEmpty())
            .toList());
    Map<RecordKey, List<Fact>> batch =
        shared.stream().collect(Collectors.groupingBy(RecordKey::of));
    var withdrawals = new LinkedHashSet<Fact>();
    for (Fact row : shared) {
      for (String otherId : listOtherIds(row)) {
        var key = new RecordKey(row.getSourceId(), otherId, row.getRecordId());
        var others =
            new ArrayList<>(
                row.getPrefix() ? entries.readPrefix(key) : entries.readRecords(List.of(key)));
        others.addAll(batch.getOrDefault(key, List.of()));
        findWithdrawal(row, others, shared).ifPresent(withdrawals::add);
        if (!row.getGroupPrefix().isEmpty()) {
          // A later version of the whole claim retracts its prefix, whichever lines it has.
          var group = new RecordKey(row.getSourceId(), otherId, row.getGroupPrefix());
          findWithdrawal(
                  row.toBuilder().setRecordId(row.getGroupPrefix()).setPrefix(true).build(),
                  Stream.concat(
                          entries.readRecords(List.of(group)).stream(),
                          batch.getOrDefault(group, List.of()).stream())
                      .filter(other -> other.getRevision() > row.getRevision())
                      .toList(),
                  shared)
              .ifPresent(withdrawals::add);
        }
      }
    }
    return List.copyOf(withdrawals);
  }

  private Optional<Fact> findWithdrawal(Fact row, List<Fact> others, List<Fact> batch) {
    Fact other = others.stream().max(Comparator.comparingLong(Fact::getRevision)).orElse(null);
    if (other == null
        || other.getRevision() == row.getRevision()
        || ClaimMoves.hasPatientScopedId(row, entries)
        || ClaimMoves.hasPatientScopedId(other, entries)) {
      return Optional.empty();
    }
    boolean isLater = row.getRevision() > other.getRevision();
    return Optional.of(
            Fact.newBuilder()
                .setSourceId(row.getSourceId())
                .setPatientId((isLater ? other : row).getPatientId())
                .setRecordId(row.getRecordId())
                .setRevision((isLater ? row : other).getRevision())
                .setStatus(Fact.Status.REASSIGNED)
                .setPrefix(row.getPrefix())
                .setFiling(Filing.newBuilder().setNamespace(row.getFiling().getNamespace()))
                .build())
        .filter(_ -> isLater ? replacesClaim(row, other, batch) : replacesClaim(other, row, batch));
  }

  /**
   * A change of a claim that its own patient has concerns only that claim, unless the claim's first
   * version already replaced {@code earlier}.
   */
  private boolean replacesClaim(Fact later, Fact earlier, List<Fact> batch) {
    if (!replacesEarlierVersions(later)) {
      return false;
    }
    RecordKey key = RecordKey.of(later);
    List<Fact> ownVersions =
        Stream.concat(
                (later.getPrefix() ? entries.readPrefix(key) : entries.readRecords(List.of(key)))
                    .stream(),
                batch.stream()
                    .filter(row ->
                        row.getPatientId().equals(key.patientId())
                            && (later.getPrefix()
                                ? row.getRecordId().startsWith(key.recordId())
                                : row.getRecordId().equals(key.recordId()))))
            .toList();
    long firstRevision =
        ownVersions.stream()
            .filter(RecordContents::isActive)
            .mapToLong(Fact::getRevision)
            .min()
            .orElse(Long.MAX_VALUE);
    // After the merge, a source may send the claim again under the other id.
    if (earlier.getRevision() <= firstRevision
        && ownVersions.stream()
            .anyMatch(
                own -> own.getRevision() == firstRevision && hasArrivedAfterMerge(own, earlier))) {
      return true;
    }
    return ownVersions.stream()
        .filter(
            own -> earlier.getRevision() < own.getRevision() && own.getRevision() <= firstRevision)
        .anyMatch(this::replacesEarlierVersions);
  }

  private boolean hasArrivedAfterMerge(Fact version, Fact other) {
    return version.getSystemTime() == 0
        || MergedIds.listIds(
                snapshot.rewindTo(version.getSystemTime() - 1), version, Long.MAX_VALUE)
            .contains(other.getPatientId());
  }

  private boolean replacesEarlierVersions(Fact version) {
    if (version.getSystemTime() == 0) {
      return !RecordContents.isActive(version) || ClaimMoves.mayBeCorrection(version);
    }
    return RecordContents.isActive(version)
        ? ClaimMoves.wasSentAsCorrection(version, entries)
        : version.getStatus() == Fact.Status.RETRACTED;
  }

  private List<String> listOtherIds(Fact row) {
    return otherIdsByPatientId.computeIfAbsent(
        row.getPatientId(), _ -> MergedIds.listIds(snapshot, row, Long.MAX_VALUE));
  }
}
