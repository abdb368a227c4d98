package com.cireda.ledger.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.io.file.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM's archive of a node's parsed and linked classes. A node that starts without one records
 * the classes that it loads, and archives them for later starts (journal/restart.md).
 */
final class ClassArchive {
  private static final Logger LOG = LoggerFactory.getLogger(ClassArchive.class);
  private static final String ARCHIVE_FILE = "node.jsa";
  private static final Duration RECORDING_DURATION = Duration.ofSeconds(45);

  private ClassArchive() {}

  /**
   * Returns the JVM option that uses the archive in the directory that {@code bin/cireda} chose, or
   * records one.
   */
  static Optional<String> findJvmOption() {
    return findDirectory()
        .map(directory ->
            Files.exists(directory.resolve(ARCHIVE_FILE))
                ? "-XX:SharedArchiveFile=" + directory.resolve(ARCHIVE_FILE)
                : "-XX:DumpLoadedClassList=" + directory.resolve("%p.classlist"));
  }

  private static Optional<Path> findDirectory() {
    return Optional.ofNullable(System.getenv("CIREDA_CLASS_ARCHIVE_DIRECTORY"))
        .filter(name -> !name.isEmpty())
        .map(Path::of);
  }

  /** Does nothing unless this process records its classes. */
  static void scheduleCreation() {
    findDirectory()
        .map(directory -> directory.resolve("pid" + ProcessHandle.current().pid() + ".classlist"))
        .filter(Files::exists)
        .ifPresent(classList ->
            Thread.ofPlatform()
                .name("class-archive")
                .daemon()
                .start(() -> createArchive(classList)));
  }

  private static void createArchive(Path classList) {
    classList.toFile().deleteOnExit();
    Path archive = classList.resolveSibling(ARCHIVE_FILE);
    try (var lockFile = FileChannel.open(classList.resolveSibling("lock"), CREATE, WRITE)) {
      Thread.sleep(RECORDING_DURATION);
      if (lockFile.tryLock() != null && !Files.exists(archive)) {
        Path temporary = dumpClasses(classList);
        DurableFiles.syncPath(temporary);
        Files.move(temporary, archive, StandardCopyOption.ATOMIC_MOVE);
        LOG.info("Created the class archive {}", archive);
      }
      Files.delete(classList);
    } catch (IOException | InterruptedException e) {
      LOG.warn("Cannot create {}, which would shorten the next start: {}", archive, e.toString());
    }
  }

  private static Path dumpClasses(Path classList) throws IOException, InterruptedException {
    // The JVM still appends to the list, so its last line may be incomplete.
    String recorded = new String(Files.readAllBytes(classList), UTF_8);
    Path input =
        Files.writeString(
            classList.resolveSibling("node.classlist"),
            recorded.substring(0, recorded.lastIndexOf('\n') + 1));
    Path output = classList.resolveSibling("node.jsa.tmp");
    Path logFile = classList.resolveSibling("dump.log");
    var options = new ArrayList<>(JavaProcesses.readOptions("node-jvm.options"));
    options.addAll(
        List.of(
            "-Xshare:dump",
            "-Xmx512m",
            "-XX:+AOTClassLinking",
            "-XX:SharedClassListFile=" + input,
            "-XX:SharedArchiveFile=" + output));
    ProcessBuilder builder = JavaProcesses.createBuilder(options, List.of());
    builder.command().addFirst("nice");
    // An archive may not name a directory, but may be used with a longer class path.
    builder.environment().compute("CLASSPATH", (_, path) -> path.replaceFirst(":[^:]*/conf$", ""));
    if (builder.redirectErrorStream(true).redirectOutput(logFile.toFile()).start().waitFor() != 0) {
      throw new IOException("the JVM failed; see " + logFile);
    }
    return output;
  }
}
