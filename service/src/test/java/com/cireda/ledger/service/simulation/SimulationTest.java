package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Checks partitions, catalogs and services against {@link ReferenceModel}. Replay a failure with
 * {@code -Dsimulation.firstSeed=N}, and search further with {@code -Dsimulation.seedCount=N}.
 */
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 30);

  @Test
  void answersMatchTheReferenceModel() {
    var coverage = new Coverage();
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      runSimulation(seed, coverage);
    }

    assertThat(coverage.getCounts())
        .containsKeys(
            "verdict APPLIED",
            "verdict IDENTITY_CHANGED",
            "verdict WITHDRAWN",
            "verdict SUPERSEDED",
            "verdict ALREADY_DECIDED",
            "verdict UNKNOWN_PACKAGE",
            "verdict UNKNOWN_RECOMMENDATION",
            "verdict INVALID",
            "write SEQUENCE_GAP",
            "write SEQUENCE_REUSED",
            "write OUTCOME_UNKNOWN",
            "write IDENTIFIER_TAKEN",
            "write FUTURE_WATERMARK",
            "held watermark",
            "contradicted revision",
            "review CONFLICT",
            "review SPLIT",
            "review RETRACTION",
            "action on a fact under a prefix retraction",
            "disposition DEFERRED",
            "void entry",
            "incomplete sync",
            "facts routed by the catalog",
            "pendingRecompute",
            "unknown record",
            "stale recommendation",
            "fresh recommendation",
            "memo applied",
            "sync on the loop",
            "sync on a worker",
            "sync that passes a slice",
            "memo rejected",
            "deceased member",
            "source's MERGE",
            "source's LINK",
            "second namespace",
            "broken tie",
            "recall",
            "cached chart",
            "new chart",
            "finding",
            "merged finding",
            "disputed finding",
            "event ACTION_CONFLICT",
            "event ACTION_UNDERMINED",
            "event RECOMMENDATION_WITHDRAWN",
            "event IDENTITY_CHANGED",
            "traced action");
  }

  @Test
  void answersMatchAfterASplitThatRestoresRecords() {
    var coverage = new Coverage();
    for (long seed = 10; seed < 22; seed++) {
      new Simulation(seed, coverage).addRestoringSplit().run();
    }

    assertThat(coverage.getCounts()).containsKey("restored record");
  }

  @Test
  void answersMatchAfterRefillsFromALatePharmacy() {
    var coverage = new Coverage();
    for (long seed = 0; seed < 6; seed++) {
      new Simulation(seed, coverage).addLateRefills().run();
    }

    assertThat(coverage.getCounts())
        .as("rule versions of both bundles")
        .containsKeys("refill-gap 3", "refill-gap 4", "inr-overdue 3", "inr-overdue 4");
  }

  /** An uncited variant of a cited record gains a coding in the evaluation of a withdrawal. */
  @Test
  void aChangeOfAnUncitedVariantOpensNoReview() {
    var coverage = new Coverage();
    var _ = runSimulation(323, coverage);

    assertThat(coverage.getCounts()).containsKey("contradicted revision");
  }

  /** Some planted bugs show in only one seed of 100. */
  @Test
  @Tag("slow")
  void answersMatchOnFurtherSeeds() {
    LongStream.range(30, 130).parallel().forEach(seed -> runSimulation(seed, new Coverage()));
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(runSimulation(FIRST_SEED, new Coverage()))
        .isEqualTo(runSimulation(FIRST_SEED, new Coverage()));
  }

  private static List<String> runSimulation(long seed, Coverage coverage) {
    try {
      return new Simulation(seed, coverage).run();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
  }
}
