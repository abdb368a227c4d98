/** Compares the replicas' stored content in the background. */
@NullMarked
package com.cireda.ledger.server.scrub;

import org.jspecify.annotations.NullMarked;
