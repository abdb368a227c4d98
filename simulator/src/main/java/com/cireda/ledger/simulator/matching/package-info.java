/** A roster and a feed with known truth, to measure patient matching. */
@NullMarked
package com.cireda.ledger.simulator.matching;

import org.jspecify.annotations.NullMarked;
