package com.cireda.ledger.service.records.versions;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordEntries;
import com.google.common.base.Suppliers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds an active revision of a record in one batch, or in the charts of the record's patients. */
public final class RevisionFinder {
  private record Key(String recordId, long revision) {}

  private final RecordEntries entries;
  private final Supplier<Map<String, List<Fact>>> batchByRecordId;
  private final Map<Key, List<Fact>> found = new HashMap<>();

  private final Map<String, List<Fact>> activeByRecordId = new HashMap<>();

  public RevisionFinder(RecordEntries entries, List<Fact> batch) {
    this.entries = entries;
    batchByRecordId =
        Suppliers.memoize(() -> batch.stream().collect(Collectors.groupingBy(Fact::getRecordId)));
  }

  public Optional<Fact> findRevision(String recordId, long revision) {
    return listVariants(recordId, revision).stream().findFirst();
  }

  List<Fact> listVariants(String recordId, long revision) {
    return found.computeIfAbsent(
        new Key(recordId, revision),
        _ ->
            listActive(recordId).stream()
                .filter(fact -> fact.getRevision() == revision)
                .map(fact -> fact.toBuilder().clearSystemTime().build())
                .toList());
  }

  public List<Fact> listActive(String recordId) {
    return activeByRecordId.computeIfAbsent(
        recordId,
        _ ->
            Stream.concat(
                    batchByRecordId.get().getOrDefault(recordId, List.of()).stream(),
                    entries.readRevisions(List.of(recordId)).stream())
                .filter(FactContents::isActive)
                .toList());
  }
}
