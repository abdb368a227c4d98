package com.cireda.ledger.server.archive;

import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.Slice;
import com.cireda.ledger.server.archive.wire.ArchiveEntry;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Converts between the log's entries and the archive's. */
final class ArchiveEntries {
  private ArchiveEntries() {}

  static ArchiveEntry encodeEntry(CommittedEntry entry) {
    var encoded =
        ArchiveEntry.newBuilder()
            .setIndex(entry.index())
            .setSystemTime(entry.systemTimeMicros())
            .setAdmitted(entry.admitted());
    entry.slices().forEach(slice -> encoded.putSlices(slice.partition(), copyBytes(slice.data())));
    Optional.ofNullable(entry.broadcast())
        .map(ArchiveEntries::copyBytes)
        .ifPresent(encoded::setBroadcast);
    Optional.ofNullable(entry.control())
        .map(ArchiveEntries::copyBytes)
        .ifPresent(encoded::setControl);
    return encoded.build();
  }

  static CommittedEntry decodeEntry(ArchiveEntry entry) {
    return new CommittedEntry(
        entry.getIndex(),
        entry.getSystemTime(),
        entry.getAdmitted(),
        entry.getSlicesMap().entrySet().stream()
            .map(slice -> new Slice(slice.getKey(), slice.getValue().asReadOnlyByteBuffer()))
            .toList(),
        entry.hasBroadcast() ? entry.getBroadcast().asReadOnlyByteBuffer() : null,
        entry.hasControl() ? entry.getControl().asReadOnlyByteBuffer() : null);
  }

  private static ByteString copyBytes(ByteBuffer buffer) {
    return ByteString.copyFrom(buffer.duplicate());
  }
}
