package com.cireda.ledger.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.model.Identifier;
import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Order-preserving key encodings. Ids contain no control character, so a zero byte ends each one.
 */
public final class Keys {
  /** The lowest key. */
  public static final byte[] FIRST = new byte[0];

  /** A bound above every key: neither UTF-8 nor an encoded time starts with this byte. */
  @SuppressWarnings("MutablePublicArray") // Readers never write to a bound.
  public static final byte[] LAST = {(byte) 0xff};

  private Keys() {}

  public static byte[] encode(String id) {
    return encode(ByteSpan.ofText(id));
  }

  public static byte[] encode(ByteSpan id) {
    byte[] key = new byte[id.getLength() + 1];
    System.arraycopy(id.data(), id.start(), key, 0, id.getLength());
    return key;
  }

  public static byte[] encode(String first, String second) {
    return encode(first + '\0' + second);
  }

  public static byte[] encode(long number) {
    return append(FIRST, number);
  }

  public static byte[] encode(String id, long number) {
    return append(encode(id), number);
  }

  public static byte[] append(byte[] prefix, long number) {
    return putLastNumber(Arrays.copyOf(prefix, prefix.length + Long.BYTES), number);
  }

  private static byte[] putLastNumber(byte[] key, long number) {
    // Flipping the sign bit makes negative numbers sort first.
    WireWriter.LONGS.set(key, key.length - Long.BYTES, Long.reverseBytes(number ^ Long.MIN_VALUE));
    return key;
  }

  public static byte[] append(byte[] prefix, String id) {
    byte[] suffix = encode(id);
    return ByteBuffer.allocate(prefix.length + suffix.length).put(prefix).put(suffix).array();
  }

  public static byte[] encodeVersion(String memberId, String ruleId, int version) {
    byte[] member = memberId.getBytes(UTF_8);
    byte[] rule = ruleId.getBytes(UTF_8);
    byte[] key = Arrays.copyOf(member, member.length + 1 + rule.length + 1 + Long.BYTES);
    System.arraycopy(rule, 0, key, member.length + 1, rule.length);
    return putLastNumber(key, version);
  }

  /** Decodes a key that {@link #encode(String)} wrote. */
  public static String decodeId(byte[] key) {
    return new String(key, 0, key.length - 1, UTF_8);
  }

  /** Decodes the id at the start of {@code key}. */
  public static String decodeFirstId(byte[] key) {
    return decodeId(Arrays.copyOf(key, Bytes.indexOf(key, (byte) 0) + 1));
  }

  /** Decodes the number at the start of {@code key}. */
  public static long decodeNumber(byte[] key) {
    return ByteBuffer.wrap(key).getLong() ^ Long.MIN_VALUE;
  }

  /** Returns the lowest key above {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Returns a bound above every key that starts with {@code prefix}. */
  public static byte[] getPrefixEnd(byte[] prefix) {
    byte[] end = getSuccessor(prefix);
    end[prefix.length] = LAST[0];
    return end;
  }

  /** Returns the holder of an unlinked identifier's facts, which no member id can equal. */
  public static String formatHolder(Identifier identifier) {
    return formatHolder(identifier.getSourceId(), identifier.getPatientId());
  }

  public static String formatHolder(String sourceId, String patientId) {
    return sourceId + '\0' + patientId;
  }

  /** Returns the first 96 bits of the text's SHA-256, in hex. */
  public static String computeDigest(String text) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)), 0, 12);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }

  public static boolean isMember(String holder) {
    return holder.indexOf('\0') < 0;
  }

  /** Maps a hash to {@code [0, slotCount)}, independently of {@link #getPartition}. */
  public static int getSlot(int hash, int slotCount) {
    return (int) ((((hash * 0xC2B2AE3D27D4EB4FL) >>> 32) * slotCount) >>> 32);
  }

  /**
   * Selects a write of {@code byteCount} bytes with probability {@code byteCount / periodBytes},
   * equally on every replica. A key takes 64 periods without a selected write with a probability
   * below 1e-27, which bounds a value without a stored counter. Part of the storage format.
   */
  public static boolean isSampled(int keyHash, long systemTime, int byteCount, int periodBytes) {
    long mixed = (systemTime + keyHash * 0xC2B2AE3D27D4EB4FL) * 0x9E3779B97F4A7C15L;
    return getSlot(Long.hashCode(mixed), periodBytes) < byteCount;
  }

  /** Returns the partition of a holder, device id or record. Part of the storage format. */
  public static int getPartition(String id, int partitionCount) {
    // String.hashCode is specified; the multiplication spreads ids that differ in one digit.
    long mixed = (id.hashCode() * 0x9E3779B97F4A7C15L) >>> 32;
    return (int) ((mixed * partitionCount) >>> 32);
  }
}
