/** Runs an agency through years of simulated days, and measures what grows with its history. */
@NullMarked
package com.cireda.ledger.simulator.aging;

import org.jspecify.annotations.NullMarked;
