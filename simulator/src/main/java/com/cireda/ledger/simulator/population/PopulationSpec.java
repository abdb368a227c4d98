package com.cireda.ledger.simulator.population;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;

/**
 * All inputs of a {@link Population}; equal specs generate equal populations.
 *
 * @param epochSecond the time that the facts' valid times are relative to
 */
public record PopulationSpec(long seed, long epochSecond, @JsonUnwrapped PopulationSize size) {
  public Instant toEpoch() {
    return Instant.ofEpochSecond(epochSecond);
  }
}
