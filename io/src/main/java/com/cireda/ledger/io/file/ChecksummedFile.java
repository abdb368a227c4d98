package com.cireda.ledger.io.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** A small file whose first line, a comment in the syntax of properties, has a CRC of the rest. */
public final class ChecksummedFile {
  private static final String HEADER_PREFIX = "#crc32c ";
  private static final int HEADER_BYTES = formatHeader(new byte[0]).length;

  public enum State {
    MISSING,
    VERIFIED,
    /** It has no header, as earlier releases wrote it. */
    UNVERIFIED,
    /** It is empty, or its header does not match its content. */
    DAMAGED
  }

  private final State state;
  private final byte[] content;

  private ChecksummedFile(State state, byte[] content) {
    this.state = state;
    this.content = content;
  }

  /** Throws only on an I/O error, which says nothing about the file's content. */
  public static ChecksummedFile readFile(Path file) throws IOException {
    try {
      return decode(Files.readAllBytes(file));
    } catch (NoSuchFileException _) {
      return new ChecksummedFile(State.MISSING, new byte[0]);
    }
  }

  public static void writeFile(Path file, byte[] content) throws IOException {
    DurableFiles.writeAtomically(file, encode(content));
  }

  public static byte[] encode(byte[] content) {
    return ByteBuffer.allocate(HEADER_BYTES + content.length)
        .put(formatHeader(content))
        .put(content)
        .array();
  }

  public static ChecksummedFile decode(byte[] stored) {
    int headerEnd = Math.min(HEADER_BYTES, stored.length);
    int prefixEnd = Math.min(HEADER_PREFIX.length(), stored.length);
    byte[] content = Arrays.copyOfRange(stored, headerEnd, stored.length);
    byte[] expected = formatHeader(content);
    boolean hasPrefix = Arrays.equals(stored, 0, prefixEnd, expected, 0, prefixEnd);
    boolean hasChecksum =
        Arrays.equals(stored, prefixEnd, headerEnd, expected, prefixEnd, HEADER_BYTES);
    if (hasPrefix && hasChecksum) {
      return new ChecksummedFile(State.VERIFIED, content);
    }
    return hasPrefix || hasChecksum
        ? new ChecksummedFile(State.DAMAGED, new byte[0])
        : new ChecksummedFile(State.UNVERIFIED, stored);
  }

  public State getState() {
    return state;
  }

  public boolean isVerified() {
    return state == State.VERIFIED;
  }

  /** Returns no bytes if the file is missing or damaged. */
  public byte[] getContent() {
    return content.clone();
  }

  public String getText() {
    return new String(content, UTF_8);
  }

  private static byte[] formatHeader(byte[] content) {
    var checksum = new CRC32C();
    checksum.update(content);
    return (HEADER_PREFIX + HexFormat.of().toHexDigits((int) checksum.getValue()) + "\n")
        .getBytes(UTF_8);
  }
}
