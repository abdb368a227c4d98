package com.cireda.ledger.client.tablet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Serializes the users of one directory, in any process. The lock file counts the writes, so that a
 * user cannot overwrite what it has not read.
 */
final class DirectoryLock {
  interface Operation<T> {
    T run() throws IOException;
  }

  interface Write {
    void run() throws IOException;
  }

  /** A process can hold a file's lock only once. */
  private static final List<Object> MONITORS = Stream.generate(Object::new).limit(256).toList();

  private final Path directory;

  /** Empty before the first operation. */
  private OptionalLong seenWriteCount = OptionalLong.empty();

  DirectoryLock(Path directory) {
    this.directory = directory;
  }

  <T> T runRead(Operation<T> operation) {
    return runLocked(false, operation);
  }

  /** Fails if another user has written since this one's last operation. */
  void runWrite(Write write) {
    var _ =
        runLocked(
            true,
            () -> {
              write.run();
              return true;
            });
  }

  private <T> T runLocked(boolean isWrite, Operation<T> operation) {
    try {
      Path file = directory.toRealPath().resolve("lock");
      synchronized (MONITORS.get(Math.floorMod(file.hashCode(), MONITORS.size()))) {
        try (FileChannel channel =
                FileChannel.open(
                    file,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE);
            FileLock _ = channel.lock()) {
          ByteBuffer counter = ByteBuffer.allocate(Long.BYTES);
          var _ = channel.read(counter, 0);
          long writeCount = counter.getLong(0);
          if (isWrite) {
            if (seenWriteCount.orElse(writeCount) != writeCount) {
              throw FencedStorage.createConflict(directory);
            }
            // Only running processes compare the count, so it need not be durable.
            var _ = channel.write(counter.clear().putLong(0, ++writeCount), 0);
          }
          seenWriteCount = OptionalLong.of(writeCount);
          return operation.run();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
