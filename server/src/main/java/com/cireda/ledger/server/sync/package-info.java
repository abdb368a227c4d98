/** Submits syncs, and carries their rows from the replicas to the gateway. */
@NullMarked
package com.cireda.ledger.server.sync;

import org.jspecify.annotations.NullMarked;
