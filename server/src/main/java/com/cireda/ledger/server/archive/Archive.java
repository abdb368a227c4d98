package com.cireda.ledger.server.archive;

import com.cireda.ledger.server.archive.wire.ArchiveHead;
import com.cireda.ledger.server.archive.wire.ArchiveSegment;
import com.github.luben.zstd.Zstd;
import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.crypto.tink.StreamingAead;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * An archive's encrypted objects. The head names the newest segment, and a segment names its
 * predecessor and the parts of its checkpoint. Encryption binds each object to its name, so the
 * head authenticates the whole archive. Segments' names sort by system time, and each has a copy of
 * its head, so an outdated {@code head} object loses nothing. Thread-safe.
 */
public final class Archive implements AutoCloseable {
  static final int FORMAT_VERSION = 1;
  private static final String HEAD_NAME = "head";
  private static final String LOG_DIRECTORY = "log";
  private static final String FILE_DIRECTORY = "files";

  /** Separates the directories that expire from another program's files in a shared bucket. */
  private static final String GENERATION_PREFIX = "cireda-generation-";

  private static final int COMPRESSION_LEVEL = 1;

  /** Starts the names that have a time, which sort after the random ones of release 0.4.0. */
  private static final String TIME_PREFIX = "t";

  /** With another key, none of the segments after a head could be read. */
  private static final int MAX_HEAD_CANDIDATE_COUNT = 8;

  private final StreamingAead key;
  private final ObjectStore objects;

  /** Sends no request. */
  public Archive(String url, Path keyFile) throws IOException {
    this(ArchiveKeys.readKey(keyFile), ObjectStore.open(url));
  }

  Archive(StreamingAead key, ObjectStore objects) {
    this.key = key;
    this.objects = objects;
  }

  static String createSegmentName(long lastSystemTime) {
    return formatSegmentPrefix(lastSystemTime) + '-' + UUID.randomUUID();
  }

  /** A subdirectory has the segments of about three hours. */
  private static String formatSegmentPrefix(long lastSystemTime) {
    String time = Strings.padStart(Long.toString(lastSystemTime), 19, '0');
    return String.join(
        "/",
        LOG_DIRECTORY,
        formatGeneration(Generations.computeNumber(lastSystemTime)),
        TIME_PREFIX + time.substring(0, 9),
        time);
  }

  /** Spreads {@code fileId}, a hash or a random text, over subdirectories. */
  static String formatPartName(int generation, String fileId, long offset) {
    return String.join(
        "/",
        FILE_DIRECTORY,
        formatGeneration(generation),
        fileId.substring(0, 2),
        fileId + '-' + offset);
  }

  private static String formatGeneration(int generation) {
    return GENERATION_PREFIX + Strings.padStart(Integer.toString(generation), 6, '0');
  }

  /** Deletes the generations before those of {@code head}, with the remains of failed writes. */
  void deleteExpired(ArchiveHead head) throws IOException {
    if (head.getCheckpointsCount() > 0) {
      objects.deleteBefore(
          FILE_DIRECTORY,
          GENERATION_PREFIX,
          formatGeneration(head.getCheckpoints(0).getGeneration()));
      objects.deleteBefore(
          LOG_DIRECTORY,
          GENERATION_PREFIX,
          formatGeneration(head.getLogGenerations(0).getNumber()));
    }
  }

  /** Returns the newest head. Fails unless the object {@code head} is intact. */
  ArchiveHead readHead() throws IOException {
    ArchiveHead stored = checkFormat(ArchiveHead.parseFrom(readObject(HEAD_NAME)));
    return findLaterSegment(stored.getLastSystemTime()).map(ArchiveSegment::getHead).orElse(stored);
  }

  /** Returns the newest head of the segments, or throws {@code damage}, that of {@code head}. */
  ArchiveHead recoverHead(DamagedObjectException damage) throws IOException {
    return findSegmentHead().orElseThrow(() -> damage);
  }

  /**
   * Returns the newest head, also if the object {@code head} is missing or damaged. It ignores the
   * single object that a writer leaves in a mount point whose volume has just been unmounted.
   */
  Optional<ArchiveHead> findHead() throws IOException {
    try {
      ArchiveHead head = readHead();
      return hasObjectsOf(head) ? Optional.of(head) : findSegmentHead();
    } catch (DamagedObjectException e) {
      Optional<ArchiveHead> head = findSegmentHead();
      if (head.isEmpty() && hasObject(HEAD_NAME)) {
        throw e;
      }
      return head;
    }
  }

