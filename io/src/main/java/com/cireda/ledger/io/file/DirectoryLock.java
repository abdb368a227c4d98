package com.cireda.ledger.io.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Gives a directory to one process, until it is closed or the process ends. */
public final class DirectoryLock implements AutoCloseable {
  private final FileChannel channel;

  public DirectoryLock(Path directory) throws IOException {
    channel =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException(directory + " is in use by another process");
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
