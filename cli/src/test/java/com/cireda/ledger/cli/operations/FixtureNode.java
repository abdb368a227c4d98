package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.cireda.ledger.log.ReplicatedLog;
import java.lang.reflect.Field;
import java.util.function.IntConsumer;

/** Lets {@link FixtureWorkload} wait for the effects of races and background tasks. */
final class FixtureNode {
  private static final int MAX_ROUND_COUNT = 100;

  private final EmbeddedCluster cluster;
  private final FixtureCoverage coverage = new FixtureCoverage();

  FixtureNode(EmbeddedCluster cluster) {
    this.cluster = cluster;
  }

  /** {@code name} is the full name of a field or an enum value. */
  void waitUntilLogged(String name) {
    EmbeddedCluster.POLLING.waitUntil("an entry has " + name, () -> isLogged(name));
  }

  /** Passes 0, 1 and so on to {@code round} until an entry has the field {@code name}. */
  void repeatUntilLogged(String name, IntConsumer round) {
    for (int index = 0; index == 0 || !isLogged(name); index++) {
      assertThat(index).as("rounds without %s", name).isLessThan(MAX_ROUND_COUNT);
      round.accept(index);
    }
  }

  /** Until the node restarts, its recomputation drives no partition, so members stay pending. */
  void stopRecomputation() throws ReflectiveOperationException {
    Object driver = cluster.readServiceField(Fixture.NODE_ID, "recomputation");
    Field nodeId = driver.getClass().getDeclaredField("nodeId");
    nodeId.setAccessible(true);
    nodeId.set(driver, "no-such-node");
  }

  private boolean isLogged(String name) {
    var log = (ReplicatedLog) cluster.readServiceField(Fixture.NODE_ID, "log");
    assertDoesNotThrow(() -> coverage.scanLog(log, log.submitBarrier().join().index()));
    return coverage.hasFound(name);
  }
}
