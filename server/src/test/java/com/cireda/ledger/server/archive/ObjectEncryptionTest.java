package com.cireda.ledger.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An object is encrypted in segments, and only all of them in their order decrypt. */
class ObjectEncryptionTest {
  private static final String NAME = "object";
  private static final int SEGMENT_BYTES = 4096;
  private static final int CONTENT_BYTES = 3 * SEGMENT_BYTES;

  @TempDir Path directory;

  private Archive archive;

  @BeforeEach
  void createArchive() throws IOException, GeneralSecurityException {
    Files.createDirectory(directory.resolve("archive"));
    archive = openWithNewKey();
  }

  /** The first segment holds 4,040 bytes of content, and each other one 4,080. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4039, 4040, 4041, 8120, 8 << 20})
  void contentOfAnySizeIsReadBack(int byteCount) throws IOException {
    writeObject(archive, NAME, byteCount);

    assertThat(Arrays.mismatch(archive.readObject(NAME), createContent(byteCount))).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8120, CONTENT_BYTES})
  void aTruncatedOrExtendedObjectIsRefused(int byteCount) throws IOException {
    byte[] stored = writeObject(archive, NAME, byteCount);

    for (int length = 0; length <= stored.length + SEGMENT_BYTES; length++) {
      boolean isNearBoundary = (length + 20) % SEGMENT_BYTES < 80;
      if (length != stored.length && (isNearBoundary || Math.abs(length - stored.length) < 20)) {
        assertRefused(Arrays.copyOf(stored, length));
      }
    }
  }

  @Test
  void reorderedRepeatedOrOmittedSegmentsAreRefused() throws IOException {
    byte[] stored = writeObject(archive, NAME, CONTENT_BYTES);

    assertRefused(joinSegments(stored, 0, 2, 1, 3));
    assertRefused(joinSegments(stored, 0, 1, 1, 2, 3));
    assertRefused(joinSegments(stored, 0, 2, 3));
  }

  @Test
  void aSegmentOfAnotherWriteIsRefused() throws IOException {
    byte[] earlier = writeObject(archive, NAME, CONTENT_BYTES);
    byte[] stored = writeObject(archive, NAME, CONTENT_BYTES);
    System.arraycopy(earlier, SEGMENT_BYTES, stored, SEGMENT_BYTES, SEGMENT_BYTES);

    assertRefused(stored);
  }

  @Test
  void anObjectWithAnotherNameOrKeyIsRefused() throws IOException, GeneralSecurityException {
    assertRefused(writeObject(archive, "other", CONTENT_BYTES));
    assertRefused(writeObject(openWithNewKey(), NAME, CONTENT_BYTES));
  }

  private Archive openWithNewKey() throws IOException, GeneralSecurityException {
    return new Archive(
        directory.resolve("archive").toString(),
        Files.writeString(directory.resolve("key"), ArchiveKeys.generateKey()));
  }

  /** Returns the encrypted bytes. */
  private byte[] writeObject(Archive target, String name, int byteCount) throws IOException {
    target.writeObject(name, createContent(byteCount));
    return Files.readAllBytes(directory.resolve("archive").resolve(name));
  }

  private void assertRefused(byte[] stored) throws IOException {
    Files.write(directory.resolve("archive").resolve(NAME), stored);
    assertThatIOException()
        .as("an object of %d bytes", stored.length)
        .isThrownBy(() -> archive.readObject(NAME))
        .withMessageContaining(NAME + " is altered");
  }

  private static byte[] createContent(int byteCount) {
    var content = new byte[byteCount];
    new Random(1).nextBytes(content);
    return content;
  }

  private static byte[] joinSegments(byte[] stored, int... indexes) {
    return Bytes.concat(
        Arrays.stream(indexes)
            .map(index -> index * SEGMENT_BYTES)
            .mapToObj(start ->
                Arrays.copyOfRange(stored, start, Math.min(start + SEGMENT_BYTES, stored.length)))
            .toArray(byte[][]::new));
  }
}
