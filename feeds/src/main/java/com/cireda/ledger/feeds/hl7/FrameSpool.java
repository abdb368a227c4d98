package com.cireda.ledger.feeds.hl7;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.cireda.ledger.client.AtomicFiles;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** Frames on disk that are not yet in the cluster, one file each, by arrival. Thread-safe. */
final class FrameSpool {
  private static final int SEQUENCE_LENGTH = 18;
  private static final long SIZE_BYTES_MAX = 1L << 30;

  /** Added to each frame's size, which also bounds their number. */
  private static final int BLOCK_SIZE_BYTES = 4096;

  private final Path directory;
  private final TreeMap<Path, Long> sizesByFile = new TreeMap<>();
  private long sequence;
  private long sizeBytes;

  FrameSpool(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.hl7")) {
      for (Path file : files) {
        addFile(file);
        sequence =
            Math.max(
                sequence,
                Long.parseLong(file.getFileName().toString().substring(0, SEQUENCE_LENGTH)));
      }
    }
  }

  synchronized Path appendFrame(String frame) throws IOException {
    if (sizeBytes >= SIZE_BYTES_MAX) {
      throw new IOException(directory + " exceeds " + SIZE_BYTES_MAX + " bytes");
    }
    Path file =
        directory.resolve(
            String.format(
                Locale.ROOT, "%0" + SEQUENCE_LENGTH + "d%s", ++sequence, formatSuffix(frame)));
    AtomicFiles.writeFile(file, frame.getBytes(ISO_8859_1));
    addFile(file);
    return file;
  }

  synchronized Optional<Path> findFirst() {
    return sizesByFile.keySet().stream().findFirst();
  }

  synchronized Optional<Path> findLast() {
    return sizesByFile.descendingKeySet().stream().findFirst();
  }

  synchronized void removeFile(Path file) throws IOException {
    Files.deleteIfExists(file);
    sizeBytes -= Objects.requireNonNullElse(sizesByFile.remove(file), 0L);
  }

  synchronized void removeCopies(String frame) throws IOException {
    if (!sizesByFile.isEmpty()) {
      String suffix = formatSuffix(frame);
      for (Path file : List.copyOf(sizesByFile.keySet())) {
        if (file.toString().endsWith(suffix)) {
          removeFile(file);
        }
      }
    }
  }

  private void addFile(Path file) throws IOException {
    long size = Files.size(file) + BLOCK_SIZE_BYTES;
    sizesByFile.put(file, size);
    sizeBytes += size;
  }

  private static String formatSuffix(String frame) {
    return "-" + Hashing.sha256().hashString(frame, ISO_8859_1) + ".hl7";
  }
}
