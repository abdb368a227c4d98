package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.chart.DependencyRows;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Dependency;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.Page;
import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Keeps what a source's records were read from, such as a FHIR Medication, so that any importer can
 * find the records that a change of that target has outdated.
 */
public final class DependencyService {
  private static final ScanLimit PAGE_LIMIT = ScanLimit.ofPage(1000);

  private final Transactions transactions;

  public DependencyService(Transactions transactions) {
    this.transactions = transactions;
  }

  /** Replaces the dependency of each record. One without content removes it. */
  public long saveDependencies(
      Principal principal, String sourceId, List<Dependency> dependencies) {
    var latest = new LinkedHashMap<String, Dependency>();
    dependencies.forEach(dependency -> latest.put(dependency.getRecordId(), dependency));
    return transactions
        .commitExclusive(
            principal,
            Registers.formatDependencies(sourceId),
            snapshot -> createProposal(snapshot, latest.values()))
        .systemTime();
  }

  /** Lists the dependencies on other versions of {@code targets}, from {@code cursor} on. */
  public Page<Dependency> listOutdated(
      Principal principal, String sourceId, List<Dependency> targets, String cursor) {
    if (!cursor.matches("(?:[0-9a-f]{2})*+")) {
      throw PageRequest.createCursorError();
    }
    Snapshot snapshot = transactions.beginRead(principal, OptionalLong.empty());
    List<Read.Scan> scans = listNonEmptyScans(snapshot, targets, HexFormat.of().parseHex(cursor));
    if (!scans.isEmpty()) {
      // The content may name patients.
      snapshot =
          transactions.beginAuditedRead(
              principal, OptionalLong.empty(), "listOutdatedDependencies", "", sourceId);
    }
    List<Dependency> outdated = new ArrayList<>();
    long byteCount = 0;
    for (Read.Scan first : scans) {
      var scan =
          new Read.Scan(
              first.partition(), first.table(), first.from(), first.to(), PAGE_LIMIT, false);
      for (Row row : RowScanner.scanRows(scan, snapshot::readRows)) {
        if (PAGE_LIMIT.isReachedBy(outdated.size(), byteCount)) {
          return new Page<>(snapshot.asOf(), outdated, HexFormat.of().formatHex(row.key()));
        }
        outdated.add(Messages.parse(Dependency.parser(), row.value()));
        byteCount += row.value().length;
      }
    }
    return new Page<>(snapshot.asOf(), outdated, null);
  }

  private static Proposal createProposal(Snapshot snapshot, Collection<Dependency> dependencies) {
    Catalog catalog = snapshot.catalog();
    Iterator<List<Row>> answers =
        snapshot.streamRows(
            dependencies.stream()
                .map(dependency ->
                    new Read.Get(
                        catalog.getPartition(dependency.getRecordId()),
                        Table.DEPENDENCIES_BY_RECORD,
                        DependencyRows.encodeRecordKey(dependency)))
                .toList());
    var proposal = new Proposal();
    for (Dependency dependency : dependencies) {
      List<Dependency> stored = Messages.parseAll(Dependency.parser(), answers.next());
      boolean isRemoval = dependency.getContent().isEmpty();
      Dependency summary =
          isRemoval
              ? dependency
              : dependency.toBuilder()
                  .setContent(Keys.computeDigest(dependency.getContent()))
                  .build();
      if (stored.equals(isRemoval ? List.of() : List.of(summary))) {
        continue;
      }
      proposal
          .editSlice(catalog.getPartition(dependency.getRecordId()))
          .addDependenciesByRecord(summary);
      for (Dependency earlier : stored) {
        proposal
            .editSlice(catalog.getPartition(earlier.getTargetId()))
            .addDependenciesByTarget(earlier.toBuilder().clearContent());
      }
      if (!isRemoval) {
        proposal
            .editSlice(catalog.getPartition(dependency.getTargetId()))
            .addDependenciesByTarget(dependency);
      }
    }
    return proposal;
  }

  /** Skips each target's own version, which has nearly all of its rows. */
  private static List<Read.Scan> listNonEmptyScans(
      Snapshot snapshot, List<Dependency> targets, byte[] startKey) {
    Comparator<byte[]> keyOrder = Arrays::compareUnsigned;
    List<Read.Scan> scans = new ArrayList<>();
    for (Dependency target : targets) {
      byte[] prefix = Keys.encode(target.getSourceId(), target.getTargetId());
      byte[] versionPrefix = Keys.append(prefix, target.getTargetVersion());
      int partition = snapshot.catalog().getPartition(target.getTargetId());
      BiConsumer<byte[], byte[]> scanAdder =
          (from, to) ->
              scans.add(
                  new Read.Scan(
                      partition,
                      Table.DEPENDENCIES_BY_TARGET,
                      Comparators.max(from, startKey, keyOrder),
                      to,
                      1,
                      false));
      scanAdder.accept(prefix, versionPrefix);
      scanAdder.accept(Keys.getPrefixEnd(versionPrefix), Keys.getPrefixEnd(prefix));
    }
    scans.removeIf(scan -> keyOrder.compare(scan.from(), scan.to()) >= 0);
    scans.sort(Comparator.comparing(Read.Scan::from, keyOrder));
    List<List<Row>> answers =
        snapshot.readRows(scans.stream().map(scan -> new Read.Truncated(scan, 1)).toList());
    return IntStream.range(0, scans.size())
        .filter(index -> !answers.get(index).isEmpty())
        .mapToObj(scans::get)
        .toList();
  }
}
