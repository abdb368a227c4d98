package com.cireda.ledger.server.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The share of the machine's or container's CPU time that is in use, over about a second. */
final class CpuLoad {
  private static final double SAMPLE_WEIGHT = 0.3;

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private double share;

  /** To be called a few times a second. */
  synchronized void takeSample() {
    double sample = system.getCpuLoad(); // Negative if the platform cannot tell.
    if (sample >= 0) {
      share += SAMPLE_WEIGHT * (sample - share);
    }
  }

  synchronized double getShare() {
    return share;
  }
}
