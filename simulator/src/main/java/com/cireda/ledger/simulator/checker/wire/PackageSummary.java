package com.cireda.ledger.simulator.checker.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a simulated device and the check of verdicts need of a package.
 *
 * @param systemTime that of its issue or, if {@code isRenewed}, of its renewal
 * @param byteCount its size in the uncompressed reply
 * @param dispositions of each of {@code versions}; empty for a JSON package
 * @param chart null for a JSON package, and for one without a chart
 */
public record PackageSummary(
    String packageId,
    String memberId,
    int identityVersion,
    long systemTime,
    boolean stale,
    int byteCount,
    List<Trace.Version> versions,
    List<String> dispositions,
    boolean isRenewed,
    @Nullable ChartSummary chart)
    implements ReceivedPackage {
  void writeTo(BinaryWriter output) {
    output
        .writeString(packageId)
        .writeString(memberId)
        .writeNumber(identityVersion)
        .writeNumber(systemTime)
        .writeBoolean(stale)
        .writeNumber(byteCount)
        .writeList(
            versions,
            (version, _) ->
                output.writeString(version.recommendationId()).writeNumber(version.version()))
        .writeList(dispositions, (disposition, _) -> output.writeString(disposition))
        .writeBoolean(isRenewed)
        .writeNullable(chart, ChartSummary::writeTo);
  }

  static PackageSummary readFrom(BinaryReader input) {
    return new PackageSummary(
        input.readString(),
        input.readString(),
        input.readInt(),
        input.readLong(),
        input.readBoolean(),
        input.readInt(),
        input.readList(_ -> new Trace.Version(input.readString(), input.readInt())),
        input.readList(BinaryReader::readString),
        input.readBoolean(),
        input.readNullable(ChartSummary::readFrom));
  }
}
