package com.cireda.ledger.simulator.checker.wire;

import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * What shows whether a chart is outdated, without its items.
 *
 * @param newestArrivalTime the greatest system time of an item, or 0 if there is none
 * @param shortenedSectionBits bit i is set if section i omits items
 */
public record ChartSummary(long newestArrivalTime, int shortenedSectionBits) {
  /** Reads a serialized {@link Wire.Chart}, and skips its other columns. */
  static ChartSummary parse(ByteString content) {
    CodedInputStream input = content.newCodedInput();
    long time = 0;
    int shortenedBits = 0;
    int sectionIndex = 0;
    try {
      for (int tag; (tag = input.readTag()) != 0; ) {
        switch (WireFormat.getTagFieldNumber(tag)) {
          case Wire.Chart.SECTIONS_FIELD_NUMBER -> {
            int omittedCount = Wire.Chart.Section.parseFrom(input.readBytes()).getOmittedCount();
            shortenedBits |= Math.min(omittedCount, 1) << sectionIndex++;
          }
          case Wire.Chart.SYSTEM_TIME_DELTAS_FIELD_NUMBER ->
              time = findGreatestSum(input.readBytes().newCodedInput());
          default -> input.skipField(tag);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot parse a chart", e);
    }
    return new ChartSummary(time, shortenedBits);
  }

  private static long findGreatestSum(CodedInputStream deltas) throws IOException {
    long greatest = 0;
    for (long sum = 0; !deltas.isAtEnd(); ) {
      sum += deltas.readSInt64();
      greatest = Math.max(greatest, sum);
    }
    return greatest;
  }

  public void writeTo(BinaryWriter output) {
    output.writeNumber(newestArrivalTime).writeNumber(shortenedSectionBits);
  }

  public static ChartSummary readFrom(BinaryReader input) {
    return new ChartSummary(input.readLong(), input.readInt());
  }
}
