/**
 * Checks a recorded history against the documented guarantees. The model is written from the
 * documentation alone and shares no code with the server.
 */
@NullMarked
package com.cireda.ledger.simulator.checker;

import org.jspecify.annotations.NullMarked;
