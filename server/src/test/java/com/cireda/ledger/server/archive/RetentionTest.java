package com.cireda.ledger.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.archive.wire.ArchiveCheckpoint;
import com.cireda.ledger.server.archive.wire.ArchiveEntry;
import com.cireda.ledger.server.archive.wire.ArchiveHead;
import com.cireda.ledger.server.gateway.auth.ClusterSecret;
import com.cireda.ledger.server.replica.EntryControls;
import com.cireda.ledger.server.topology.Topology;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive that keeps two weeks, with one entry in each segment. */
class RetentionTest {
  private static final long DAY = TimeUnit.DAYS.toMicros(1);

  @TempDir Path directory;

  private final List<ArchiveEntry> entries = new ArrayList<>();
  private Archive archive;
  private ArchiveHead head = ArchiveHead.getDefaultInstance();

  @BeforeEach
  void createArchive() throws IOException, GeneralSecurityException {
    archive =
        new Archive(
            Files.createDirectory(directory.resolve("archive")).toString(),
            Files.writeString(directory.resolve("key"), ArchiveKeys.generateKey()));
    entries.add(ArchiveEntry.newBuilder().setIndex(1).setSystemTime(7000 * DAY).build());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void theLastTwoWeeksStayRestorable(int seed) throws Exception {
    var random = new Random(seed);
    appendEntry(DAY, createCheckpoint(0), false);
    for (int count = 0; count < 60; count++) {
      appendEntry(
          DAY + random.nextLong(DAY),
          random.nextBoolean()
              ? createCheckpoint(Math.min(random.nextInt(3), count))
              : ArchiveCheckpoint.getDefaultInstance(),
          random.nextInt(5) == 0);
      for (ArchiveEntry entry : entries) {
        if (entry.getSystemTime() >= head.getLastSystemTime() - 14 * DAY) {
          assertRestorable(entry);
        }
      }
    }

    assertThat(countGenerations("files")).isBetween(3L, 5L);
    assertThat(countGenerations("log")).isBetween(3L, 6L);
    assertThatThrownBy(() -> RestorePlan.read(archive, OptionalLong.of(7010 * DAY)))
        .hasMessageContaining("its earliest time is");
  }

  @ParameterizedTest
  @ValueSource(strings = {"files/0001.jpg", "files/.snapshot/a", "log/000017/a.log"})
  void anotherProgramsFileIsNotDeleted(String name) throws Exception {
    Path file = directory.resolve("archive").resolve(name);
    Files.createDirectories(file.getParent());
    Files.createFile(file);

    appendEntry(DAY, createCheckpoint(0), false);

    assertThat(file).exists();
  }

  @Test
  void aJumpOfTheClockLeavesTheTimeBeforeItRestorable() throws Exception {
    for (int day = 0; day < 30; day++) {
      appendEntry(DAY, createCheckpoint(0), false);
    }
    ArchiveEntry lastBeforeJump = entries.getLast();

    appendEntry(1000 * DAY, createCheckpoint(0), false);
    for (int count = 0; count < 5; count++) {
      appendEntry(1, createCheckpoint(0), false);
    }
    appendEntry(15 * DAY, createCheckpoint(0), false);

    assertRestorable(lastBeforeJump);
  }

  @Test
  void aCheckpointWhoseGenerationHasExpiredIsNotPublished() throws Exception {
    ArchiveCheckpoint stale = createCheckpoint(0);
    for (int day = 0; day < 40; day++) {
      appendEntry(DAY, createCheckpoint(0), false);
    }

    appendEntry(
        DAY,
        createCheckpoint(0).toBuilder()
            .setGeneration(stale.getGeneration())
            .clearFiles()
            .addAllFiles(stale.getFilesList())
            .build(),
        false);

    assertRestorable(entries.getLast());
  }

  @Test
  void aRestoreReadsOnlyTheLaterSegmentsThatChangeAccess() throws Exception {
    appendEntry(1, createCheckpoint(0), false);
    ArchiveEntry restored = entries.getLast();
    appendEntry(1, createCheckpoint(0), false);
    appendEntry(1, createCheckpoint(0), false);
    appendEntry(1, createCheckpoint(0), true);
    appendEntry(1, createCheckpoint(0), false);
    Files.delete(directory.resolve("archive").resolve(head.getSegmentName()));

    assertRestorable(restored);
  }

  @Test
  void aWriterDoesNotReplaceAnotherHead() throws Exception {
    appendEntry(1, createCheckpoint(0), false);
    ArchiveHead stale = head;
    appendEntry(1, createCheckpoint(0), false);
    ArchiveHead newest = head;
    head = stale;

    assertThatThrownBy(() -> appendEntry(1, createCheckpoint(0), false))
        .hasMessageContaining("replaced by another writer");
    assertThat(archive.findHead().orElseThrow().getSegmentName())
        .isEqualTo(newest.getSegmentName());
  }

  @Test
  void aSecretThatWasReplacedAfterTheRestoredTimeIsRefused() throws Exception {
    appendEntry(1, createCheckpoint(0), false);
    ArchiveEntry restored = entries.getLast();
    Topology topology =
        new Topology(1, List.of(), List.of(), null, List.of(), List.of())
            .withSecretFingerprint(new ClusterSecret("old").computeFingerprint())
            .withSecretFingerprint(new ClusterSecret("new").computeFingerprint());
    ArchiveEntry replacement =
        restored.toBuilder()
            .setIndex(restored.getIndex() + 1)
            .setSystemTime(restored.getSystemTime() + 1)
            .setControl(ByteString.copyFrom(EntryControls.encode(topology)))
            .build();
    var _ =
        new SegmentWriter(archive, 2)
            .writeSegment(
                head, List.of(restored, replacement), ArchiveCheckpoint.getDefaultInstance());

    RestorePlan plan = RestorePlan.read(archive, OptionalLong.of(restored.getSystemTime()));
    plan.requireCurrentSecret("new");
    assertThatThrownBy(() -> plan.requireCurrentSecret("old")).hasMessageContaining("was replaced");
  }

  private void assertRestorable(ArchiveEntry entry) throws Exception {
    RestorePlan plan = RestorePlan.read(archive, OptionalLong.of(entry.getSystemTime()));
    assertThat(plan.verifyFiles(archive).byteCount()).isOne();
    var indexes = new ArrayList<Long>();
    for (String name : plan.segmentNames()) {
      archive.readSegment(name).getEntriesList().forEach(read -> indexes.add(read.getIndex()));
    }
    assertThat(indexes).contains(plan.checkpoint().getMinIndex(), entry.getIndex());
    assertThat(plan.readLaterAccess(archive).changesByTime().values())
        .map(CatalogChange::toByteString)
        .isEqualTo(
            entries.stream()
                .filter(later -> later.getIndex() > entry.getIndex() && later.hasBroadcast())
                .map(ArchiveEntry::getBroadcast)
                .toList());
  }

  /**
   * Its one file is the same each time, and its oldest store lacks {@code lagEntryCount} entries.
   */
  private ArchiveCheckpoint createCheckpoint(int lagEntryCount) throws Exception {
    ArchiveEntry last = entries.getLast();
    int generation = Generations.computeNumber(last.getSystemTime());
    String partName = Archive.formatPartName(generation, "table", 0);
    if (!archive.hasObject(partName)) {
      archive.writeObject(partName, new byte[1]);
    }
    return ArchiveCheckpoint.newBuilder()
        .setGeneration(generation)
        .setMinIndex(last.getIndex() - lagEntryCount)
        .setIndex(last.getIndex())
        .setSystemTime(last.getSystemTime())
        .addFiles(ArchiveCheckpoint.StoreFile.newBuilder().setName("file").addPartNames(partName))
        .build();
  }

  private void appendEntry(long delayMicros, ArchiveCheckpoint checkpoint, boolean changesAccess)
      throws Exception {
    ArchiveEntry previous = entries.getLast();
    var entry =
        ArchiveEntry.newBuilder()
            .setIndex(previous.getIndex() + 1)
            .setSystemTime(previous.getSystemTime() + delayMicros);
    if (changesAccess) {
      entry.setBroadcast(
          CatalogChange.newBuilder()
              .setCredential(Credential.newBuilder().setId("user-" + entry.getIndex()))
              .build()
              .toByteString());
    }
    entries.add(entry.build());
    head =
        new SegmentWriter(archive, 2)
            .writeSegment(head, List.of(previous, entry.build()), checkpoint);
    archive.deleteExpired(head);
  }

  private long countGenerations(String kind) throws Exception {
    try (Stream<Path> generations = Files.list(directory.resolve("archive").resolve(kind))) {
      return generations.count();
    }
  }
}
