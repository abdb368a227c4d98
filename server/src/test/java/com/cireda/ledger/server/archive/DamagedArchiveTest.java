package com.cireda.ledger.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.ArchiveProgress;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.archive.wire.ArchiveCheckpoint;
import com.cireda.ledger.server.archive.wire.ArchiveEntry;
import com.cireda.ledger.server.archive.wire.ArchiveHead;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.server.transport.wire.NodeReport.ArchiveState;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.store.WriteSet;
import com.cireda.ledger.testing.KnownIssue;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive with one entry in each segment, whose store loses or rewinds objects. */
class DamagedArchiveTest {
  private static final long MINUTE = TimeUnit.MINUTES.toMicros(1);
  private static final long START_TIME = TimeUnit.DAYS.toMicros(7000);

  @TempDir Path directory;
  private Path root;
  private Archive archive;
  private ArchiveHead head = ArchiveHead.newBuilder().setHistoryId("history").build();

  @BeforeEach
  void createArchive() throws Exception {
    root = Files.createDirectory(directory.resolve("archive"));
    archive =
        new Archive(
            root.toString(),
            Files.writeString(directory.resolve("key"), ArchiveKeys.generateKey()));
    appendCheckpoint("first", Map.of("data", new byte[1]));
  }

  @Test
  void aPausedWritersHeadLosesNoLaterSegment() throws IOException {
    ArchiveHead common = head;
    appendEntries(1);
    ArchiveHead paused = head;
    Path pausedSegment =
        Files.move(root.resolve(paused.getSegmentName()), directory.resolve("segment"));
    archive.writeHead(common);
    head = common;
    appendEntries(3);

    Files.move(pausedSegment, root.resolve(paused.getSegmentName()));
    archive.writeHead(paused);

    assertThat(readLatestPlan().systemTime()).isEqualTo(head.getLastSystemTime());
    assertThat(archive.findHead()).contains(head);
    head = paused;
    assertThatThrownBy(() -> appendEntries(1)).hasMessageContaining("replaced by another writer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriterReplacesAMissingOrAlteredHead(boolean isMissing) throws IOException {
    appendEntries(2);
    Files.delete(root.resolve("head"));
    if (!isMissing) {
      Files.writeString(root.resolve("head"), "altered");
    }

    appendEntries(1);

    assertThat(readLatestPlan().systemTime()).isEqualTo(head.getLastSystemTime());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreWarnsOfADamagedHeadAndUsesItsCopy(boolean isMissing) throws Exception {
    appendEntries(2);
    Files.delete(root.resolve("head"));
    if (!isMissing) {
      Files.writeString(root.resolve("head"), "altered");
    }

    RestorePlan.Download download = readLatestPlan().verifyFiles(archive);

    assertThat(download.plan().head()).isEqualTo(head);
    assertThat(download.plan().systemTime()).isEqualTo(head.getLastSystemTime());
    assertThat(download.warnings()).singleElement().asString().contains("object head is");
    Path otherKey = Files.writeString(directory.resolve("other"), ArchiveKeys.generateKey());
    assertThatThrownBy(
            () -> RestorePlan.read(new Archive(root.toString(), otherKey), OptionalLong.empty()))
        .hasMessageContaining("object head is");
  }

  @Test
  void theTimesBeforeADamagedSegmentStayRestorable() throws Exception {
    appendEntries(2);
    long intactTime = head.getLastSystemTime();
    appendEntries(1);
    String damagedName = head.getSegmentName();
    appendEntries(2);
    Files.delete(root.resolve(damagedName));

    assertThat(RestorePlan.read(archive, OptionalLong.of(intactTime)).segmentNames()).hasSize(3);
    assertThatThrownBy(this::readLatestPlan)
        .hasMessageContaining(damagedName + " is missing")
        .hasMessageContaining(Transactions.formatTime(intactTime));
    assertThatThrownBy(() -> ArchiveAudit.auditObjects(archive, head, ArchiveClock.SYSTEM))
        .hasMessageContaining(damagedName);
  }

  @Test
  void aDamagedLaterSegmentWithAnAccessChangeIsOnlyAWarning() throws Exception {
    appendEntries(2);
    long intactTime = head.getLastSystemTime();
    CatalogChange change =
        CatalogChange.newBuilder().setCredential(Credential.newBuilder().setId("tablet")).build();
    head =
        new SegmentWriter(archive, 2)
            .writeSegment(
                head,
                List.of(
                    createEntry(head.getLastIndex()),
                    createEntry(head.getLastIndex() + 1).toBuilder()
                        .setBroadcast(change.toByteString())
                        .build()),
                ArchiveCheckpoint.getDefaultInstance());
    String damagedName = head.getSegmentName();
    appendEntries(2);
    Files.delete(root.resolve(damagedName));

    RestorePlan plan = RestorePlan.read(archive, OptionalLong.of(intactTime));

    assertThat(plan.segmentNames()).hasSize(3);
    assertThat(plan.verifyFiles(archive).warnings())
        .singleElement()
        .asString()
        .contains(damagedName, "lacks the access changes after");
    assertThatThrownBy(() -> plan.readLaterAccess(archive)).hasMessageContaining(damagedName);
  }

  @Test
  @KnownIssue(value = "RC2", failure = "no complete checkpoint yet")
  void theWritesDuringTheFirstCheckpointAreRestorable() throws IOException {
    StoreDirectory.deleteRecursively(root);
    Files.createDirectory(root);
    head = ArchiveHead.getDefaultInstance();
    appendEntries(3);

    assertThatCode(this::readLatestPlan).doesNotThrowAnyException();
  }

  /** Release 0.4.0 uploaded such a file, whose objects decrypt. */
  @ParameterizedTest
  @ValueSource(strings = {".sst", "MANIFEST"})
  void aRestoreSkipsACheckpointWithADamagedFile(String namePart) throws Exception {
    Path files = directory.resolve("checkpoint");
    try (var engine = new StorageEngine(64 << 20, 1, () -> {}, directory.resolve("lib"));
        Store store = engine.createStore(directory.resolve("store"))) {
      var writes = new WriteSet();
      writes.put(Table.EVENTS, new byte[1], new byte[100]);
      store.commit(new Position(1, 1), writes);
      store.createCheckpoint(files);
    }
    appendStore("intact", files);
    long intactTime = readLatestPlan().checkpoint().getSystemTime();
    Path damaged =
        Iterables.find(
            StoreDirectory.listFiles(files),
            file -> file.getFileName().toString().contains(namePart));
    byte[] content = Files.readAllBytes(damaged);
    content[10] ^= 1;
    Files.write(damaged, content);
    appendStore("damaged", files);

    RestorePlan.Download download = readLatestPlan().verifyFiles(archive);

    assertThat(download.plan().checkpoint().getSystemTime()).isEqualTo(intactTime);
    assertThat(download.plan().systemTime()).isEqualTo(head.getLastSystemTime());
    assertThat(download.warnings()).singleElement().asString().contains(namePart);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneObjectInAMountPointIsNoArchive(boolean isHead) throws IOException {
    appendEntries(3);
    var probe = new StoreProbe(archive, "history", root.toString());
    ArchiveProgress progress = probe.advanceProgress(ArchiveProgress.getDefaultInstance(), head, 0);
    assertThat(probe.probeStore(progress).state()).isEqualTo(ArchiveState.CURRENT);
    Path volume = Files.move(root, directory.resolve("volume"));
    String name = isHead ? "head" : head.getSegmentName();
    Files.createDirectories(root.resolve(name).getParent());
    Files.copy(volume.resolve(name), root.resolve(name));

    assertThat(probe.probeStore(progress).state()).isEqualTo(ArchiveState.LOST);
    assertThat(new StoreProbe(archive, "history", "another URL").probeStore(progress).state())
        .isEqualTo(ArchiveState.NEW);
  }

  @ParameterizedTest
  @CsvSource({
    "CURRENT CURRENT LOST, n2", "CURRENT NO_ARCHIVE NEW, n1", "NEW NEW NO_ARCHIVE, n2",
    "NEW LOST NEW, none", "FAILED NEW NEW, none", "UNCHECKED NEW NEW, none"
  })
  void theWriterHasTheArchiveUnlessNoNodeMayHaveIt(String states, String expectedId) {
    var reports = new ArrayList<NodeReport>();
    for (String state : Splitter.on(' ').split(states)) {
      reports.add(
          NodeReport.newBuilder()
              .setNodeId("n" + (reports.size() + 1))
              .setArchiveState(ArchiveState.valueOf(state))
              .build());
    }
    assertThat(WriterSelection.selectWriter(reports, true).orElse("none")).isEqualTo(expectedId);
  }

  private RestorePlan readLatestPlan() throws IOException {
    return RestorePlan.read(archive, OptionalLong.empty());
  }

  private void appendStore(String id, Path files) throws IOException {
    var contentsByName = new HashMap<String, byte[]>();
    for (Path file : StoreDirectory.listFiles(files)) {
      contentsByName.put(file.getFileName().toString(), Files.readAllBytes(file));
    }
    appendCheckpoint(id, contentsByName);
  }

  private void appendCheckpoint(String id, Map<String, byte[]> contentsByName) throws IOException {
    long index = Math.max(1, head.getLastIndex());
    int generation = Generations.computeNumber(START_TIME);
    var checkpoint =
        ArchiveCheckpoint.newBuilder()
            .setPartitionCount(1)
            .setGeneration(generation)
            .setMinIndex(index)
            .setIndex(index)
            .setSystemTime(createEntry(index).getSystemTime());
    for (Map.Entry<String, byte[]> file : contentsByName.entrySet()) {
      String partName = Archive.formatPartName(generation, id + file.getKey(), 0);
      archive.writeObject(partName, file.getValue());
      checkpoint.addFilesBuilder().setName(file.getKey()).addPartNames(partName);
    }
    appendSegment(checkpoint.build());
  }

  private void appendEntries(int count) throws IOException {
    for (int index = 0; index < count; index++) {
      appendSegment(ArchiveCheckpoint.getDefaultInstance());
    }
  }

  private void appendSegment(ArchiveCheckpoint checkpoint) throws IOException {
    long index = Math.max(1, head.getLastIndex());
    head =
        new SegmentWriter(archive, 2)
            .writeSegment(head, List.of(createEntry(index), createEntry(index + 1)), checkpoint);
  }

  private static ArchiveEntry createEntry(long index) {
    return ArchiveEntry.newBuilder()
        .setIndex(index)
        .setSystemTime(START_TIME + index * MINUTE)
        .build();
  }
}
