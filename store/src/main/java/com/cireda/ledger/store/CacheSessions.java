package com.cireda.ledger.store;

import com.cireda.ledger.io.file.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.zip.CRC32C;

/**
 * Ties the entries of the {@link CacheStore} to one store's history. A session lasts from an open
 * of the store to the next, and its entries count only up to the position at which that next open
 * found the store, because the log may have lost the rest. The list is a file in the store's
 * directory, which no checkpoint includes, so a copied, restored or replaced store starts without
 * entries.
 */
final class CacheSessions {
  static final String FILE_NAME = "cache-sessions";
  private static final int MAX_SESSION_COUNT = 64;
  private static final int SESSION_BYTES = 2 * Long.BYTES;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** By session id, oldest first, the last system time that belongs to the store's history. */
  private final SequencedMap<Long, Long> lastValidTimes = new LinkedHashMap<>();

  private final long currentId = RANDOM.nextLong();

  /** Durably begins a session, which must precede the first commit to {@code store}. */
  CacheSessions(Store store) throws IOException {
    Path file = store.getDirectory().resolve(FILE_NAME);
    long storedTime = store.getState().position().systemTime();
    ByteBuffer earlier = store.isEdited() ? ByteBuffer.allocate(0) : readSessions(file);
    while (earlier.remaining() >= SESSION_BYTES) {
      lastValidTimes.put(earlier.getLong(), Math.min(earlier.getLong(), storedTime));
    }
    lastValidTimes.put(currentId, Long.MAX_VALUE);
    if (lastValidTimes.size() > MAX_SESSION_COUNT) {
      lastValidTimes.pollFirstEntry();
    }
    ByteBuffer content = ByteBuffer.allocate(lastValidTimes.size() * SESSION_BYTES + Integer.BYTES);
    lastValidTimes.forEach((id, time) -> content.putLong(id).putLong(time));
    content.putInt(computeChecksum(content.array()));
    DurableFiles.writeAtomically(file, content.array());
  }

  /** Durably ends all sessions of a store that continues without a cache. */
  static void deleteSessions(Store store) throws IOException {
    if (Files.deleteIfExists(store.getDirectory().resolve(FILE_NAME))) {
      DurableFiles.syncPath(store.getDirectory());
    }
  }

  long getCurrentId() {
    return currentId;
  }

  boolean isValid(long sessionId, long systemTime) {
    return systemTime <= lastValidTimes.getOrDefault(sessionId, Long.MIN_VALUE);
  }

  /** Returns no sessions if the file is missing or damaged. */
  private static ByteBuffer readSessions(Path file) throws IOException {
    try {
      byte[] content = Files.readAllBytes(file);
      ByteBuffer buffer = ByteBuffer.wrap(content);
      boolean isIntact =
          content.length % SESSION_BYTES == Integer.BYTES
              && buffer.getInt(content.length - Integer.BYTES) == computeChecksum(content);
      return isIntact ? buffer : buffer.limit(0);
    } catch (NoSuchFileException _) {
      return ByteBuffer.allocate(0);
    }
  }

  /** Covers all of {@code content} but its last four bytes. */
  private static int computeChecksum(byte[] content) {
    var checksum = new CRC32C();
    checksum.update(content, 0, content.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
