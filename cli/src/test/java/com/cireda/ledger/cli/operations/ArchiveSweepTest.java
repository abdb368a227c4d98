package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.acceptance.Facts;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.AtomicFiles;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.server.archive.Archive;
import com.cireda.ledger.server.archive.RestorePlan;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.testing.Polling;
import com.cireda.ledger.testing.S3Server;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Seeded faults in an archive's store and its writer. After each, a status without a warning must
 * mean an archive that restores the last write. {@code -Darchive.seed} and {@code
 * -Darchive.faultCount} run other sequences.
 */
@Order(SharedCluster.BEFORE_START)
@Tag("slow")
class ArchiveSweepTest {
  private static final Polling POLLING = new Polling(Duration.ofMillis(500), Duration.ofMinutes(3));
  private static final List<String> NODE_IDS = List.of("n1", "n2", "n3");

  /** A new segment, or the audit of this small archive, finds a fault within this time. */
  private static final Duration DETECTION_TIMEOUT = Duration.ofSeconds(90);

  private enum Fault {
    ALTERED_OBJECT,
    MISSING_OBJECT,
    MISSING_HEAD,
    LATE_HEAD,
    REPLACED_WRITER,
    UNMOUNTED_VOLUME
  }

  @TempDir Path directory;
  private final Random random = new Random(Long.getLong("archive.seed", 1));
  private final Map<String, JsonNode> answersByPath = new HashMap<>();
  private @Nullable S3Server bucket;
  private String url;
  private EmbeddedCluster cluster;
  private AdminClient admin;

  /** Each node has its own mount point of the volume. */
  @Test
  void aDirectoryRestoresWhatItsStatusClaims() throws IOException {
    url = Files.createDirectory(directory.resolve("volume")).toString();
    var settings = new ArrayList<String>();
    for (String nodeId : NODE_IDS) {
      settings.add(
          "--set=%s.archiveUrl=%s"
              .formatted(nodeId, Files.createSymbolicLink(getMountPoint(nodeId), Path.of(url))));
    }
    runSweep(settings, EnumSet.allOf(Fault.class));
  }

  @Test
  void aBucketRestoresWhatItsStatusClaims() throws IOException {
    try (var server = new S3Server(directory.resolve("s3"))) {
      bucket = server;
      url = server.createBucket();
      runSweep(
          List.of("--set=archiveUrl=" + url),
          EnumSet.complementOf(EnumSet.of(Fault.UNMOUNTED_VOLUME)));
    }
  }

  private void runSweep(List<String> settings, Set<Fault> faultKinds) throws IOException {
    runCommand("cluster", "archive", "create-key", directory.resolve("key")).requireSuccess();
    try (var original = new EmbeddedCluster(directory.resolve("original"))) {
      cluster = original;
      var arguments =
          new ArrayList<>(
              List.of(
                  "configure",
                  "--partitions=1",
                  "--memory-budget-mib=64",
                  "--set=archiveKeyFile=" + directory.resolve("key")));
      arguments.addAll(settings);
      cluster.configureCluster(NODE_IDS.size(), arguments.toArray());
      cluster.startNodes(NODE_IDS.toArray(String[]::new));
      cluster.waitUntilHealthy();
      admin = new AdminClient(cluster.getTransport(), cluster.readConfig("n1").adminToken());
      admin.putSource("lab", Source.of("lab"));
      waitUntilRestorable(writeMember(), NODE_IDS);
      var faults = new ArrayList<>(faultKinds);
      for (int index = 0;
          index < Integer.getInteger("archive.faultCount", faults.size());
          index++) {
        if (index % faults.size() == 0) {
          Collections.shuffle(faults, random);
        }
        injectFault(faults.get(index % faults.size()));
        waitUntilRestorable(writeMember(), NODE_IDS);
      }
    }
    try (var restored = new EmbeddedCluster(directory.resolve("restored"))) {
      restored.configureCluster(1, "restore", "--archive", url, "--key", directory.resolve("key"));
      restored.startNodes("n1");
      restored.waitUntilHealthy();
      var reader = new AdminClient(restored.getTransport(), restored.readConfig("n1").adminToken());
      answersByPath.forEach(
          (path, expected) -> assertThat(reader.get(path)).as(path).isEqualTo(expected));
    }
  }

