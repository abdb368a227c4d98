package com.cireda.ledger.server.archive;

import com.cireda.ledger.server.archive.wire.ArchiveHead;
import com.cireda.ledger.server.archive.wire.ArchiveSegment;
import com.github.luben.zstd.Zstd;
import com.google.common.base.Strings;
import com.google.crypto.tink.StreamingAead;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Optional;
import java.util.UUID;

/**
 * An archive's encrypted objects. The head names the newest segment, and a segment names its
 * predecessor and the parts of its checkpoint. Encryption binds each object to its name, so the
 * head authenticates the whole archive. Thread-safe.
 */
public final class Archive implements AutoCloseable {
  private static final int FORMAT_VERSION = 1;
  private static final String HEAD_NAME = "head";
  private static final String LOG_DIRECTORY = "log";
  private static final String FILE_DIRECTORY = "files";

  /** Separates the directories that expire from another program's files in a shared bucket. */
  private static final String GENERATION_PREFIX = "cireda-generation-";

  private static final int COMPRESSION_LEVEL = 1;

  private final StreamingAead key;
  private final ObjectStore objects;

  /** Sends no request. */
  public Archive(String url, Path keyFile) throws IOException {
    key = ArchiveKeys.readKey(keyFile);
    objects = ObjectStore.open(url);
  }

  static String createSegmentName(int generation) {
    return formatName(LOG_DIRECTORY, generation, UUID.randomUUID().toString());
  }

  static String formatPartName(int generation, String fileId, long offset) {
    return formatName(FILE_DIRECTORY, generation, fileId + '-' + offset);
  }

  /** Spreads {@code id}, a hash or a random text, over subdirectories. */
  private static String formatName(String directory, int generation, String id) {
    return String.join("/", directory, formatGeneration(generation), id.substring(0, 2), id);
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

  Optional<ArchiveHead> findHead() throws IOException {
    Optional<byte[]> encrypted = objects.findObject(HEAD_NAME);
    if (encrypted.isEmpty()) {
      return Optional.empty();
    }
    ArchiveHead head = ArchiveHead.parseFrom(decryptObject(HEAD_NAME, encrypted.get()));
    if (head.getFormatVersion() > FORMAT_VERSION) {
      throw new IOException(
          "the archive has format version %d, and this release reads %d"
              .formatted(head.getFormatVersion(), FORMAT_VERSION));
    }
    return Optional.of(head);
  }

  void writeHead(ArchiveHead head) throws IOException {
    writeObject(HEAD_NAME, head.toBuilder().setFormatVersion(FORMAT_VERSION).build().toByteArray());
  }

  void writeSegment(String name, ArchiveSegment segment) throws IOException {
    writeObject(name, Zstd.compress(segment.toByteArray(), COMPRESSION_LEVEL));
  }

  ArchiveSegment readSegment(String name) throws IOException {
    byte[] compressed = readObject(name);
    return ArchiveSegment.parseFrom(
        Zstd.decompress(compressed, Math.toIntExact(Zstd.getFrameContentSize(compressed))));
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
            .orElseThrow(() -> new IOException("the archive's object " + name + " is missing")));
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
      throw new IOException(
          "the archive's object " + name + " is altered, or was written with another name or key",
          e);
    }
  }
}
