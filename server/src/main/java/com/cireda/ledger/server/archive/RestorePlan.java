package com.cireda.ledger.server.archive;

import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.server.archive.wire.ArchiveCheckpoint;
import com.cireda.ledger.server.archive.wire.ArchiveEntry;
import com.cireda.ledger.server.archive.wire.ArchiveHead;
import com.cireda.ledger.server.archive.wire.ArchiveSegment;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.service.transaction.Transactions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a restore to one system time reads from an archive.
 *
 * @param segmentNames oldest first, with every entry from the checkpoint through {@code systemTime}
 * @param head the archive's newest
 * @param warnings has one if the object {@code head} is damaged
 */
public record RestorePlan(
    ArchiveHead head,
    ArchiveCheckpoint checkpoint,
    List<String> segmentNames,
    long systemTime,
    List<String> warnings) {
  /**
   * What a restore reads beyond its time.
   *
   * @param changesByTime the archived changes of credentials, signing keys and access limits after
   *     the plan's time
   * @param checkpointAfterGap if a gap follows that time, the latest checkpoint, which has the
   *     access changes of the gaps before it
   */
  record LaterAccess(
      SortedMap<Long, CatalogChange> changesByTime,
      @Nullable ArchiveCheckpoint checkpointAfterGap) {}

  /**
   * Reads and so verifies the segments between the checkpoints around {@code until}, which defaults
   * to the latest restorable time.
   */
  public static RestorePlan read(Archive archive, OptionalLong until) throws IOException {
    return read(archive, until, until.orElse(Long.MAX_VALUE));
  }

  private static RestorePlan read(Archive archive, OptionalLong until, long maxCheckpointTime)
      throws IOException {
    ArchiveHead head;
    List<String> warnings = List.of();
    try {
      head = archive.readHead();
    } catch (DamagedObjectException e) {
      head = archive.recoverHead(e);
      warnings =
          List.of(
              "%s; using its copy in the newest intact segment, which ends at %s"
                  .formatted(e.getMessage(), Transactions.formatTime(head.getLastSystemTime())));
    }
    long maxTime = until.orElse(Long.MAX_VALUE);
    var names = new ArrayDeque<String>();
    ArchiveCheckpoint checkpoint = null;
    DamagedObjectException damage = null;
    long nextIndex = 0;
    long endTime = 0;
    for (String name = findLastSegment(head, maxTime); !name.isEmpty(); ) {
      ArchiveSegment segment;
      try {
        segment = archive.readSegment(name);
      } catch (DamagedObjectException e) {
        // The times before it are restorable, as those before a gap are.
        damage = e;
        checkpoint = null;
        nextIndex = 0;
        name =
            Objects.requireNonNullElse(new TreeSet<>(archive.listSegmentsAfter(0)).lower(name), "");
        continue;
      }
      List<ArchiveEntry> entries = segment.getEntriesList();
      if (entries.getLast().getIndex() != nextIndex) {
        names.clear();
        endTime = entries.getLast().getSystemTime();
      }
      nextIndex = entries.getFirst().getIndex();
      if (entries.getFirst().getSystemTime() <= maxTime) {
        names.addFirst(name);
      }
      if (checkpoint == null
          && segment.hasCheckpoint()
          && segment.getCheckpoint().getSystemTime() <= maxCheckpointTime) {
        checkpoint = segment.getCheckpoint();
      }
      if (checkpoint != null && nextIndex <= checkpoint.getMinIndex()) {
        long systemTime = until.orElse(endTime);
        if (damage != null && maxTime > endTime) {
          throw new IOException(
              "%s; the nearest earlier time that --until can restore is %s"
                  .formatted(damage.getMessage(), Transactions.formatTime(endTime)),
              damage);
        }
        if (systemTime > endTime) {
          throw new IOException(
              "the archive cannot restore %s; the nearest earlier time is %s"
                  .formatted(
                      Transactions.formatTime(systemTime), Transactions.formatTime(endTime)));
        }
        return new RestorePlan(head, checkpoint, List.copyOf(names), systemTime, warnings);
      }
      name = segment.getPreviousName();
    }
    throw damage != null
        ? damage
        : new IOException("the archive lacks the entries of its checkpoint");
  }

  private static String findLastSegment(ArchiveHead head, long maxTime) throws IOException {
    if (head.getCheckpointsCount() == 0) {
      throw new IOException("the archive has no complete checkpoint yet");
    }
    if (maxTime < head.getCheckpoints(0).getSystemTime()) {
      throw new IOException(
          "the archive cannot restore %s; its earliest time is %s"
              .formatted(
                  Transactions.formatTime(maxTime),
                  Transactions.formatTime(head.getCheckpoints(0).getSystemTime())));
    }
    return head.getCheckpointsList().stream()
        .filter(checkpoint -> checkpoint.getSystemTime() > maxTime)
        .map(ArchiveHead.Checkpoint::getSegmentName)
        .findFirst()
        .orElse(head.getSegmentName());
  }

  public String historyId() {
    return head.getHistoryId();
  }

  /** Returns the end of a later gap that no checkpoint follows, or zero. */
  public long gapEndTime() {
    return head.getGapEndTime()
            > Math.max(systemTime, head.getCheckpointsList().getLast().getSystemTime())
        ? head.getGapEndTime()
        : 0;
  }

  /** Returns the last one in the archived entries, also after {@link #systemTime}. */
  Topology decodeLatestTopology() {
    return HeadTopology.decodeTopology(head);
  }

  LaterAccess readLaterAccess(Archive archive) throws IOException {
    ArchiveHead.Checkpoint latest = head.getCheckpointsList().getLast();
    return new LaterAccess(
        AccessChanges.readChangesAfter(archive, head, systemTime),
        Math.min(head.getGapEndTime(), latest.getSystemTime()) > systemTime
            ? archive.readSegment(latest.getSegmentName()).getCheckpoint()
            : null);
  }

  String describeMissingAccess(DamagedObjectException cause) {
    return "%s; a restore lacks the access changes after %s"
        .formatted(cause.getMessage(), Transactions.formatTime(systemTime));
  }

  /** Refuses to keep the tokens of a {@code clusterSecret} that the cluster has replaced. */
  public void requireCurrentSecret(String clusterSecret) throws IOException {
    AccessChanges.requireCurrentSecret(
        decodeLatestTopology().replacedFingerprints(), clusterSecret);
  }

  /**
   * The plan whose checkpoint was downloaded.
   *
   * @param warnings the plan's, why each later checkpoint was skipped, or why later access changes
   *     are missing
   */
  public record Download(RestorePlan plan, long byteCount, List<String> warnings) {}

  /** As a restore does, but keeps no file. */
  public Download verifyFiles(Archive archive) throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("cireda-verify-");
    try {
      Download download = downloadFiles(archive, directory, /* keepsTables= */ false);
      var warnings = new ArrayList<>(download.warnings());
      try {
        var _ = readLaterAccess(archive);
      } catch (DamagedObjectException e) {
        warnings.add(describeMissingAccess(e));
      }
      return new Download(download.plan(), download.byteCount(), warnings);
    } finally {
      StoreDirectory.deleteRecursively(directory);
    }
  }

  /** Downloads the latest undamaged checkpoint from which the log reaches {@link #systemTime}. */
  Download downloadFiles(Archive archive, Path directory, boolean keepsTables)
      throws IOException, InterruptedException {
    var failures = new ArrayList<DamagedObjectException>();
    for (RestorePlan plan = this; ; ) {
      List<String> partNames = listPartNames(plan.checkpoint);
      if (failures.stream()
          .map(DamagedObjectException::getObjectName)
          .noneMatch(partNames::contains)) {
        try {
          return new Download(
              plan,
              CheckpointDownload.downloadFiles(
                  archive, plan.checkpoint.getFilesList(), directory, keepsTables),
              Stream.concat(
                      warnings.stream(),
                      failures.stream()
                          .map(failure -> failure.getMessage() + "; using an earlier checkpoint"))
                  .toList());
        } catch (DamagedObjectException e) {
          failures.add(e);
          for (int storeId = Replica.CATALOG_ID;
              storeId < checkpoint.getPartitionCount();
              storeId++) {
            StoreDirectory.deleteRecursively(directory.resolve(Replica.formatName(storeId)));
          }
        }
      }
      try {
        plan = read(archive, OptionalLong.of(systemTime), plan.checkpoint.getSystemTime() - 1);
      } catch (IOException e) {
        failures.getFirst().addSuppressed(e);
        throw failures.getFirst();
      }
    }
  }

  static List<String> listPartNames(ArchiveCheckpoint checkpoint) {
    return checkpoint.getFilesList().stream()
        .flatMap(file -> file.getPartNamesList().stream())
        .toList();
  }
}
