package com.cireda.ledger.service.advice;

import com.cireda.ledger.engine.event.VersionId;
import java.util.List;

/** The versions that the renderer of a sync's reply has, and that need not be read. */
@FunctionalInterface
public interface RenderedVersions {
  /** Bounds the cached bytes that one reply holds. The other versions are read, and so reserved. */
  int MAX_HELD_BYTES = 512 << 10;

  /** Removes from {@code ids} those that it has, and keeps them until the reply is rendered. */
  void removeRendered(List<VersionId> ids);

  /** Whether the device holds the chart with {@code digest}, so that the reply omits it. */
  default boolean isChartHeld(byte[] digest) {
    return false;
  }
}
