package com.cireda.ledger.log.node;

import static com.cireda.ledger.log.node.Entries.createEntry;
import static com.cireda.ledger.log.node.Entries.createFiller;
import static com.cireda.ledger.log.node.Entries.createIncrement;
import static com.cireda.ledger.log.node.Entries.readTexts;
import static com.cireda.ledger.log.node.Entries.truncateThrough;
import static com.cireda.ledger.log.node.Entries.writeEntries;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.state.Segment;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedFileTest {
  private static final String SNAPSHOT_REGEX = "snapshot\\.[1-9]\\d*_\\d+";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void emptyMetadataFilesOnEveryVoterLoseNothing(int voterCount) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, voterCount, voterCount).startAll()) {
      int[] nodes = IntStream.range(0, voterCount).toArray();
      // The restart closes the first segment, so that the truncation deletes it.
      cluster.crashNodes(nodes);
      long truncatedIndex =
          cluster.startAll().getLog(0).submit(createIncrement("cursor", 0)).join().index();
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 50);
      Arrays.stream(nodes).forEach(node -> truncateThrough(cluster.getLog(node), truncatedIndex));
      cluster.crashNodes(nodes);
      for (int node : nodes) {
        for (String regex :
            List.of(
                "raft-meta",
                "raft-meta.conf",
                SNAPSHOT_REGEX + ".md5",
                "identity",
                "voters",
                "commit.*")) {
          Files.write(cluster.findFile(node, regex), new byte[0]);
        }
      }

      assertThat(readTexts(cluster.startAll().getLog(0), truncatedIndex + 1)).isEqualTo(expected);
      assertThat(cluster.getLog(0).submit(createIncrement("cursor", 1)).join().admitted()).isTrue();
    }
  }

  @Test
  void intactLogsThatWereSetAsideAreUsedAgain() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 50);
      cluster.waitUntilEveryNodeHasASegment();
      cluster.crashNodes(0, 1, 2);
      for (int node = 0; node < 3; node++) {
        Files.write(cluster.findFile(node, "raft-meta"), new byte[0]);
        Path root = cluster.getDirectory(node);
        Files.move(
            root.resolve("raft"), Files.createDirectory(root.resolve("damaged")).resolve("raft-1"));
      }

      assertThat(readTexts(cluster.startAll().getLog(0), 1)).isEqualTo(expected);
    }
  }

  @Test
  void repairThatFailsRepeatedlyKeepsOneCopyOfTheSegment() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, 1).startAll()) {
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 50);
      cluster.crashNodes(0);
      ReturningVoterTest.appendTornEntry(cluster, 0);
      Path obstacle = Path.of(cluster.findFile(0, "log_inprogress_\\d+") + ".pending", "child");
      Files.createDirectories(obstacle);
      cluster.startNodes(0);
      cluster.waitUntilWaitingFor(0, "the log's storage to work again");

      Files.delete(obstacle);

      assertThat(readTexts(cluster.getLog(0), 1)).isEqualTo(expected);
      assertThat(DurableFiles.listFiles(cluster.getDirectory(0).resolve("damaged"))).hasSize(1);
    }
  }

  /** A directory can be opened, and each read of it fails. */
  @ParameterizedTest
  @ValueSource(strings = {"raft-meta", "log_inprogress_\\d+"})
  void readErrorDiscardsNothing(String regex) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 50);
      cluster.waitUntilEveryNodeHasASegment();
      cluster.crashNodes(0, 1, 2);
      var files = new ArrayList<Path>();
      for (int node = 0; node < 3; node++) {
        files.add(cluster.findFile(node, regex));
        Files.move(files.getLast(), directory.resolve("intact-" + node));
        Files.createSymbolicLink(
            files.getLast(), Files.createDirectories(directory.resolve("unreadable")));
      }

      cluster.startNodes(0, 1, 2);

      for (int node = 0; node < 3; node++) {
        cluster.waitUntilWaitingFor(node, "the log's storage to work again");
        assertThat(cluster.getDirectory(node).resolve("damaged")).doesNotExist();
        Files.move(
            directory.resolve("intact-" + node), files.get(node), StandardCopyOption.ATOMIC_MOVE);
      }
      assertThat(readTexts(cluster.getLog(0), 1)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void voterThatCutItsLogCountsAsHavingLostIt(boolean hasCommitMark) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 50);
      cluster.crashNodes(2);
      writeEntries(cluster.getLog(0), "lost", 1);
      cluster.crashNodes(0, 1);
      cluster.wipeDisk(1);
      cluster.damageEntry(0, "lost0");
      if (!hasCommitMark) {
        Files.delete(cluster.findFile(0, "commit.*"));
      }
      cluster.startNodes(0);
      cluster.waitUntilWaitingFor(0, "a reply from");
      cluster.crashNodes(0);

      cluster.startNodes(0, 1, 2);

      cluster.waitUntilWaitingFor(2, "the disks of log voters [n0, n1]");
      cluster.getLog(0).vouchForDisk();
      assertThat(readTexts(cluster.getLog(1), 1)).isEqualTo(expected);
    }
  }

  @Test
  void failedWriteOfTheTermKeepsItsFileAndRestartsTheSession() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 50);
      int leader = cluster.findLeader();
      for (int follower : List.of((leader + 1) % 3, (leader + 2) % 3)) {
        for (String name : List.of("raft-meta.tmp", "raft-meta.pending")) {
          Files.createSymbolicLink(
              cluster.findFile(follower, "raft-meta").resolveSibling(name), Path.of("/dev/full"));
        }
      }
      cluster.crashNodes(leader);
      cluster.startNodes(leader);

      assertThat(readTexts(cluster.getLog(leader), 1)).isEqualTo(expected);
      cluster.waitUntilHealthy();
      for (int node = 0; node < 3; node++) {
        cluster.crashNodes(node);
        assertThat(cluster.findFile(node, "raft-meta")).content().contains("term=");
      }
    }
  }

  /** After a failed sync, only a write to another file brings the cached pages to the disk. */
  @Test
  void openSegmentIsWrittenAgainBeforeASessionUsesIt() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, 1).startAll()) {
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 50);
      cluster.crashNodes(0);
      Path former =
          Files.createLink(directory.resolve("former"), cluster.findFile(0, "log_inprogress_\\d+"));

      assertThat(readTexts(cluster.startAll().getLog(0), 1)).isEqualTo(expected);
      cluster.crashNodes(0);
      Files.write(former, new byte[(int) Files.size(former)]);

      assertThat(readTexts(cluster.startAll().getLog(0), 1)).isEqualTo(expected);
    }
  }

  @Test
  void flippedBitInTheKnownVotersDoesNotOutrankALaterChange() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4, 3).startAll()) {
      Path file = cluster.getDirectory(1).resolve("voters");
      TestCluster.waitUntil("the voters are saved", () -> Files.exists(file));
      cluster.crashNodes(1);
      Matcher term =
          Pattern.compile("\\x1a[\\x02-\\x08]\\x08")
              .matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
      assertThat(term.find()).isTrue();
      TestCluster.flipBit(file, term.end());
      cluster.startNodes(1);
      cluster.waitUntilHealthy();

      cluster.getLog(0).setVoters(cluster.getPeers(0, 1, 3));

      TestCluster.waitUntil(
          "n1 knows the new voters",
          () -> cluster.getLog(1).getStatus().voters().equals(cluster.getPeers(0, 1, 3)));
    }
  }

  @Test
  void leaderThatCannotReadAnOldSegmentLetsAnotherVoterRebuildAnEmptyOne() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      String filler = createFiller(3 << 20);
      for (int i = 0; i < 14; i++) {
        cluster.getLog(0).submit(createEntry(i + filler)).join();
      }
      int leader = cluster.findLeader();
      int follower = (leader + 1) % 3;
      cluster.crashNodes(follower);
      cluster.wipeDisk(follower);
      Path segmentDirectory = cluster.findFile(leader, "raft-meta").resolveSibling(".");
      List<Path> files =
          Segment.listSegments(segmentDirectory).stream()
              .map(Segment::file)
              .filter(file -> file.toFile().length() > 2 << 20)
              .toList();
      TestCluster.flipBit(files.get(1), 2 << 20);

      cluster.startNodes(follower);

      cluster.waitUntilHealthy();
      assertThat(readTexts(cluster.getLog(follower), 1).size()).isEqualTo(14);
    }
  }

  @Test
  void logThatStaysUnreadableIsRebuiltWhileTheOtherVotersCommit() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 50);
      cluster.waitUntilEveryNodeHasASegment();
      cluster.crashNodes(2);
      Path segment = cluster.findFile(2, "log_inprogress_\\d+");
      Files.delete(segment);
      Files.createSymbolicLink(segment, Files.createDirectory(directory.resolve("unreadable")));

      cluster.startNodes(2);

      cluster.waitUntilHealthy();
      assertThat(readTexts(cluster.getLog(2), 1)).isEqualTo(expected);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void soleVoterWritesItsCommitMarkSynchronously() throws Exception {
    int dataSyncFlag = 0x1000;
    try (TestCluster cluster = new TestCluster(directory, 1, 1).startAll()) {
      cluster.getLog(0).submitBarrier().join();
      File mark = cluster.findFile(0, "commit.*").toFile().getCanonicalFile();
      int flags = 0;
      for (Path descriptor : DurableFiles.listFiles(Path.of("/proc/self/fd"))) {
        if (descriptor.toFile().getCanonicalFile().equals(mark)) {
          String line =
              Files.readAllLines(Path.of("/proc/self/fdinfo").resolve(descriptor.getFileName()))
                  .get(1);
          flags = Integer.parseInt(line.substring("flags:".length()).strip(), 8);
        }
      }

      assertThat(flags & dataSyncFlag).as("O_DSYNC").isNotZero();
    }
  }
}
