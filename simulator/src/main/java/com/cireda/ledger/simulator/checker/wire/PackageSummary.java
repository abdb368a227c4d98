package com.cireda.ledger.simulator.checker.wire;

import java.util.List;

/**
 * What a simulated device and the check of verdicts need of a package.
 *
 * @param byteCount its size in the uncompressed reply
 */
public record PackageSummary(
    String packageId,
    String memberId,
    int identityVersion,
    long systemTime,
    boolean stale,
    int byteCount,
    List<Trace.Version> versions)
    implements ReceivedPackage {
  void writeTo(BinaryWriter output) {
    output
        .writeString(packageId)
        .writeString(memberId)
        .writeNumber(identityVersion)
        .writeNumber(systemTime)
        .writeNumber(stale ? 1 : 0)
        .writeNumber(byteCount)
        .writeList(
            versions,
            (version, _) ->
                output.writeString(version.recommendationId()).writeNumber(version.version()));
  }

  static PackageSummary readFrom(BinaryReader input) {
    return new PackageSummary(
        input.readString(),
        input.readString(),
        input.readInt(),
        input.readLong(),
        input.readInt() == 1,
        input.readInt(),
        input.readList(_ -> new Trace.Version(input.readString(), input.readInt())));
  }
}
