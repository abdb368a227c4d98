package com.cireda.ledger.log.format;

import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.Condition;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.Slice;
import com.cireda.ledger.log.Update;
import com.cireda.ledger.log.format.proto.Admission;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of an entry, laid out so that its parts are read without copying.
 *
 * <pre>
 * version:1  clockMicros:8  submissionId:8  length:4  Admission  (tag:4  length:4  bytes)*
 * </pre>
 *
 * A tag is a partition number, or negative for the broadcast and control parts. Large parts are
 * wrapped together in one compressed part, because the leader sends them to every follower. Methods
 * take a buffer whose position is 0 and leave it unchanged.
 */
public final class EntryFormat {
  private static final byte VERSION = 1;
  private static final int CLOCK_OFFSET = 1;
  private static final int SUBMISSION_ID_OFFSET = 9;
  private static final int ADMISSION_LENGTH_OFFSET = 17;
  private static final int ADMISSION_OFFSET = 21;
  private static final int PART_HEADER_BYTES = 8;
  private static final int BROADCAST_TAG = -1;
  private static final int CONTROL_TAG = -2;
  private static final int COMPRESSED_TAG = -3;

  /** Above an ordinary sync, whose packed form would cost more to compress than to send. */
  private static final int MIN_COMPRESSED_BYTES = 10 << 10;

  private EntryFormat() {}

  public static byte[] encode(LogEntry entry, long submissionId) {
    byte[] admission = toAdmission(entry).toByteArray();
    long byteCount =
        (long) ADMISSION_OFFSET
            + admission.length
            + countPartBytes(entry.broadcast())
            + countPartBytes(entry.control());
    for (Slice slice : entry.slices()) {
      byteCount += countPartBytes(slice.data());
    }
    if (byteCount > LogEntry.MAX_BYTES) {
      throw new IllegalArgumentException(
          "entry of " + byteCount + " bytes exceeds the limit of " + LogEntry.MAX_BYTES);
    }
    byte[] bytes = new byte[(int) byteCount];
    ByteBuffer output = ByteBuffer.wrap(bytes);
    output.put(VERSION).putLong(0).putLong(submissionId).putInt(admission.length).put(admission);
    putPart(output, BROADCAST_TAG, entry.broadcast());
    putPart(output, CONTROL_TAG, entry.control());
    for (Slice slice : entry.slices()) {
      putPart(output, slice.partition(), slice.data());
    }
    return compressParts(bytes, ADMISSION_OFFSET + admission.length);
  }

  /** Returns {@code entry} itself if its parts are small or compression saves under a quarter. */
  private static byte[] compressParts(byte[] entry, int partsOffset) {
    int partsBytes = entry.length - partsOffset;
    if (partsBytes < MIN_COMPRESSED_BYTES) {
      return entry;
    }
    ByteBuffer frame = PartsCodec.compressBytes(entry, partsOffset);
    int frameBytes = frame.remaining();
    if (frameBytes > partsBytes - partsBytes / 4) {
      return entry;
    }
    ByteBuffer output = ByteBuffer.allocate(partsOffset + PART_HEADER_BYTES + frameBytes);
    putPart(output.put(entry, 0, partsOffset), COMPRESSED_TAG, frame);
    return output.array();
  }

  /** Returns the entry's uncompressed parts, as a read-only buffer for {@link #decodeParts}. */
  public static ByteBuffer extractParts(ByteBuffer entry) {
    int offset = ADMISSION_OFFSET + entry.getInt(ADMISSION_LENGTH_OFFSET);
    if (offset == entry.limit() || entry.getInt(offset) != COMPRESSED_TAG) {
      return entry.slice(offset, entry.limit() - offset);
    }
    byte[] frame = new byte[entry.getInt(offset + Integer.BYTES)];
    entry.get(offset + PART_HEADER_BYTES, frame);
    return ByteBuffer.wrap(PartsCodec.decompressFrame(frame)).asReadOnlyBuffer();
  }

  public static void checkVersion(ByteBuffer entry) {
    if (entry.get(0) != VERSION) {
      throw new IllegalArgumentException(
          "entry has format version " + entry.get(0) + "; this release reads version " + VERSION);
    }
  }

  public static void setClockMicros(ByteBuffer entry, long clockMicros) {
    entry.putLong(CLOCK_OFFSET, clockMicros);
  }

  public static long getClockMicros(ByteBuffer entry) {
    return entry.getLong(CLOCK_OFFSET);
  }

  public static long getSubmissionId(ByteBuffer entry) {
    return entry.getLong(SUBMISSION_ID_OFFSET);
  }

  public static Admission decodeAdmission(ByteBuffer entry) throws InvalidProtocolBufferException {
    return Admission.parseFrom(
        entry.slice(ADMISSION_OFFSET, entry.getInt(ADMISSION_LENGTH_OFFSET)));
  }

  /**
   * Returns an admitted entry with views of its parts, keeping the slices of {@code partitions}.
   */
  public static CommittedEntry decodeParts(
      ByteBuffer parts, long index, long systemTimeMicros, BitSet partitions) {
    List<Slice> slices = new ArrayList<>();
    ByteBuffer broadcast = null;
    ByteBuffer control = null;
    int offset = 0;
    while (offset < parts.limit()) {
      int tag = parts.getInt(offset);
      int length = parts.getInt(offset + Integer.BYTES);
      offset += PART_HEADER_BYTES;
      if (tag == BROADCAST_TAG) {
        broadcast = parts.slice(offset, length);
      } else if (tag == CONTROL_TAG) {
        control = parts.slice(offset, length);
      } else if (partitions.get(tag)) {
        slices.add(new Slice(tag, parts.slice(offset, length)));
      }
      offset += length;
    }
    return new CommittedEntry(index, systemTimeMicros, true, slices, broadcast, control);
  }

  private static Admission toAdmission(LogEntry entry) {
    Admission.Builder admission =
        Admission.newBuilder()
            .setClockAdvanceMicros(TimeUnit.MICROSECONDS.convert(entry.clockAdvance()));
    for (Condition condition : entry.conditions()) {
      admission.addConditions(
          Admission.Condition.newBuilder()
              .setKey(condition.key())
              .setMin(condition.min())
              .setMax(condition.max()));
    }
    for (Update update : entry.updates()) {
      Admission.Update.Builder encoded = Admission.Update.newBuilder().setKey(update.key());
      if (update instanceof Update.ToValue toValue) {
        encoded.setValue(toValue.value());
      }
      admission.addUpdates(encoded);
    }
    return admission.build();
  }

  private static long countPartBytes(@Nullable ByteBuffer part) {
    return part == null ? 0 : (long) PART_HEADER_BYTES + part.remaining();
  }

  private static void putPart(ByteBuffer output, int tag, @Nullable ByteBuffer part) {
    if (part != null) {
      output.putInt(tag).putInt(part.remaining()).put(part.duplicate());
    }
  }
}
