package com.cireda.ledger.simulator.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/**
 * Makes a killed process lose the writes that it had not synced, which the kernel would keep. Needs
 * Linux and a C compiler. Changes of directories and writes to mapped files are kept.
 */
final class UnsyncedWrites {
  private static final int RECORD_HEADER_BYTES = 3 * Long.BYTES;

  private final Path directory;
  private final Path library;

  private record UndoRecord(long fileSize, long offset, ByteBuffer overwritten) {}

  /** Compiles {@code undo_log.c} into {@code directory}, and discards the undo logs there. */
  UnsyncedWrites(Path directory) throws IOException, InterruptedException {
    this.directory = Files.createDirectories(directory);
    PathUtils.cleanDirectory(directory);
    library = directory.resolve("undo_log.so");
    Path source = directory.resolve("undo_log.c");
    try (InputStream input = UnsyncedWrites.class.getResourceAsStream("undo_log.c")) {
      Files.copy(input, source);
    }
    ChildProcesses.runProcess(
        new ProcessBuilder(
            "cc", "-O2", "-shared", "-fPIC", "-o", library.toString(), source.toString(), "-ldl"));
  }

  /** Makes the process and its descendants record their writes. */
  ProcessBuilder enableRecording(ProcessBuilder builder) {
    builder.environment().put("LD_PRELOAD", library.toString());
    builder.environment().put("UNDO_DIRECTORY", directory.toString());
    return builder;
  }

  /** Undoes the unsynced writes below {@code dataDirectory}, and returns their number. */
  int dropWrites(Path dataDirectory) throws IOException {
    int writeCount = 0;
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Path log =
            directory.resolve(Long.toUnsignedString((Long) Files.getAttribute(file, "unix:ino")));
        if (Files.exists(log)) {
          List<UndoRecord> records = readRecords(log);
          try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            for (UndoRecord record : records.reversed()) {
              channel.write(record.overwritten(), record.offset());
              channel.truncate(record.fileSize());
            }
          }
          Files.delete(log);
          writeCount += records.size();
        }
      }
    }
    return writeCount;
  }

  /** Omits an incomplete last record, whose write never started. */
  private static List<UndoRecord> readRecords(Path log) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(Files.readAllBytes(log)).order(ByteOrder.nativeOrder());
    List<UndoRecord> records = new ArrayList<>();
    while (buffer.remaining() >= RECORD_HEADER_BYTES) {
      long fileSize = buffer.getLong();
      long offset = buffer.getLong();
      int length = Math.toIntExact(buffer.getLong());
      if (length > buffer.remaining()) {
        break;
      }
      records.add(new UndoRecord(fileSize, offset, buffer.slice(buffer.position(), length)));
      buffer.position(buffer.position() + length);
    }
    return records;
  }
}
