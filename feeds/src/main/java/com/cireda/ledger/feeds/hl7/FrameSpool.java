package com.cireda.ledger.feeds.hl7;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.cireda.ledger.client.AtomicFiles;
import com.cireda.ledger.client.api.Observation.Delivery;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Frames on disk that are not yet in the cluster, one file each, by arrival. Threads and processes
 * may share the directory.
 */
final class FrameSpool {
  private static final int SEQUENCE_LENGTH = 18;
  private static final Pattern DELIVERY = Pattern.compile("_(.+)_(\\d+)-");
  private static final long SIZE_BYTES_MAX = 1L << 30;

  /** Added to each frame's size, which also bounds their number. */
  private static final int BLOCK_SIZE_BYTES = 4096;

  private final Path directory;

  /** The files of the last listing, and those appended since. */
  private final Map<Path, Long> sizesByFile = new HashMap<>();

  private long sequence;
  private long sizeBytes;

  FrameSpool(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    listFiles();
  }

  synchronized Path appendFrame(String frame, @Nullable Delivery delivery) throws IOException {
    if (sizeBytes >= SIZE_BYTES_MAX) {
      throw new IOException(directory + " exceeds " + SIZE_BYTES_MAX + " bytes");
    }
    // The time orders the frames of different processes.
    sequence = Math.max(sequence + 1, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    Path file =
        directory.resolve(
            String.format(
                Locale.ROOT,
                "%0" + SEQUENCE_LENGTH + "d%s%s",
                sequence,
                delivery == null ? "" : "_" + delivery.id() + "_" + delivery.offset(),
                formatSuffix(frame)));
    AtomicFiles.writeFile(file, frame.getBytes(ISO_8859_1));
    addFile(file);
    return file;
  }

  /** Returns the delivery with which {@code file} was appended. */
  static @Nullable Delivery findDelivery(Path file) {
    Matcher name = DELIVERY.matcher(file.getFileName().toString());
    return name.find() ? new Delivery(name.group(1), Long.parseLong(name.group(2))) : null;
  }

  /** Returns the files of all processes, by arrival. */
  synchronized List<Path> listFiles() throws IOException {
    var files = new TreeSet<Path>();
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory, "*.hl7")) {
      stream.forEach(files::add);
    }
    sizesByFile.keySet().retainAll(files);
    sizeBytes = 0;
    files.forEach(this::addFile);
    if (!files.isEmpty()) {
      String lastName = files.last().getFileName().toString();
      sequence = Math.max(sequence, Long.parseLong(lastName.substring(0, SEQUENCE_LENGTH)));
    }
    return List.copyOf(files);
  }

  synchronized void removeFile(Path file) throws IOException {
    Files.deleteIfExists(file);
    sizeBytes -= Objects.requireNonNullElse(sizesByFile.remove(file), 0L);
  }

  synchronized void removeCopies(String frame) throws IOException {
    List<Path> files = listFiles();
    if (!files.isEmpty()) {
      String suffix = formatSuffix(frame);
      for (Path file : files) {
        if (file.toString().endsWith(suffix)) {
          removeFile(file);
        }
      }
    }
  }

  /** A file that another process has removed has length zero. */
  private void addFile(Path file) {
    sizeBytes += sizesByFile.computeIfAbsent(file, _ -> file.toFile().length() + BLOCK_SIZE_BYTES);
  }

  private static String formatSuffix(String frame) {
    return "-" + Hashing.sha256().hashString(frame, ISO_8859_1) + ".hl7";
  }
}
