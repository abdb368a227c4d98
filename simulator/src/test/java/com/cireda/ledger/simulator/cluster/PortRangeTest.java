package com.cireda.ledger.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class PortRangeTest {
  @Test
  void reservedRangeCannotBeReservedAgain() throws IOException {
    try (var range = PortRange.reserveFreeRange()) {
      assertThatThrownBy(() -> PortRange.reserveRange(range.getBasePort()))
          .isInstanceOf(BindException.class);
    }
  }

  @Test
  void rangeOfRunningNodesCannotBeReserved() throws IOException {
    PortRange range = PortRange.reserveFreeRange();
    int basePort = range.getBasePort();
    try (var _ = new ServerSocket(basePort + 98, 1, InetAddress.getLoopbackAddress())) {
      range.close();
      assertThatThrownBy(() -> PortRange.reserveRange(basePort)).isInstanceOf(BindException.class);
    }
  }
}
