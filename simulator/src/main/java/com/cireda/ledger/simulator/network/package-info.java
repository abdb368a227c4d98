/** Emulates cellular links packet by packet, in a network namespace of the simulation's own. */
@NullMarked
package com.cireda.ledger.simulator.network;

import org.jspecify.annotations.NullMarked;
