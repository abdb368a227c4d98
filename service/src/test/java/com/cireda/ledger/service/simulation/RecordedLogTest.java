package com.cireda.ledger.service.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.catalog.CacheSizes;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.chart.SnapshotThresholds;
import com.cireda.ledger.engine.partition.Partition;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Slice;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replays logs that released engine versions recorded, and expects the rows that those wrote. A
 * failure means that this build would decide old entries differently: see docs/development.md.
 */
class RecordedLogTest {
  private static final int MIN_LOG_COUNT = 6;
  private static final int MAX_SEED_COUNT = 100;

  /** A seed after the first few is recorded only if it adds one of these. */
  private static final List<String> RECORDED_SITUATIONS =
      List.of(
          "action on a fact under a prefix retraction",
          "facts routed by the catalog",
          "memo applied",
          "memo rejected",
          "sync that passes a slice");

  // How an entry's catalog change is stored. Every log repeats the one with the drug table.
  private static final int NO_CHANGE = 0;
  private static final int NEW_CHANGE = 1;
  private static final int REPEATED_CHANGE = 2;

  /** The catalog changes that the file has in full so far. */
  private final List<CatalogChange> storedChanges = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "engine-1.log.gz",
        "engine-2.log.gz",
        "engine-3.log.gz",
        "engine-4.log.gz",
        "engine-5.log.gz"
      })
  void replayWritesTheRecordedRows(String fileName) throws Exception {
    try (InputStream resource = getClass().getResourceAsStream(fileName);
        var input = new DataInputStream(new GZIPInputStream(resource))) {
      int logCount = input.readInt();
      assertThat(logCount).isPositive();
      for (int logIndex = 0; logIndex < logCount; logIndex++) {
        List<SimulatedLog.Entry> entries = readEntries(input);
        assertThat(computeDigest(replayEntries(entries)))
            .as("digest of the rows of log %d in %s", logIndex, fileName)
            .isEqualTo(input.readUTF());
      }
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "recordedLog.outputFile", matches = ".+")
  void recordLogs() throws Exception {
    Path outputFile = Path.of(System.getProperty("recordedLog.outputFile"));
    var missingSituations = new TreeSet<>(RECORDED_SITUATIONS);
    var logs = new ByteArrayOutputStream();
    int logCount = 0;
    for (long seed = 0; seed < MIN_LOG_COUNT || !missingSituations.isEmpty(); seed++) {
      assertThat(seed).as("seeds without %s", missingSituations).isLessThan(MAX_SEED_COUNT);
      var coverage = new Coverage();
      var simulation = new Simulation(seed, coverage);
      List<String> rows = simulation.run();
      if (missingSituations.removeAll(coverage.getCounts().keySet()) || seed < MIN_LOG_COUNT) {
        var output = new DataOutputStream(logs);
        writeEntries(simulation.listEntries(), output);
        output.writeUTF(computeDigest(rows));
        logCount++;
      }
    }
    try (var output =
        new DataOutputStream(
            new GZIPOutputStream(
                Files.newOutputStream(outputFile, StandardOpenOption.CREATE_NEW)))) {
      output.writeInt(logCount);
      logs.writeTo(output);
    }
  }

  /** The first entry is the log's initial position. */
  private static List<String> replayEntries(List<SimulatedLog.Entry> entries) {
    var catalogStore = new InMemoryStore();
    int partitionCount = SimulatedNode.PARTITION_COUNT;
    var catalog =
        new Catalog(
            catalogStore,
            entries.getFirst().position(),
            partitionCount,
            SimulatedNode::compileBundle,
            new CacheSizes(1L << 30));
    var stores = IntStream.range(0, partitionCount).mapToObj(_ -> new InMemoryStore()).toList();
    var partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(number ->
                new Partition(
                    number,
                    16 << 10,
                    new SnapshotThresholds(0, 0, 0),
                    new InMemoryMemberCache(),
                    stores.get(number)))
            .toList();
    for (SimulatedLog.Entry entry : entries.subList(1, entries.size())) {
      long time = entry.position().systemTime();
      if (entry.catalogChange() != null) {
        catalog.applyChange(time, entry.catalogChange(), catalogStore);
        catalogStore.commit();
      }
      catalog.advancePosition(entry.position());
      // The stores commit together, so that imports read the preceding index.
      entry
          .slices()
          .forEach((number, slice) -> {
            List<List<Row>> importedRows =
                Partition.listImports(catalog, time, slice).stream()
                    .map(read -> read.execute(stores.get(read.partition())))
                    .toList();
            partitions
                .get(number)
                .applySlice(catalog, time, slice, importedRows, stores.get(number));
          });
      stores.forEach(InMemoryStore::commit);
    }
    var rows = new ArrayList<>(catalogStore.dumpRows());
    stores.forEach(store -> rows.addAll(store.dumpRows()));
    // The name that the table had when version 1 was recorded.
    rows.replaceAll(row -> row.replaceFirst("^LEGACY_CHARTS", "CHARTS"));
    return rows;
  }

  private void writeEntries(List<SimulatedLog.Entry> entries, DataOutputStream output)
      throws IOException {
    output.writeInt(entries.size());
    for (SimulatedLog.Entry entry : entries) {
      output.writeLong(entry.position().systemTime());
      CatalogChange change = entry.catalogChange();
      if (change == null) {
        output.writeByte(NO_CHANGE);
      } else if (storedChanges.contains(change)) {
        output.writeByte(REPEATED_CHANGE);
        output.writeInt(storedChanges.indexOf(change));
      } else {
        output.writeByte(NEW_CHANGE);
        change.writeDelimitedTo(output);
        storedChanges.add(change);
      }
      output.writeInt(entry.slices().size());
      for (var slice : entry.slices().entrySet()) {
        output.writeInt(slice.getKey());
        slice.getValue().writeDelimitedTo(output);
      }
    }
  }

  private List<SimulatedLog.Entry> readEntries(DataInputStream input) throws IOException {
    var entries = new ArrayList<SimulatedLog.Entry>();
    for (int entryCount = input.readInt(); entries.size() < entryCount; ) {
      var position = new Position(entries.size(), input.readLong());
      CatalogChange change =
          switch (input.readByte()) {
            case NO_CHANGE -> null;
            case REPEATED_CHANGE -> storedChanges.get(input.readInt());
            default -> {
              storedChanges.add(CatalogChange.parseDelimitedFrom(input));
              yield storedChanges.getLast();
            }
          };
      var slices = new TreeMap<Integer, Slice>();
      for (int sliceCount = input.readInt(); slices.size() < sliceCount; ) {
        slices.put(input.readInt(), Slice.parseDelimitedFrom(input));
      }
      entries.add(new SimulatedLog.Entry(position, slices, change));
    }
    return entries;
  }

  private static String computeDigest(List<String> rows) throws NoSuchAlgorithmException {
    return HexFormat.of()
        .formatHex(
            MessageDigest.getInstance("SHA-256").digest(String.join("\n", rows).getBytes(UTF_8)));
  }
}