  private Optional<ArchiveHead> findSegmentHead() throws IOException {
    ArchiveSegment newest = findLaterSegment(0).orElse(null);
    return newest != null
            && (newest.getPreviousName().isEmpty()
                || hasObjectsOf(
                    newest.getHead().toBuilder().setSegmentName(newest.getPreviousName()).build()))
        ? Optional.of(newest.getHead())
        : Optional.empty();
  }

  /** Whether the store has the newest segment of {@code head}, or that of its latest checkpoint. */
  boolean hasObjectsOf(ArchiveHead head) throws IOException {
    return hasObject(head.getSegmentName())
        || (head.getCheckpointsCount() > 0
            && hasObject(head.getCheckpointsList().getLast().getSegmentName()));
  }

  /** Returns the newest intact segment that ends after {@code systemTime}. */
  private Optional<ArchiveSegment> findLaterSegment(long systemTime) throws IOException {
    for (String name :
        Iterables.limit(listSegmentsAfter(systemTime).reversed(), MAX_HEAD_CANDIDATE_COUNT)) {
      try {
        ArchiveSegment segment = readSegment(name);
        var _ = checkFormat(segment.getHead());
        return Optional.of(segment);
      } catch (DamagedObjectException _) {
        // No head names it.
      }
    }
    return Optional.empty();
  }

  /** Lists oldest first those that end after {@code systemTime}, except release 0.4.0's. */
  List<String> listSegmentsAfter(long systemTime) throws IOException {
    return objects.listAfter(LOG_DIRECTORY, formatSegmentPrefix(systemTime + 1)).stream()
        .filter(name ->
            name.startsWith(LOG_DIRECTORY + '/' + GENERATION_PREFIX)
                && name.contains('/' + TIME_PREFIX))
        .toList();
  }

  private static ArchiveHead checkFormat(ArchiveHead head) throws IOException {
    if (head.getFormatVersion() > FORMAT_VERSION) {
      throw new IOException(
          "the archive has format version %d, and this release reads %d"
              .formatted(head.getFormatVersion(), FORMAT_VERSION));
    }
    return head;
  }

  void writeHead(ArchiveHead head) throws IOException {
    writeObject(HEAD_NAME, head.toByteArray());
  }

  void writeSegment(String name, ArchiveSegment segment) throws IOException {
    writeAndVerify(name, Zstd.compress(segment.toByteArray(), COMPRESSION_LEVEL));
  }

  ArchiveSegment readSegment(String name) throws IOException {
    byte[] compressed = readObject(name);
    return ArchiveSegment.parseFrom(
        Zstd.decompress(compressed, Math.toIntExact(Zstd.getFrameContentSize(compressed))));
  }

  /** Reads the object back, so that no head names what the store has lost or altered. */
  void writeAndVerify(String name, byte[] content) throws IOException {
    writeObject(name, content);
    var _ = readObject(name);
  }

  boolean isIntact(String name) throws IOException {
    try {
      var _ = readObject(name);
      return true;
    } catch (DamagedObjectException _) {
      return false;
    }
  }

  boolean hasObject(String name) throws IOException {
    return objects.hasObject(name);
  }

  void writeObject(String name, byte[] content) throws IOException {
    // The tags take 0.4%.
    var encrypted = new ByteArrayOutputStream(content.length + content.length / 128 + 128);
    try (OutputStream output =
        key.newEncryptingStream(encrypted, name.getBytes(StandardCharsets.UTF_8))) {
      output.write(content);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot encrypt the archive's object " + name, e);
    }
    objects.putObject(name, encrypted.toByteArray());
  }

  byte[] readObject(String name) throws IOException {
    return decryptObject(
        name,
        objects
            .findObject(name)
            .orElseThrow(() -> new DamagedObjectException(name, "is missing", null)));
  }

  @Override
  public void close() {
    objects.close();
  }

  private byte[] decryptObject(String name, byte[] encrypted) throws IOException {
    try (InputStream input =
        key.newDecryptingStream(
            new ByteArrayInputStream(encrypted), name.getBytes(StandardCharsets.UTF_8))) {
      return input.readAllBytes();
    } catch (GeneralSecurityException | IOException e) {
      throw new DamagedObjectException(
          name, "is altered, or was written with another name or key", e);
    }
  }
}
