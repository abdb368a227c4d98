package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.model.ChartOutline;
import java.util.ArrayList;
import java.util.List;

/** Packs blocks into segments of bounded size. A large block continues in the next segment. */
final class SegmentBuilder {
  static final int MAX_SEGMENT_BYTES = 128 << 10;

  private final List<ChartOutline.Builder> segments = new ArrayList<>();
  private ChartOutline.Block.Builder openBlock = ChartOutline.Block.newBuilder();
  private int openSegmentBytes;

  /** Returns the block that takes {@code addedBytes} more. */
  ChartOutline.Block.Builder reserveBytes(long systemTime, int addedBytes) {
    if (segments.isEmpty() || openSegmentBytes >= MAX_SEGMENT_BYTES) {
      segments.add(ChartOutline.newBuilder());
      openSegmentBytes = 0;
    }
    if (openSegmentBytes == 0 || openBlock.getSystemTime() != systemTime) {
      openBlock = segments.getLast().addBlocksBuilder().setSystemTime(systemTime);
    }
    openSegmentBytes += addedBytes;
    return openBlock;
  }

  List<ChartOutline.Builder> getSegments() {
    return segments;
  }
}
