package com.cireda.ledger.service.records;

import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * The stored form of a directory entry: a serialized {@link RecordHolders}, or a short form for the
 * two entries that most records keep for life. Part of storage format 4.
 *
 * <pre>
 * one holder:                      0         revision:varint  patientId
 * one holder and its claim's role: 1 + role  revision:varint  digest:4  patientId
 * </pre>
 *
 * No message starts with such a byte, which would be a tag of field 0.
 */
public final class RecordEntryCodec {
  private static final int HOLDER_MARKER = 0;
  private static final int FIRST_CLAIM_MARKER = 1;
  private static final int LAST_MARKER = 7;

  private RecordEntryCodec() {}

  static ByteString encodeEntry(RecordHolders entry) {
    if (entry.getHoldersCount() != 1 || entry.getInstancesCount() > 1) {
      return entry.toByteString();
    }
    RecordHolders.Holder holder = entry.getHolders(0);
    boolean isClaim = entry.getInstancesCount() == 1;
    int marker =
        isClaim ? FIRST_CLAIM_MARKER + entry.getInstances(0).getRoleValue() : HOLDER_MARKER;
    int digest = isClaim ? entry.getInstances(0).getContentDigest() : 0;
    if (marker > LAST_MARKER || !entry.equals(expandEntry(marker, holder, digest))) {
      return entry.toByteString();
    }
    ByteString patientId = holder.getPatientIdBytes();
    byte[] encoded =
        new byte
            [1
                + CodedOutputStream.computeUInt64SizeNoTag(holder.getHighestRevision())
                + (isClaim ? Integer.BYTES : 0)
                + patientId.size()];
    var output = CodedOutputStream.newInstance(encoded);
    try {
      output.writeRawByte(marker);
      output.writeUInt64NoTag(holder.getHighestRevision());
      if (isClaim) {
        output.writeFixed32NoTag(digest);
      }
      output.writeRawBytes(patientId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return UnsafeByteOperations.unsafeWrap(encoded);
  }

  public static RecordHolders decodeEntry(byte[] encoded) {
    if (encoded.length == 0 || Byte.toUnsignedInt(encoded[0]) > LAST_MARKER) {
      return Messages.parse(RecordHolders.parser(), encoded);
    }
    var input = CodedInputStream.newInstance(encoded);
    try {
      int marker = input.readRawByte();
      var holder = RecordHolders.Holder.newBuilder().setHighestRevision(input.readUInt64());
      int digest = marker == HOLDER_MARKER ? 0 : input.readFixed32();
      int start = input.getTotalBytesRead();
      holder.setPatientIdBytes(ByteString.copyFrom(encoded, start, encoded.length - start));
      return expandEntry(marker, holder.build(), digest);
    } catch (IOException e) {
      throw new IllegalStateException("corrupt directory entry", e);
    }
  }

  private static RecordHolders expandEntry(int marker, RecordHolders.Holder holder, int digest) {
    RecordHolders.Builder entry = RecordHolders.newBuilder().addHolders(holder);
    if (marker != HOLDER_MARKER) {
      entry.addInstances(
          RecordInstance.newBuilder()
              .setRoleValue(marker - FIRST_CLAIM_MARKER)
              .setPatientId(holder.getPatientId())
              .setSentAt(holder.getHighestRevision())
              .setContentDigest(digest));
    }
    return entry.build();
  }
}
