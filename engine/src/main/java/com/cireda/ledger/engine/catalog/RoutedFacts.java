package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.rules.SetBits;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.model.Chart;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.HolderFacts;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Encodes a holder's facts once, with a summary from which a replica decides whether the holder is
 * pending. Replicas then append the facts without parsing them.
 */
public final class RoutedFacts {
  private RoutedFacts() {}

  /** {@code block} has no system time. The summary reflects the rules of {@code environment}. */
  public static HolderFacts encodeHolderFacts(
      String holder, ChartBlock block, Environment environment) {
    return summarizeFacts(holder, block.getFactsList(), block.toByteString(), environment);
  }

  /** Encodes a block of only {@code facts}, without building it. */
  static HolderFacts encodeHolderFacts(String holder, List<Fact> facts, Environment environment) {
    int byteCount = 0;
    for (Fact fact : facts) {
      byteCount += CodedOutputStream.computeMessageSize(ChartBlock.FACTS_FIELD_NUMBER, fact);
    }
    byte[] block = new byte[byteCount];
    var output = CodedOutputStream.newInstance(block);
    try {
      for (Fact fact : facts) {
        output.writeMessage(ChartBlock.FACTS_FIELD_NUMBER, fact);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return summarizeFacts(holder, facts, UnsafeByteOperations.unsafeWrap(block), environment);
  }

  private static HolderFacts summarizeFacts(
      String holder, List<Fact> facts, ByteString block, Environment environment) {
    var group = HolderFacts.newBuilder().setHolder(holder).setBlock(block);
    for (Fact fact : facts) {
      if (environment.rules().isRelevant(fact)) {
        long setBits =
            !environment.isEnabled(EngineFeature.READ_SETS)
                ? 0
                : environment.rules().computeSetBits(fact);
        group.setRelevant(true).setSetBits(group.getSetBits() | setBits);
      }
      if (fact.hasFormerReading()) {
        // Any rule may have read the variant that it replaces.
        group.setRelevant(true).setSetBits(SetBits.ALL);
      }
      group.setHighestRevision(Math.max(group.getHighestRevision(), fact.getRevision()));
      group.setHasRevisionZero(group.getHasRevisionZero() || fact.getRevision() == 0);
    }
    if (environment.isEnabled(EngineFeature.SOLE_RECORD_HASH)
        && facts.size() == 1
        && !facts.getFirst().getPrefix()
        && facts.getFirst().getOtherCodingsCount() == 0) {
      group.setSoleRecordHash(facts.getFirst().getRecordId().hashCode());
    }
    return group.build();
  }

  /** Recomputes the summary of {@code group} for the rules of {@code environment}. */
  public static HolderFacts summarizeAgain(HolderFacts group, Environment environment) {
    ChartBlock block = Messages.parse(ChartBlock.parser(), group.getBlock());
    return encodeHolderFacts(group.getHolder(), block, environment);
  }

  /** Returns a serialized {@code Chart} whose only block is the group's, at {@code systemTime}. */
  public static byte[] encodeChartSuffix(HolderFacts group, long systemTime) {
    int blockBytes =
        CodedOutputStream.computeFixed64Size(ChartBlock.SYSTEM_TIME_FIELD_NUMBER, systemTime)
            + group.getBlock().size();
    byte[] suffix = new byte[1 + CodedOutputStream.computeUInt32SizeNoTag(blockBytes) + blockBytes];
    var output = CodedOutputStream.newInstance(suffix);
    try {
      output.writeTag(Chart.BLOCKS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      output.writeUInt32NoTag(blockBytes);
      output.writeFixed64(ChartBlock.SYSTEM_TIME_FIELD_NUMBER, systemTime);
      output.writeRawBytes(group.getBlock());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return suffix;
  }
}