  private void injectFault(Fault fault) throws IOException {
    switch (fault) {
      case ALTERED_OBJECT -> {
        String name = selectNeededObject();
        byte[] content = readObject(name);
        content[random.nextInt(content.length)] ^= 1;
        replaceObject(name, content);
      }
      case MISSING_OBJECT -> replaceObject(selectNeededObject(), null);
      case MISSING_HEAD -> replaceObject("head", null);
      case LATE_HEAD -> {
        byte[] earlier = readObject("head");
        String writeTime = writeMember();
        waitUntilRestorable(writeTime, NODE_IDS);
        replaceObject("head", earlier);
        verifyArchive(writeTime).requireSuccess();
      }
      case REPLACED_WRITER -> {
        cluster.stopNode("n3");
        waitUntilRestorable(writeMember(), List.of("n1", "n2"));
        cluster.startNodes("n3");
        cluster.waitUntilHealthy();
      }
      case UNMOUNTED_VOLUME -> {
        Files.delete(getMountPoint("n3"));
        Files.createDirectory(getMountPoint("n3"));
        cluster.restartNodes("n3");
        cluster.waitForStatus(
            "n3", status -> status.required("warnings").toString().contains("archive"));
        waitUntilRestorable(writeMember(), List.of("n1", "n2"));
        StoreDirectory.deleteRecursively(getMountPoint("n3"));
        Files.createSymbolicLink(getMountPoint("n3"), Path.of(url));
        cluster.waitUntilHealthy();
      }
    }
  }

  /** Fails if the archive stays behind {@code systemTime} while none of {@code nodeIds} warns. */
  private void waitUntilRestorable(String systemTime, List<String> nodeIds) {
    var silence = Stopwatch.createStarted();
    POLLING.waitUntil(
        "the archive reaches " + systemTime + " without a warning",
        () -> {
          if (nodeIds.stream().anyMatch(this::hasArchiveWarning)) {
            silence.reset().start();
            return false;
          }
          CommandResult result = verifyArchive(systemTime);
          assertThat(silence.elapsed())
              .as("the time without a warning before %s", result)
              .isLessThan(DETECTION_TIMEOUT);
          return result.exitCode() == 0 && result.errorOutput().isEmpty();
        });
  }

  private boolean hasArchiveWarning(String nodeId) {
    try {
      return cluster
          .waitForStatus(nodeId, _ -> true)
          .required("warnings")
          .toString()
          .contains("archive");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Verifies the archive's end, which must not precede {@code systemTime}. */
  private CommandResult verifyArchive(String systemTime) {
    CommandResult result =
        runCommand(
            "cluster", "archive", "verify", "--archive", url, "--key", directory.resolve("key"));
    boolean isBehind =
        result.exitCode() == 0
            && Instant.parse(result.output().strip().split("  as of ", -1)[1])
                .isBefore(Instant.parse(systemTime));
    return isBehind
        ? new CommandResult(1, result.output(), "it ends before " + systemTime)
        : result;
  }

  /** Returns a system time after the write. */
  private String writeMember() {
    String id = "m" + answersByPath.size();
    admin.enrollMembers(
        List.of(new Member(id, id, "1950", "female", null, List.of(new Identifier("lab", id)))));
    var facts = new Facts(id, Instant.now());
    new FeedClient(cluster.getTransport(), "lab", admin.getSourceToken("lab"))
        .sendBatch(
            ObservationBatch.of(
                List.of(facts.createOrder(Facts.METFORMIN), facts.createEgfr(1, 24)), null));
    String asOf = admin.get("/v1/sources").required("asOf").asText();
    for (String view : List.of("facts", "recommendations")) {
      answersByPath.computeIfAbsent(
          "/v1/members/%s/%s?asOf=%s".formatted(id, view, asOf), admin::get);
    }
    return asOf;
  }

  private String selectNeededObject() throws IOException {
    try (var archive = new Archive(url, directory.resolve("key"))) {
      RestorePlan plan = RestorePlan.read(archive, OptionalLong.empty());
      List<String> names =
          random.nextBoolean()
              ? plan.segmentNames()
              : plan.checkpoint().getFilesList().stream()
                  .flatMap(file -> file.getPartNamesList().stream())
                  .toList();
      return names.get(random.nextInt(names.size()));
    }
  }

  private byte[] readObject(String name) throws IOException {
    return bucket == null ? Files.readAllBytes(Path.of(url, name)) : bucket.readObject(name);
  }

  private void replaceObject(String name, byte @Nullable [] content) throws IOException {
    if (bucket != null) {
      bucket.replaceObject(name, content);
    } else if (content == null) {
      Files.delete(Path.of(url, name));
    } else {
      AtomicFiles.writeFile(Path.of(url, name), content);
    }
  }

  private Path getMountPoint(String nodeId) {
    return directory.resolve("mount-" + nodeId);
  }
}
